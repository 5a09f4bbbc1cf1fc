"""The numbers of services that come and go. They follow from the clock, so any machine knows."""

import itertools
import math
import random
import time
from collections.abc import Iterator

from ..run import Run
from ..scenario import Traffic

MORTALS, RELOADED, GUESTS, ABSENT = 1_000_000, 8_000_000, 9_000_000, 9_999_999
LIFE = 10
"""Seconds between the starts of a machine's mortal hosts, which publish and are killed for good."""
FIRST_TURN = -100
RELOAD_GAP = 30


def mortals(run: Run, traffic: Traffic, place: int, at_s: float) -> range:
    """Those that the machine in that place among the traffic's own started last."""
    turn = math.floor(at_s / LIFE) - FIRST_TURN
    first = MORTALS + (turn * len(run.plan.of_group(traffic.from_)) + place) * traffic.count
    return range(first, first + traffic.count)


def recent_mortal(run: Run) -> int:
    """One whose descriptor may not have expired."""
    for traffic in run.scenario.traffic:
        if traffic.kind == "mortals":
            place = random.randrange(len(run.plan.of_group(traffic.from_)))
            age = random.uniform(LIFE / 2, min(1.25 * run.period, run.now() + 3 * LIFE))
            return random.choice(mortals(run, traffic, place, run.now() - age))
    return ABSENT


def reloaded(run: Run) -> int:
    """The one that was added a turn ago, which has another turn to live."""
    return RELOADED + math.floor(run.now() / RELOAD_GAP) - 1 - FIRST_TURN


def guests() -> Iterator[int]:
    """Counted, since two may come at once. A machine that restarts begins past those it used."""
    return itertools.count(GUESTS + int(10 * time.time()) % 900_000)
