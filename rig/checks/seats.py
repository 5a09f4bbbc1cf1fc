"""When an arc owes an answer, by what its seats and the authorities were seen to say of themselves.

An `up` event says that one run of `node` answered from `start` to `end`. A relay's has `seats`: for
each "PERIOD/ARC", which of "complete" and "sure" held throughout.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Sequence

from .events import Event, end_of, of_kind

OWED_AFTER = 30.0
"""Seconds from the last fault until an arc that can recover must have done so."""
LONGEST_GAP = 1.5
"""Between two events of one run. A process that stalls leaves a longer one."""


class Runs:
    """Spans of time in which something held, with no restart."""

    def __init__(self) -> None:
        self._spans: list[list[float]] = []
        self._run: object = None

    def add(self, event: Event) -> None:
        last = self._spans[-1] if self._spans and event["run"] == self._run else [0, -math.inf]
        if event["start"] <= last[1] + LONGEST_GAP:
            last[1] = max(last[1], event["end"])
        else:
            self._spans.append([event["start"], event["end"]])
        self._run = event["run"]

    def covers(self, start: float, end: float) -> bool:
        index = bisect.bisect(self._spans, [start, math.inf])
        return index > 0 and self._spans[index - 1][1] >= end

    def first_from(self, moment: float) -> float:
        index = bisect.bisect(self._spans, [moment])
        return self._spans[index][0] if index < len(self._spans) else math.inf


class Seats:
    def __init__(self, events: Sequence[Event], k: int, period: int) -> None:
        self._k = k
        self._period = period
        self._up: dict[str, Runs] = defaultdict(Runs)
        self._authorities: set[str] = set()
        self._holders: dict[str, set[str]] = defaultdict(set)
        self._held: dict[tuple[str, str, str], Runs] = defaultdict(Runs)
        for event in of_kind(events, "up"):
            node = event["node"]
            self._up[node].add(event)
            if event["role"] == "authority":
                self._authorities.add(node)
            for arc, qualities in event.get("seats", {}).items():
                self._holders[arc].add(node)
                for quality in "seated", *qualities:
                    self._held[node, arc, quality].add(event)
        self._cuts = of_kind(events, "cut")
        self._full = of_kind(events, "full")
        self._losses = sorted(of_kind(events, "loss"), key=end_of)

    def cut_off(self, start: float, end: float) -> set[str]:
        return _touched(self._cuts, start, end)

    def sure(self, period: int, arc: int, start: float, end: float) -> int:
        """How many seats were up, sure and not cut off throughout."""
        return len(self._having(f"{period}/{arc}", "sure", start, end) - self.cut_off(start, end))

    def must_have_recovered(self, period: int, arc: int, start: float, end: float) -> bool:
        """Whether k seats and the authorities were well from 30 s before, with enough to copy."""
        name, since = f"{period}/{arc}", start - OWED_AFTER
        out = self.cut_off(since, end) | _touched(self._full, since, end)
        working = [each for each in self._authorities - out if self._up[each].covers(since, end)]
        seats = self._having(name, "seated", since, end) - out
        if 3 * len(working) <= 2 * len(self._authorities) or len(seats) < self._k:
            return False
        complete = seats & self._having(name, "complete", since, start)
        return bool(complete & self._having(name, "sure", since, start)) or (
            len(complete) >= self._k
            and any(self._has_been_sure(seat, name, period, since) for seat in complete)
        )

    def _having(self, arc: str, quality: str, start: float, end: float) -> set[str]:
        holders = self._holders[arc]
        return {seat for seat in holders if self._held[seat, arc, quality].covers(start, end)}

    def _has_been_sure(self, seat: str, arc: str, period: int, moment: float) -> bool:
        """A complete seat has been, so this asks only whether its disk has been lost since."""
        losses = [each for each in self._losses if each["node"] == seat and each["end"] < moment]
        if not losses:
            return True
        lost, announced = losses[-1]["end"], (period - 0.5) * self._period
        back_in_time = self._up[seat].first_from(lost) < announced - OWED_AFTER
        return back_in_time or self._held[seat, arc, "sure"].first_from(lost) < moment


def _touched(events: Sequence[Event], start: float, end: float) -> set[str]:
    during = [each for each in events if each["start"] < end and start < each["end"]]
    return {node for each in during for node in each["nodes"]}
