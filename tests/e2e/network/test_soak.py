"""The soak's judge can fail, in each of its ways, and its guests do not collide."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from rig.checks.levels import levels_off
from rig.checks.timeline import Timeline
from rig.traffic import comings

SAMPLES = 60


def soak(leak=None, samples=SAMPLES, descriptors=300):
    """Everything climbs through the first third and then wobbles, but `leak` climbs throughout."""
    run = {"origin": 0, "period": 60, "shaped": True, "nodes": {}, "lasting": ["relay-4"]}
    yield {"kind": "network", "start": 0, "end": 0, "scenario": {"duration_s": SAMPLES}, **run}
    for at in range(samples):

        def level(name, plateau):
            return plateau * (at if name == leak else min(at, 20) + at % 2) / 20

        relay = {name: level(name, 40) for name in ("memory_mib", "open_files", "disk_mib")}
        nodes = {"relay-4": relay | {"descriptors": level("descriptors", descriptors)}}
        nodes[f"caller-{at // 10}"] = {"memory_mib": at}
        yield {"kind": "usage", "start": at, "end": at, "at_s": at, "nodes": nodes}


CASES = {
    "level": (soak(), []),
    "memory": (soak("memory_mib"), ["relay-4 memory_mib_rose"]),
    "files": (soak("open_files"), ["relay-4 open_files_rose"]),
    "disk": (soak("disk_mib"), ["relay-4 disk_mib_rose"]),
    "descriptors": (soak("descriptors"), ["relays descriptors_rose"]),
    "no work": (soak(descriptors=0), ["relays idle"]),
}


@pytest.mark.parametrize("case", CASES)
def test_the_judge(case):
    events, faults = CASES[case]
    finding = levels_off(Timeline(events))
    assert finding.cases == 4
    assert [f"{event['node']} {kind}" for kind, event in finding.violations] == faults


def test_too_few_samples_test_nothing():
    assert not levels_off(Timeline(soak(samples=11))).cases


def test_guests_that_are_due_at_once_have_names_of_their_own(monkeypatch):
    station, names = MagicMock(visitors=[], spawn=asyncio.run), set()
    station.run.plan.of_group.return_value = [station.machine]
    station.run.plan.targets.return_value = [[0]]

    async def twice_at_once(_rate, _traffic, work):
        await asyncio.gather(work(5.0), work(5.0))

    def visitor(_station, name):
        names.add(name)
        return MagicMock(process=MagicMock(ready=AsyncMock()), visit=AsyncMock())

    station.at_rate = twice_at_once
    monkeypatch.setattr(comings, "Visitor", visitor)
    monkeypatch.setattr(comings, "mortal_host", MagicMock())
    monkeypatch.setattr(comings, "discard", MagicMock())
    comings.start(station, MagicMock(kind="guests"))
    assert len(names) == 2
