"""The soak's judge can fail, in each of its ways."""

import json
import subprocess
import sys

import pytest
from harness.program import ROOT

SAMPLES = 60


def soak(leak=None, outcome="ended"):
    """Everything climbs through the first third and then wobbles, but `leak` climbs throughout."""
    for at in range(SAMPLES):

        def level(name, plateau):
            return plateau * (at if name == leak else min(at, 20) + at % 2) / 20

        relay = {name: level(name, 40) for name in ("memory_mib", "open_files", "disk_mib")}
        levels = {"relay4": relay, "relays": {"descriptors": level("descriptors", 300)}}
        levels[f"caller{at // 10}"] = {"memory_mib": at}
        when = {"start": at, "end": at}
        yield {"kind": "sample", "levels": levels, **when}
        yield {"kind": "visit", "outcome": outcome if at == 30 else "ended", **when}
        yield {"kind": "stream", "outcome": "ended", **when}
        yield {"kind": "miss", "outcome": "socks_F0", "expected": "socks_F0", **when}


CRASH = {"kind": "crash", "start": 61, "end": 61, "node": "relay9", "code": -6}
CASES = {
    "level": (soak(), None),
    "memory": (soak("memory_mib"), "relay4: memory_mib rose"),
    "files": (soak("open_files"), "relay4: open_files rose"),
    "disk": (soak("disk_mib"), "relay4: disk_mib rose"),
    "descriptors": (soak("descriptors"), "relays: descriptors rose"),
    "failed visits": (soak(outcome="reset"), "visit: only 58 of 59"),
    "no streams": ((each for each in soak() if each["kind"] != "stream"), "stream: only 0 of 0"),
    "a crash": ([*soak(), CRASH], "relay9 ended with -6"),
    "nothing": ([], "too few samples"),
}


@pytest.mark.parametrize("case", CASES)
def test_the_judge(case, tmp_path):
    events, fault = CASES[case]
    file = tmp_path / "history.jsonl"
    file.write_text("".join(json.dumps(event) + "\n" for event in events))
    command = [sys.executable, ROOT / "bench/soak/soak", "--judge", file]
    result = subprocess.run(command, capture_output=True, text=True)
    faults = json.loads(result.stdout)["faults"]
    assert result.returncode == len(faults) == bool(fault)
    assert not fault or faults[0].startswith(fault)
