"""What the yardstick leaves out. Links take 50 ms, unless a scenario says otherwise."""

import dataclasses
import os
import signal
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.network import Role
from harness.rig import CpuMeter, Rig, Setup, running
from harness.system import memory_mib
from harness.visits import Service, Visit, outcomes, percentile, summary

from .adapter import Lanternhouse, status_of
from .browse import browse
from .inside import inside

Result = dict[str, Any]
KIB = 1 << 10
MIB = 1 << 20
SESSIONS_KEPT = 64


def spread(values: Sequence[float]) -> dict[str, float]:
    return {"min": min(values), "p50": percentile(values, 50), "max": max(values)}


def upload(setup: Setup) -> Result:
    """Uploads of 1 and 50 MiB, each on a fresh rendezvous."""
    with running(setup, "uniform") as rig:
        clients, services = rig.populate(clients=10, hosts=5)

        def answered_after(size: int, count: int, rate: float) -> list[float]:
            visits = rig.visit(clients, services, rate=rate, count=count, upload=size, fresh=1)
            return [visit.time_to("first_byte") - (visit.connect or 0) for visit in visits]

        # As for downloads, the rate leaves out the one round trip that even nothing takes.
        empty = statistics.median(answered_after(0, 10, 5))
        large = answered_after(50 * MIB, 5, 0.3)
        return {
            "round_trip_s": empty,
            "1_mib_connected_to_answer_s": spread(answered_after(MIB, 20, 2)),
            "50_mib_mb_per_s": spread([50 * MIB / 1e6 / (taken - empty) for taken in large]),
        }


def page(setup: Setup) -> Result:
    """A first visit for 30 KiB, then six streams at once of 100 KiB, twice over."""
    with running(setup, "uniform") as rig:
        clients, services = rig.populate(clients=10, hosts=4)

        def load(client: int, service: Service) -> list[float]:
            rounds = [
                rig.visit([client], [service], rate=1000, count=count, download=size * KIB)
                for count, size in ((1, 30), (6, 100), (6, 100))
            ]
            return [max(visit.time_to("last_byte") for visit in each) for each in rounds]

        with ThreadPoolExecutor(len(clients)) as pool:
            pages = [
                times
                for service in services
                for times in pool.map(load, clients, [service] * len(clients))
            ]
        names = ("document_s", "first_six_s", "next_six_s")
        return {
            "whole_s": spread([sum(times) for times in pages]),
            **{name: spread(times) for name, times in zip(names, zip(*pages))},
        }


def series(setup: Setup) -> Result:
    """Five connections on one session, each as soon as the last has ended."""
    with running(setup, "uniform") as rig:
        clients, services = rig.populate(clients=10, hosts=2)
        return {str(n): summary(rig.visit(clients, services, rate=100)) for n in range(1, 6)}


def start(setup: Setup) -> Result:
    """A client with an empty state folder, from its start to its first answer."""
    with running(setup, "uniform") as rig:
        _, services = rig.populate(clients=10, hosts=4)
        ready, answered = [], []
        for number in range(10):
            began = time.monotonic()
            client = rig.add_clients(1)
            ready.append(time.monotonic() - began)
            (visit,) = rig.visit(client, [services[number % len(services)]], rate=1)
            answered.append(visit.start + visit.time_to("first_byte") - began)
        return {"ready_s": spread(ready), "first_byte_s": spread(answered)}


def dead(setup: Setup) -> Result:
    """Time to the error: for an address with no descriptor, and a host that stopped or died."""
    with running(setup, "uniform") as elsewhere:
        (unknown,) = elsewhere.add_hosts(1, 5)
    with running(setup, "uniform") as rig:
        clients, (stopped, killed) = rig.populate(clients=10, hosts=2)
        for pid, number in zip(rig.network.pids("host"), (signal.SIGTERM, signal.SIGKILL)):
            os.kill(pid, number)
        time.sleep(35)
        result = {}
        for name, services in (("unknown", unknown), ("stopped", [stopped]), ("killed", [killed])):
            before = _total(rig, "client", "since_start", "attempts")
            visits = rig.visit(clients, services, rate=5)
            attempts = _total(rig, "client", "since_start", "attempts") - before
            result[name] = {
                "error_after_s": spread([visit.end for visit in visits]),
                "attempts_each": attempts / len(visits),
                "outcomes": outcomes(visits),
            }
        return result


