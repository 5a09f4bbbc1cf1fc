"""When an arc owes an answer, by what its seats were seen to say of themselves.

An `up` event says that one run of `node` answered from `start` to `end`. A relay's has `seats`: for
each "PERIOD/ARC", its size as in "7 seats", and which of "founder", "once_sure" and "sure" held
throughout.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Sequence

from .events import Event, of_kind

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


class Seats:
    def __init__(self, events: Sequence[Event], k: int) -> None:
        self._k = k
        self._sizes: dict[int, int] = {}
        self._holders: dict[str, set[str]] = defaultdict(set)
        self._held: dict[tuple[str, str, str], Runs] = defaultdict(Runs)
        for event in of_kind(events, "up"):
            node = event["node"]
            for arc, qualities in event.get("seats", {}).items():
                self._holders[arc].add(node)
                for quality in "seated", *qualities:
                    self._held[node, arc, quality].add(event)
                    if quality.endswith(" seats"):
                        self._sizes[int(arc.split("/")[0])] = int(quality.split()[0])
        self._cuts = of_kind(events, "cut")
        self._full = of_kind(events, "full")

    def size(self, period: int) -> int:
        """How many seats each arc has. A ring that was never seen is taken for a usual one."""
        return self._sizes.get(period, 3 * self._k - 2)

    def quorum(self, period: int) -> int:
        return self.size(period) - self._k + 1

    def cut_off(self, start: float, end: float) -> set[str]:
        return _touched(self._cuts, start, end)

    def sure(self, period: int, arc: int, start: float, end: float) -> int:
        """How many seats were up, sure and not cut off throughout."""
        return len(self._having(f"{period}/{arc}", "sure", start, end) - self.cut_off(start, end))

    def must_have_recovered(self, period: int, arc: int, start: float, end: float) -> bool:
        """Whether a quorum of disks was well from 30 s before. That needs no authority."""
        name, since = f"{period}/{arc}", start - OWED_AFTER
        out = self.cut_off(since, end) | _touched(self._full, since, end)
        seats = self._having(name, "seated", since, end) - out
        founders, once_sure, sure = (
            seats & self._having(name, quality, since, start)
            for quality in ("founder", "once_sure", "sure")
        )
        disks = len(founders | once_sure)
        return (
            disks >= self.quorum(period)
            and len(once_sure) >= self._k
            and (disks >= 2 * self._k - 1 or len(sure) >= self._k)
        )

    def _having(self, arc: str, quality: str, start: float, end: float) -> set[str]:
        holders = self._holders[arc]
        return {seat for seat in holders if self._held[seat, arc, quality].covers(start, end)}


def _touched(events: Sequence[Event], start: float, end: float) -> set[str]:
    during = [each for each in events if each["start"] < end and start < each["end"]]
    return {node for each in during for node in each["nodes"]}
