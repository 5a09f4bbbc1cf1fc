"""What was going on at each moment of a run, from the machines' own observations.

The plan is never consulted: a fault counts only if the record shows it.
"""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from operator import itemgetter

from layout import Layout, machine_of
from recorder import Event
from scenes import RECOVERY

SKEW = 0.1
"""The most by which two machines' clocks may differ."""
BLUR = 2
"""How late a fault may have been noticed, or noticed to be over."""


class Spans:
    def __init__(self, spans: Iterable[tuple[float, float]]) -> None:
        self._starts: list[float] = []
        self._ends: list[float] = []
        for start, end in sorted(spans):
            # Events that follow one another are a few milliseconds apart.
            if self._ends and start <= self._ends[-1] + 0.05:
                self._ends[-1] = max(end, self._ends[-1])
            else:
                self._starts.append(start)
                self._ends.append(end)

    def covers(self, start: float, end: float) -> bool:
        place = bisect.bisect_right(self._starts, start)
        return place > 0 and end <= self._ends[place - 1]

    def touches(self, start: float, end: float) -> bool:
        place = bisect.bisect_right(self._starts, end)
        return place > 0 and start <= self._ends[place - 1]


def span(event: Event) -> tuple[float, float]:
    return event["start"], event["end"]


def grouped(events: Iterable[Event], key: str) -> defaultdict[object, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups


class Timeline:
    def __init__(self, events: Iterable[Event]) -> None:
        self._kinds = grouped(sorted(events, key=itemgetter("end")), "kind")
        self.run = self["boot"][0]
        self.layout = Layout(self.run["size"])
        self.period: int = self.run["period"]
        self.names = {each["id"]: each["node"] for each in self["status"] if "id" in each}
        self._deaths = {name: each["end"] for each in self["death"] for name in each["services"]}
        self._statuses = grouped(self["status"], "node")
        self._sure = {name: self.when(name, "sure") for name in self.layout.relays}
        self.outages = [*self["fault"], *self._power_cuts(), *self._cuts()]
        self._out: dict[str, Spans] = {}
        self._unsettled = Spans(
            [(0, min(self.run["scenes"].values()) - BLUR)]
            + [
                (each["start"] - BLUR, each["end"] + RECOVERY + each.get("aftermath", 0))
                for each in self.outages
            ]
        )
        self.slowed = Spans((each["start"] - BLUR, each["end"] + BLUR) for each in self["slowed"])

    def __getitem__(self, kind: str) -> list[Event]:
        """In the order in which they ended."""
        return self._kinds[kind]

    def when(self, node: str, quality: str) -> Spans:
        return Spans(span(each) for each in self._statuses[node] if each[quality])

    def death(self, service: str) -> float:
        """When it was killed for good, if ever."""
        return float(self._deaths.get(service, math.inf))

    def is_out(self, node: str, start: float, end: float) -> bool:
        """It was dead, frozen or cut off at some moment."""
        if node not in self._out:
            self._out[node] = Spans(
                (each["start"] - BLUR, each["end"] + BLUR)
                for each in self.outages
                if each["machine"] == machine_of(node) and each.get("node", node) == node
            )
        return self._out[node].touches(start, end)

    def is_seat_out(self, relay_id: str, start: float, end: float) -> bool:
        name = self.names.get(relay_id)
        return not name or self.is_out(name, start, end) or not self._sure[name].covers(start, end)

    def is_calm(self, start: float, end: float) -> bool:
        return not self._unsettled.touches(start, end)

    def scene(self, moment: float) -> str:
        begun = [name for name, start in self.run["scenes"].items() if start <= moment]
        return str(begun[-1]) if begun else "warm-up"

    def _power_cuts(self) -> Iterable[Event]:
        beats = grouped(self["beat"], "machine")
        for machine, boots in grouped(self["boot"], "machine").items():
            for before, boot in zip(boots, boots[1:]):
                alive = [each["end"] for each in beats[machine] if each["end"] < boot["start"]]
                yield boot | {"action": "power", "start": max([before["start"], *alive])}

    def _cuts(self) -> Iterable[Event]:
        """A machine is cut off when it has lost most of the running ones, in either direction."""
        seconds: dict[int, list[Event]] = defaultdict(list)
        for beat in self["beat"]:
            seconds[math.floor(beat["end"])].append(beat)
        running = {now: {beat["machine"] for beat in beats} for now, beats in seconds.items()}
        for now, beats in seconds.items():
            steady = set.intersection(*(running.get(now + i, set()) for i in (-2, -1, 0, 1)))
            broken = {
                frozenset((beat["machine"], other))
                for beat in beats
                if beat["machine"] in steady
                for other in steady.intersection(beat["deaf_to"])
            }
            for machine, lost in Counter(each for pair in broken for each in pair).items():
                if lost > len(steady) / 2:
                    yield {"action": "cut", "machine": machine, "start": now, "end": now + 1}
