"""Visits to many services over slow links, through rollovers, churn and a wide loss of relays."""

import asyncio
import itertools
import math
import os
import random
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

from events import Event, of_kind, read
from harness.visits import percentile
from lab import Lab, Node, kill
from record import at_rate
from visits import visit

ROUND_TRIP_MS = 50
SERVICES_A_HOST = 50
CLOCK_ERRORS = (1800, -1800, 420, -420, 45, -45)
CLIENTS = 18
REPLACED_AN_HOUR = 0.6
SLICE_SECONDS = 10
STANDS_OUT = 1.5
LEAST_SUCCESS = 0.999
LOST_SHARE = 0.3
RECOVERY_SECONDS = 30
DEAD_LOOKUPS = 300
DEAD_ADDRESS = "enx64jxz4dhoqlolgafapv6btmm4psmtcoc7tmcwzy3ppft4unqh2pyb.lantern"


class Crowd:
    """A third of the hosts and of the clients have wrong clocks."""

    def __init__(self, lab: Lab, period: int, seed: int) -> None:
        self._lab = lab
        self._period = period
        self._random = random.Random(seed)
        self._sites: list[tuple[str, int, int]] = []
        self._clients: list[tuple[Node, int]] = []

    async def gather(self, services: int) -> None:
        errors = [error for wrong in CLOCK_ERRORS for error in (wrong, 0, 0)]
        hosts = [
            (await self._lab.add_host("host", SERVICES_A_HOST, error), error)
            for _, error in zip(range(services // SERVICES_A_HOST), itertools.cycle(errors))
        ]
        for _, error in zip(range(CLIENTS), itertools.cycle(errors)):
            self._clients.append((self._lab.add_client("client", error), error))
        for node, _ in hosts + self._clients:
            await node.started()
        for host, error in hosts:
            self._sites += [(*site, error) for site in (await host.services()).items()]
        print(f"{len(self._sites)} services are reachable", file=sys.stderr)

    async def churn(self, rollovers: int, rate: float) -> dict[str, Any]:
        seconds = rollovers * self._period
        load = asyncio.create_task(at_rate(rate, self._visit_any))
        # Links between relays open on first use, which is not what is measured here.
        await asyncio.sleep(self._period / 2)
        began = time.time()
        relays = len(self._lab.named("relay"))
        replaced = round(relays * REPLACED_AN_HOUR * seconds / 3600)
        for moment in sorted(self._random.uniform(0, seconds) for _ in range(replaced)):
            await asyncio.sleep(began + moment - time.time())
            with self._lab.history.during("fault", name="replace", load=os.getloadavg()[0]):
                self._random.choice(self._lab.named("relay")).discard()
                self._lab.add_relay()
        await asyncio.sleep(began + seconds + RECOVERY_SECONDS - time.time())
        load.cancel()
        await asyncio.wait([load])
        recorded = read([self._lab.folder / "history.jsonl"])
        measured = [each for each in recorded if began <= each["start"] < began + seconds]
        return {"relays_replaced": replaced, **judge_churn(measured, self._period)}

    async def dead_address(self) -> dict[str, Any]:
        """Through a whole period, since in its first quarter the last one is searched too."""

        async def look_up(number: int) -> Event:
            await asyncio.sleep(number * self._period / DEAD_LOOKUPS)
            client, _ = self._clients[number % CLIENTS]
            return await visit(self._lab.history, client.port, DEAD_ADDRESS, 0)

        visits = await asyncio.gather(*map(look_up, range(DEAD_LOOKUPS)))
        trips: dict[str, list[float]] = defaultdict(list)
        for each in visits:
            early = each["start"] % self._period < self._period / 4
            for group in ("all", "first_quarter" if early else "rest_of_period"):
                trips[group].append((each["end"] - each["start"]) * 1000 / ROUND_TRIP_MS)
        outcomes = Counter(each["outcome"] for each in visits)
        return {
            "met": set(outcomes) == {"socks_F0"} and percentile(trips["all"], 50) < 5,
            "outcomes": outcomes,
            "link_round_trips": {group: _percentiles(trips[group]) for group in sorted(trips)},
        }

    async def wide_loss(self) -> dict[str, Any]:
        """Every service is tried from the 5th to the 15th second, and again if that fails."""
        relays = self._lab.named("relay")
        victims = self._random.sample(relays, math.ceil(LOST_SHARE * len(relays)))
        kill(victims)
        lost = self._lab.history.add("fault", time.time(), name="wide_loss")["end"]
        first_tries: Counter[str] = Counter()

        async def reach(site: tuple[str, int, int]) -> float:
            await asyncio.sleep(self._random.uniform(5, 15))
            result = await self._visit(site)
            first_tries[result["outcome"]] += 1
            while result["outcome"] != "ended" and time.time() < lost + 2 * RECOVERY_SECONDS:
                await asyncio.sleep(1)
                result = await self._visit(site)
            return float(result["end"] - lost) if result["outcome"] == "ended" else math.inf

        times = await asyncio.gather(*map(reach, self._sites))
        share = sum(each <= RECOVERY_SECONDS for each in times) / len(times)
        return {
            "met": share >= LEAST_SUCCESS,
            "relays_lost": len(victims),
            "share_visited_in_time": share,
            "last_s": round(max(times), 1),
            "first_tries": first_tries,
        }

    async def _visit_any(self) -> None:
        await self._visit(self._random.choice(self._sites))

    async def _visit(self, site: tuple[str, int, int]) -> Event:
        client, error = self._random.choice(self._clients)
        labels = {"client": client.name, "client_clock": error, "host_clock": site[2]}
        return await visit(self._lab.history, client.port, site[0], site[1], **labels)


def judge_churn(events: Sequence[Event], period: int) -> dict[str, Any]:
    """No slice may stand out, unless a relay died in it or within a visit's time of it."""
    visits = of_kind(events, "visit")
    deaths = {_slice(e["start"] + shift) for e in of_kind(events, "fault") for shift in (-2, 2)}
    groups = {
        "all": visits,
        "wrong_client_clock": [each for each in visits if each["client_clock"]],
        "wrong_host_clock": [each for each in visits if each["host_clock"]],
    }
    outcomes = {name: Counter(each["outcome"] for each in group) for name, group in groups.items()}
    slices: dict[int, list[float]] = defaultdict(list)
    for each in visits:
        slices[_slice(each["start"])].append(_wait(each))
    p99s = {start: percentile(waits, 99) for start, waits in sorted(slices.items())}
    limit = STANDS_OUT * percentile(list(p99s.values()), 50)
    standing_out = sum(p99 > limit for start, p99 in p99s.items() if start not in deaths)
    by_phase: dict[int, list[str]] = defaultdict(list)
    for start, p99 in p99s.items():
        by_phase[start % period].append(f"{p99:.2f}{'*' * (start in deaths)}")
    return {
        "met": all(each["ended"] >= LEAST_SUCCESS * each.total() for each in outcomes.values())
        and not standing_out,
        "slices_that_stand_out": standing_out,
        "outcomes": outcomes,
        "first_byte_s": {name: _percentiles(list(map(_wait, g))) for name, g in groups.items()},
        "p99_of_each_slice_by_second_of_period": {
            phase: " ".join(by_phase[phase]) for phase in sorted(by_phase)
        },
    }


def _slice(moment: float) -> int:
    return int(moment // SLICE_SECONDS) * SLICE_SECONDS


def _wait(visit: Event) -> float:
    return float(visit["first_byte"]) if visit["outcome"] == "ended" else math.inf


def _percentiles(values: Sequence[float]) -> dict[str, float]:
    return {f"p{percent}": round(percentile(values, percent), 3) for percent in (50, 99)}
