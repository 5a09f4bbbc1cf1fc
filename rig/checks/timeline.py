"""What was going on at each moment of a run, from the machines' own observations.

The script is never taken on trust: a fault counts only if the log shows it.
"""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from .events import Event, end_of, grouped, span

SKEW = 0.1
"""The most by which two real machines' clocks may differ."""
BLUR = 2
"""How late a fault may have been noticed, or noticed to be over."""
RECOVERY = 45
"""How long the network may take to be whole after a fault."""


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


def blurred(event: Event) -> tuple[float, float]:
    return event["start"] - BLUR, math.inf if event.get("for_good") else event["end"] + BLUR


class Timeline:
    def __init__(self, events: Iterable[Event]) -> None:
        self._kinds = grouped(sorted(events, key=end_of), "kind")
        self.run = self["network"][0]
        self.origin: float = self.run["origin"]
        self.period: int = self.run["period"]
        self.skew = 0 if self.run["shaped"] else SKEW
        self.names = {each["id"]: each["node"] for each in self["health"] if "id" in each}
        self.machines: dict[str, int] = self.run["nodes"] | {
            each["client"]: each["machine"] for each in self["fetch"] + self["visit"]
        }
        self._deaths = {name: each["end"] for each in self["death"] for name in each["addresses"]}
        self._health = grouped(self["health"], "node")

        # A host that is short of CPU is not out: that is how a flood comes to overload it.
        slowed = [f for f in self["fault"] if f["action"] == "throttle" and "host" in f["node"]]
        self._slowed = {n: Spans(map(blurred, each)) for n, each in grouped(slowed, "node").items()}
        harmless = [f for f in self["fault"] if f["action"] == "reset_links"]
        faults = [fault for fault in self["fault"] if fault not in slowed + harmless]
        self.outages = [*faults, *self._power_cuts(), *self._cuts()]
        self._out: dict[str, Spans] = {}
        self._unsettled = Spans(
            [(0, self.origin)]
            + [
                (each["start"] - BLUR, each["end"] + RECOVERY + each.get("aftermath", 0))
                for each in self.outages + self["storm"]
            ]
        )

    def __getitem__(self, kind: str) -> list[Event]:
        """In the order in which they ended."""
        return self._kinds[kind]

    def when(self, node: str, quality: str) -> Spans:
        return Spans(span(each) for each in self._health[node] if each[quality])

    def death(self, address: str) -> float:
        """When its service was killed for good, if ever."""
        return float(self._deaths.get(address, math.inf))

    def is_out(self, node: str, start: float, end: float) -> bool:
        """It was dead, frozen or cut off at some moment."""
        if node not in self._out:
            self._out[node] = Spans(
                blurred(each)
                for each in self.outages
                if each["machine"] == self.machines[node] and each.get("node", node) == node
            )
        return self._out[node].touches(start, end)

    def is_slowed(self, host: str | None, start: float, end: float) -> bool:
        return host in self._slowed and self._slowed[host].touches(start, end)

    def is_calm(self, start: float, end: float) -> bool:
        return not self._unsettled.touches(start, end)

    def scene(self, moment: float) -> str:
        begun = [name for name, at in self.run["scenes"].items() if self.origin + at <= moment]
        return str(begun[-1]) if begun else "start"

    def _power_cuts(self) -> Iterable[Event]:
        beats = grouped(self["beat"], "machine")
        for machine, boots in grouped(self["boot"], "machine").items():
            for before, boot in zip(boots, boots[1:]):
                alive = [each["end"] for each in beats[machine] if each["end"] < boot["start"]]
                yield boot | {"action": "power", "start": max([before["start"], *alive])}

    def _cuts(self) -> Iterable[Event]:
        """A machine is cut off when it has lost most of its running peers, in either direction."""
        peers = {each["machine"]: each["peers"] for each in self["peers"]}
        seconds: dict[int, list[Event]] = defaultdict(list)
        for beat in self["beat"]:
            seconds[math.floor(beat["start"])].append(beat)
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
                if lost > len(steady.intersection(peers[machine])) / 2:
                    yield {"action": "cut", "machine": machine, "start": now, "end": now + 1}