def rare(setup: Setup) -> Result:
    """Hosts and clients that have been idle for three minutes, on relays with few links open."""
    with running(setup, "uniform") as rig:
        services = [service for host in rig.add_hosts(12, 1) for service in host]
        clients = rig.add_clients(12)
        time.sleep(180)
        pairs = setup.relays * (setup.relays - 1)
        # Each relay also has a link to each authority, and each client and host to two relays.
        others = setup.relays * 4 + 2 * (len(clients) + len(services))
        share = (_total(rig, "relay", "links") - others) / pairs
        visits = rig.visit(clients, services, rate=2, count=len(services))
        return {"share_of_links_open": share, **summary(visits)}


class Early(Lanternhouse):
    offers_early_data = True


def again(setup: Setup) -> Result:
    """A true return: the same identity and a cached descriptor, but the session has been closed."""
    with running(dataclasses.replace(setup, adapter=Early), "uniform") as rig:
        clients, services = rig.populate(clients=3, hosts=4, services_each=SESSIONS_KEPT // 2)
        result = {}
        for name in ("cold", "again", "again_optimistic"):
            rig.setup = dataclasses.replace(setup, optimistic=name == "again_optimistic")
            before = _total(rig, "client", "since_start", "lookups")
            # A client keeps only half of these sessions, so each has gone by its next turn.
            loads = [rig.load([client], services, rate=6) for client in clients]
            result[name] = summary([visit for load in loads for visit in load.wait()])
            result[name]["lookups"] = _total(rig, "client", "since_start", "lookups") - before
        return result


class Unequal(Lanternhouse):
    """Every tenth relay is fast. Those have 70% of the bandwidth."""

    def _launch(self, role: Role, home: Path, flags: list[str]) -> None:
        if role == "relay":
            fast = len(self.pids("relay")) % 10 == 0
            flags = [*flags, f"--bandwidth={'12500' if fast else '600'}kB/s"]
        super()._launch(role, home, flags)


def mixed(setup: Setup) -> Result:
    """Uneven links and bandwidths: Zipf visits in bursts, alone and then among downloads."""
    with running(dataclasses.replace(setup, adapter=Unequal), "uneven") as rig:
        clients, services = rig.populate(clients=30, hosts=12, services_each=2)
        meter = CpuMeter(rig.network)
        alone = _bursts(rig, clients, services)
        result: Result = {
            "alone": summary(alone),
            "cpu_ms_a_visit": 1000 * meter.elapsed() * sum(meter.cores().values()) / len(alone),
        }
        loads = {
            f"{size}_kib": rig.load(
                clients, services, rate=rate, count=int(40 * rate), download=size * KIB, fresh=1
            )
            for size, rate in ((512, 1), (4096, 0.5))
        }
        with ThreadPoolExecutor(1) as pool:
            among = pool.submit(_bursts, rig, clients, services)
            queued = []
            while not among.done():
                queued.append(max(_each(rig, "relay", "queued_bytes")))
                time.sleep(1)
        result["among_downloads"] = summary(among.result())
        result |= {name: summary(load.wait(), "last_byte") for name, load in loads.items()}
        return result | {
            "most_queued_at_a_relay_kib": max(queued) / KIB,
            "largest_relay_mib": max(memory_mib(pid)["rss"] for pid in rig.network.pids("relay")),
            "hedges": _total(rig, "client", "hedges"),
        }


def _bursts(rig: Rig, clients: Sequence[int], services: Sequence[Service]) -> list[Visit]:
    """Every 5 s, 60 visits in a second, by a third of the clients."""
    loads = []
    for number in range(8):
        zipf = {"choice": "zipf", "zipf": 0.85, "seed": 8 * rig.setup.seed + number}
        some = clients[number % 3 :: 3]
        loads.append(rig.load(some, services, rate=60, count=60, fresh=1, **zipf))
        time.sleep(5)
    return [visit for load in loads for visit in load.wait()]


def _each(rig: Rig, role: str, *path: str) -> list[float]:
    values = [status_of(home) for home in rig.network.folder.glob(f"{role}*")]
    values = [value.get("network", value) if role == "host" else value for value in values]
    for key in path:
        values = [value[key] for value in values]
    return values


def _total(rig: Rig, role: str, *path: str) -> float:
    return sum(_each(rig, role, *path))


SCENARIOS: dict[str, Callable[[Setup], Result]] = {
    case.__name__: case
    for case in (upload, page, series, start, dead, rare, again, mixed, inside, browse)
}
