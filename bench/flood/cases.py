"""The cases. Honest visits come through real clients, each on a fresh rendezvous."""

import json
import math
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from harness.visits import Visit, outcomes, percentile
from stage import PERIOD_SECONDS, Cores, Stage, Watch

Result = dict[str, Any]
CALM_SECONDS = 3
RECOVERY_SECONDS = 10
HONEST_RATE = 50
STREAMS = 20
STREAM_PACE = 10_000
RAMP_SECONDS = 3
AIMED_EXCESS = 5.2
MOST_RATE_PER_FLOODER = 500


@dataclass(frozen=True)
class Goal:
    """That share of honest visits succeed, and that percentile is under that many seconds."""

    share: float
    percentile: int
    seconds: float


@dataclass(frozen=True)
class Case:
    """`crowd` is all honest visits a second, and `flood` is the tool's introductions a second.

    With `fivefold` the flood is raised to five times the host's pace, and with `levels` the host's
    memory must stop growing. With `cold` each of the crowd also looks the service up.
    """

    about: str
    crowd: int = 0
    cold: bool = False
    flood: int = 0
    cores: int = 1
    share: float = 1
    solvers: int = 0
    pulse_ms: int = 1000
    rest_ms: int = 0
    rollover: bool = False
    lose_point: bool = False
    seconds: int = 20
    tick_us: int = 1000
    relay_mb_s: float = 0
    goal: Goal | None = None
    fivefold: bool = False
    levels: bool = False

    @property
    def settings(self) -> list[str]:
        return [f"relay:--bandwidth={self.relay_mb_s}MB/s"] if self.relay_mb_s else []

    def introductions(self) -> float:
        return self.flood * self.seconds * self.pulse_ms / (self.pulse_ms + self.rest_ms)


IN_FLOOD = Goal(0.99, 95, 3)
CASES = {
    "one-core": Case("100,000 visits in a minute", crowd=1667, seconds=60),
    "four-cores": Case("240,000 visits in a minute", crowd=4000, cores=4, seconds=60),
    "rollover": Case(
        "50,000 introductions a minute, across a rollover and the loss of a point",
        flood=834,
        rollover=True,
        lose_point=True,
        seconds=30,
        goal=Goal(0.999, 99, 2),
    ),
    "fivefold": Case("five times capacity, unpaid", flood=4000, goal=IN_FLOOD, fivefold=True),
    "pulses": Case("the same for 1 s in every 4", flood=8000, rest_ms=3000, goal=IN_FLOOD),
    "fifth": Case(
        "five times that of a fifth of a core", flood=1000, share=0.2, goal=IN_FLOOD, fivefold=True
    ),
    "slow-guard": Case("relays held to 4 MB/s", flood=1400, relay_mb_s=4),
    "work": Case("a flood that does the work", flood=2500, solvers=4, seconds=15),
    "work-fifth": Case("the same on a fifth", flood=1000, share=0.2, solvers=4, seconds=15),
    "long": Case("until replay memories have turned over", flood=1300, seconds=720, levels=True),
}
USUAL = """
    rollover fivefold pulses fifth slow-guard work,solvers=4 work,solvers=12
    work-fifth,solvers=2 work-fifth,solvers=6 one-core four-cores
""".split()


def run(stage: Stage, case: Case) -> Result:
    rig = stage.rig
    relays = stage.relays_by_id() if case.lose_point else {}
    visitors = stage.add_revisitors() if case.crowd and not case.cold else stage.clients
    if case.crowd:
        stage.confine_solvers()
    if case.rollover:
        # The period ends between a tenth and a half of the way through the load.
        until_end = -(time.time() + CALM_SECONDS + case.seconds / 10) % PERIOD_SECONDS
        time.sleep(max(0, until_end - case.seconds * 0.4))
    with stage.throttled(case.share):
        whole = CALM_SECONDS + case.seconds + RECOVERY_SECONDS + CALM_SECONDS + 2
        honest, neighbour = (
            rig.load(stage.clients, [service], rate=rate, count=rate * whole, timeout=15, fresh=1)
            for service, rate in ((stage.service, HONEST_RATE), (stage.neighbour, 10))
        )
        slowly = {"pace": STREAM_PACE, "download": STREAM_PACE * (CALM_SECONDS + case.seconds + 1)}
        slowly |= {"rate": 20, "count": STREAMS, "timeout": whole, "fresh": 1}
        streams, cut_streams = (
            rig.load(each, [stage.service], **slowly)
            for each in (stage.clients, stage.resumers)
        )
        watch = Watch(stage)
        time.sleep(CALM_SECONDS)
        began, result = _load(stage, case, relays, visitors)
        ended = began + case.seconds
        visits = honest.wait()
        if case.crowd:
            during = [visit for visit in visits if began <= visit.start < ended]
            result |= _crowd([*result["crowd"], *during], began, ended)
        return result | {
            "before": _waits(visits, -math.inf, began - 1.5),
            "honest": _waits(visits, began, ended),
            "after_10_s": _waits(visits, ended + RECOVERY_SECONDS, math.inf),
            "neighbour": _waits(neighbour.wait(), began, ended),
            "streams": outcomes(streams.wait()),
            "cut_streams": outcomes(cut_streams.wait()),
            **{key: stage.service_status()[key] for key in ("joined", "resumed")},
            **watch.report(),
        }


