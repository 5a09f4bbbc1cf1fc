"""When an arc owes an answer: whenever few enough of its seats have failed.

An `up` event says that one run of `node` answered from `start` to `end`. A relay's has `seats`: for
each "PERIOD/ARC", its size as in "7 seats", whom it replaced as in "succeeds ID", and which of
"founder" and "sure" held throughout. A `loss` says that the rig took data from `nodes`.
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

    def last(self, before: float) -> float:
        """The last moment at which it held, up to that one."""
        index = bisect.bisect(self._spans, [before, math.inf])
        return min(self._spans[index - 1][1], before) if index else -math.inf

    def covers(self, start: float, end: float) -> bool:
        index = bisect.bisect(self._spans, [start, math.inf])
        return index > 0 and self._spans[index - 1][1] >= end


class Seats:
    def __init__(self, events: Sequence[Event], k: int) -> None:
        self._k = k
        self._sizes: dict[int, int] = {}
        self._holders: dict[str, set[str]] = defaultdict(set)
        self._up: dict[str, Runs] = defaultdict(Runs)
        self._first_seen: dict[str, float] = {}
        self._predecessors: dict[tuple[str, str], set[str]] = defaultdict(set)
        self._held: dict[tuple[str, str, str], Runs] = defaultdict(Runs)
        for event in of_kind(events, "up"):
            node = event["node"]
            self._up[node].add(event)
            for arc, qualities in event.get("seats", {}).items():
                self._first_seen.setdefault(arc, event["start"])
                self._holders[arc].add(node)
                for quality in "seated", *qualities:
                    self._held[node, arc, quality].add(event)
                    if quality.endswith(" seats"):
                        self._sizes[int(arc.split("/")[0])] = int(quality.split()[0])
                    elif quality.startswith("succeeds "):
                        self._predecessors[node, arc].add(quality.split()[1])
        self._losses = of_kind(events, "loss")
        self._cuts = of_kind(events, "cut")
        self._full = of_kind(events, "full")

    def size(self, period: int) -> int:
        """How many seats each arc has. A ring that was never seen is taken for a usual one."""
        return self._sizes.get(period, 3 * self._k - 2)

    def quorum(self, period: int) -> int:
        """All but k-1, or all but k of 3k."""
        size = self.size(period)
        return size - (self._k if size >= 3 * self._k else self._k - 1)

    def write_quorum(self, period: int) -> int:
        return max(self.quorum(period), 2 * self._k - 1)

    def cut_off(self, start: float, end: float) -> set[str]:
        return _touched(self._cuts, start, end)

    def sure(self, period: int, arc: int, start: float, end: float) -> int:
        """How many seats were up, sure and not cut off throughout."""
        return len(self._having(f"{period}/{arc}", "sure", start, end) - self.cut_off(start, end))

    def must_have_recovered(self, period: int, arc: int, start: float, end: float) -> bool:
        """Whether few enough seats had failed, from 30 s before. That needs no authority.

        A seat has failed if its relay is out, or has lost data and not been sure since. A restart
        is no failure. Nor is a replacement, if the newcomer was sure or its predecessor is well.
        Founders that have lost data are no failure either, beside enough seats that have not.
        """
        name, since = f"{period}/{arc}", start - OWED_AFTER
        out = self.cut_off(since, end) | _touched(self._full, since, end)
        present = self._having(name, "seated", since, end) - out

        def is_whole(node: str) -> bool:
            had_all = self._held[node, name, "sure"].last(start)
            if self._held[node, name, "founder"].last(start) > -math.inf:
                had_all = max(had_all, self._first_seen[name] - OWED_AFTER)
            return had_all > -math.inf and node not in _touched(self._losses, had_all, end)

        whole = set(filter(is_whole, present))
        if self.quorum(period) == self.write_quorum(period):
            for node in present - whole - _touched(self._losses, self._first_seen[name], end):
                whole |= {
                    former
                    for former in self._predecessors[node, name] - out
                    if self._held[node, name, f"succeeds {former}"].covers(since, end)
                    and self._up[former].covers(since, end)
                    and is_whole(former)
                }
        answering = whole | (present & self._having(name, "founder", since, start))
        may_be_out = self.size(period) - self.quorum(period)
        return len(answering) >= self.quorum(period) and len(whole) > may_be_out

    def _having(self, arc: str, quality: str, start: float, end: float) -> set[str]:
        holders = self._holders[arc]
        return {seat for seat in holders if self._held[seat, arc, quality].covers(start, end)}


def _touched(events: Sequence[Event], start: float, end: float) -> set[str]:
    during = [each for each in events if each["start"] < end and start < each["end"]]
    return {node for each in during for node in each["nodes"]}
