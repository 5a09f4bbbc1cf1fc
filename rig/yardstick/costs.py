"""Short runs for comparing two builds: what visits and bulk data cost, and how they mix.

Their warm-up is brief, so their figures compare with each other and not with the yardstick's.
"""

import dataclasses
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import rig, system
from harness.network import ROLES, Network, Role
from harness.visits import Visit, outcomes, percentile

from .adapter import Lanternhouse

Result = dict[str, Any]
MIB = 1 << 20


class UnevenRelays(Lanternhouse):
    """Every tenth relay sends 40 MB/s, and the others from 0.5 to 4."""

    def _flags(self, role: str) -> list[str]:
        if role != "relay":
            return super()._flags(role)
        index = len(self.pids("relay"))
        speed = 40_000 if index % 10 == 0 else random.Random(index).randint(500, 4000)
        return [*super()._flags(role), f"--bandwidth={speed}kB/s"]


def shorten_warm_up(visits: int = 20, rate: int = 5, seconds: int = 1) -> None:
    """For each client; and then the rest."""
    rig.WARM_UP_VISITS_PER_CLIENT, rig.WARM_UP_RATE_PER_CLIENT = visits, rate
    rig.SETTLE_SECONDS = seconds


class Meter:
    """CPU seconds, sleeps and bytes on the wire since it was made."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._before = self._read()

    def per(self, units: float) -> dict[str, float]:
        return {name: (value - self._before[name]) / units for name, value in self._read().items()}

    def _read(self) -> dict[str, float]:
        now: dict[str, float] = {r: system.cpu_seconds(self._network.pids(r)) for r in ROLES}
        loopback = Path("/proc/net/dev").read_text().split("lo:")[1].split()
        return now | {
            "cpu": sum(now.values()),
            "wake_ups": sum(map(self._sleeps, ROLES)),
            "wire_kb": int(loopback[0]) / 1e3,
        }

    def _sleeps(self, role: Role) -> int:
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in self._network.pids(role)]
        return sum(int(text.split("\nvoluntary_ctxt_switches:")[1].split()[0]) for text in texts)


def cost_of(meter: Meter, done: list[Visit]) -> Result:
    used = meter.per(len(done))
    times = {f"{name}_ms": used[name] * 1e3 for name in ("cpu", "relay", "host", "client")}
    return times | {name: used[name] for name in ("wake_ups", "wire_kb")} | outcomes(done)


def speeds(done: list[Visit]) -> list[float]:
    seconds = [visit.time_to("last_byte") - (visit.first_byte or 0) for visit in done]
    return [visit.received / 1e6 / each for visit, each in zip(done, seconds)]


def visits(setup: rig.Setup) -> Result:
    """Cold visits at 50 a second, then return visits at 1,000 a second. No delay."""
    shorten_warm_up()
    with rig.running(setup, "none") as network:
        clients, services = network.populate(clients=25, hosts=10, services_each=2)
        # The brisk warm-up leaves spare stems, which the first visits would get for nothing.
        network.visit(clients, services, rate=50, count=750, fresh=1)
        network.say("cold")
        meter = Meter(network.network)
        cold = cost_of(meter, network.visit(clients, services, rate=50))
        network.say("busy")
        meter = Meter(network.network)
        done = network.visit(clients, services, rate=1000, count=4000, fresh=1)
        return {"cold": cold, "busy": cost_of(meter, done)}


def bulk(setup: rig.Setup) -> Result:
    """Five 400 MiB downloads in turn, then twenty of 100 MiB at once. No delay."""
    shorten_warm_up()
    with rig.running(setup, "none") as network:
        clients, services = network.populate(clients=10, hosts=10)
        network.say("one")
        meter = Meter(network.network)
        done = network.visit(clients, services, rate=0.7, count=5, download=400 * MIB)
        used = meter.per(sum(visit.received for visit in done) / 1e9)
        one = {"mb_per_s": percentile(speeds(done), 50), "wire_gb": used["wire_kb"] / 1e6}
        one |= {f"{name}_s_per_gb": used[name] for name in ("relay", "host", "client")}
        network.say("many")
        meter = Meter(network.network)
        crowd = network.visit(clients, services, rate=1000, count=20, download=100 * MIB, fresh=1)
        gigabytes = sum(visit.received for visit in crowd) / 1e9
        many = {
            "mb_per_s": gigabytes * 1e3 / max(visit.end for visit in crowd),
            "relay_s_per_gb": meter.per(gigabytes)["relay"],
        }
        return {"one": one | outcomes(done), "many": many | outcomes(crowd)}


def mixed(setup: rig.Setup) -> Result:
    """Small visits, pages and downloads together, over uneven links and uneven relays."""
    shorten_warm_up()
    with rig.running(dataclasses.replace(setup, adapter=UnevenRelays), "uneven") as network:
        clients, services = network.populate(clients=25, hosts=10, services_each=2)
        meter = Meter(network.network)
        loads = [
            network.load(clients, services, rate=rate, count=count, download=size, fresh=1)
            for rate, count, size in ((25, 500, 1024), (5, 100, 100 << 10), (1, 16, 4 * MIB))
        ]
        small, pages, downloads = (load.wait() for load in loads)
        used = meter.per(1)
        result: Result = {"cpu_s": used["cpu"], "wire_mb": used["wire_kb"] / 1e3}
        for name, done in (("small", small), ("page", pages), ("download", downloads)):
            times = [visit.time_to("last_byte") for visit in done]
            result |= {f"{name}_p{share}_s": percentile(times, share) for share in (50, 99)}
        return result | outcomes(small + pages + downloads)


SCENARIOS: dict[str, Callable[[rig.Setup], Result]] = {
    f"quick-{scenario.__name__}": scenario for scenario in (visits, bulk, mixed)
}