def _load(
    stage: Stage, case: Case, relays: dict[str, int], visitors: Sequence[int]
) -> tuple[float, Result]:
    """Offer the case's load. Return when it began, and what came of it."""
    began = time.monotonic()
    period = stage.service_status()["period"]
    flooders = _start_flooders(stage, case, case.flood, case.seconds)
    more_visits = case.crowd - HONEST_RATE
    options = {"rate": more_visits, "count": more_visits * case.seconds, "timeout": 10}
    options["fresh"] = int(case.cold)
    crowd = stage.rig.load(visitors, [stage.service], **options) if case.crowd else None

    more, sizes = _top_up(stage, case, began) if case.fivefold else ([], {})
    flooders += more
    time.sleep(max(0, began + case.seconds / 4 - time.monotonic()))
    cores = Cores(stage)
    stage.cut_resumers()
    time.sleep(case.seconds / 4)
    asked = time.monotonic()
    published = stage.ask("publish", f"s{stage.service.backend}")
    result: Result = {"publish_s": published.get("error") or time.monotonic() - asked}
    time.sleep(max(0, began + case.seconds * 2 / 3 - time.monotonic()))
    result["cores"] = cores.report()
    host = stage.ask("status")
    result["most_joining"] = host["most_joining"]
    result |= {f"host_{key}": host["network"][key] for key in ("hedges", "stems")}
    status = stage.service_status()
    result["points"] = len(status["introduction_points"])
    if case.rollover:
        result["rolled_over"] = status["period"] != period
    killed = status["introduction_points"][0] if case.lose_point else None
    if killed:
        stage.rig.network.kill_relay(relays[killed])

    if crowd:
        return began, {"crowd": crowd.wait(), **result}
    ledgers = [json.loads(flooder.communicate()[0]) for flooder in flooders]
    began = min(ledger["began_s"] for ledger in ledgers)
    return began, {"flood": _total(ledgers, killed) | sizes, **result}


def _crowd(visits: Sequence[Visit], began: float, ended: float) -> Result:
    # A backlog that is cleared after the load has ended must not pass for capacity.
    middle = (began + ended) / 2
    ends = [visit.start + visit.time_to("first_byte") for visit in visits]
    rate = round(sum(middle <= end < ended for end in ends) / (ended - middle))
    return {"crowd": _waits(visits, -math.inf, math.inf), "late_rate": rate}


def _top_up(stage: Stage, case: Case, began: float) -> tuple[list[Any], Result]:
    """Times the host under the flood, and raises the flood to over five times that."""
    time.sleep(RAMP_SECONDS)
    joined, since = stage.service_status()["joined"], time.monotonic()
    time.sleep(2)
    capacity = round((stage.service_status()["joined"] - joined) / (time.monotonic() - since))
    left = math.floor(began + case.seconds - time.monotonic())
    more = max(0, math.ceil(AIMED_EXCESS * capacity) - case.flood)
    sizes = {"capacity": capacity, "rate": case.flood + more, "added": more * left}
    return _start_flooders(stage, case, more, left), sizes


def _start_flooders(stage: Stage, case: Case, rate: int, seconds: int) -> list[Any]:
    count = math.ceil(rate / MOST_RATE_PER_FLOODER)
    return [
        stage.start_flood(
            f"--rate={rate // count}",
            f"--duration={seconds}s",
            f"--pulse-ms={case.pulse_ms}",
            f"--rest-ms={case.rest_ms}",
            f"--solvers={len(range(index, case.solvers, count))}",
            f"--clients={max(4, 32 // count)}",
        )
        for index in range(count)
    ]


def _total(ledgers: Sequence[Result], killed: str | None) -> Result:
    counted = "sent served busy gone refused lost silent surplus paid paid_and_served".split()
    counted.append("silent_at_point")
    counts = {key: sum(ledger[key] for ledger in ledgers) for key in counted}
    counts["repeated_at_killed_point"] = sum(
        ledger["repeated_by_point"].get(killed, 0) for ledger in ledgers
    )
    return {
        "balanced": all(ledger["balanced"] for ledger in ledgers),
        **{key: count for key, count in counts.items() if count},
        "repeated": sum((Counter(ledger["repeated"]) for ledger in ledgers), Counter[str]()),
        "effort": max(ledger["highest_effort"] for ledger in ledgers),
        "longest_s": max(ledger["wait_s"]["max"] for ledger in ledgers),
        "longest_from_point_s": max(ledger["longest_from_point_s"] for ledger in ledgers),
    }


def _waits(visits: Sequence[Visit], start: float, end: float) -> Result:
    """Outcomes, and p50, p95 and p99 to the first byte, of the visits that began in that time."""
    chosen = [visit for visit in visits if start <= visit.start < end]
    times = [visit.time_to("first_byte") for visit in chosen]
    return {**outcomes(chosen), "s": [percentile(times, p) for p in (50, 95, 99) if times]}
