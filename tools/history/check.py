"""Judges a history by the directory's promises. It knows nothing but the events."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from events import Event, end_of, of_kind, start_of
from visits import PAGE_BYTES, digest, page

EXPIRY_DOUBT = 1.0
"""Seconds by which network time may be ahead of the recorder's clock."""
TIME_LAG = 10.0
"""And behind it: a node that has just started has the time of the newest roster entry."""


@dataclass(frozen=True)
class Violation:
    rule: str
    event: Event
    because: object = None


def version(event: Event) -> tuple[int, int]:
    return event["answer"]["period"], event["answer"]["revision"]


def succeeded(events: Iterable[Event]) -> list[Event]:
    return [event for event in events if "error" not in event["answer"]]


class Highest:
    """For each key, the event with the highest revision that had ended by a given time."""

    def __init__(self, keyed: Iterable[tuple[object, Event]]) -> None:
        self._rising: dict[object, list[Event]] = defaultdict(list)
        for key, event in sorted(keyed, key=lambda pair: end_of(pair[1])):
            if not self._rising[key] or version(event) > version(self._rising[key][-1]):
                self._rising[key].append(event)

    def before(self, key: object, time: float) -> Event | None:
        rising = self._rising[key]
        index = bisect.bisect_left(rising, time, key=end_of)
        return rising[index - 1] if index else None


class Seats:
    """Which relays sat for an address, and when they were up, sure and not cut off."""

    def __init__(self, events: Sequence[Event]) -> None:
        self._spans: dict[str, list[list[float]]] = defaultdict(list)
        for event in of_kind(events, "sure"):
            spans = self._spans[event["relay"]]
            if spans and event["start"] <= spans[-1][1]:
                spans[-1][1] = max(spans[-1][1], event["end"])
            else:
                spans.append([event["start"], event["end"]])
        self._cuts = of_kind(events, "cut")
        self._seen: dict[tuple[str, int], list[Event]] = defaultdict(list)
        for event in succeeded(of_kind(events, "fetch", "publish", "status")):
            self._seen[event["address"], version(event)[0]].append(event)

    def cut_off(self, during: Event) -> set[str]:
        cuts = [c for c in self._cuts if c["start"] < during["end"] and during["start"] < c["end"]]
        return {node for cut in cuts for node in cut["nodes"]}

    def well(self, fetch: Event, period: int) -> int:
        """The fewest seats that were well throughout, by the lists seen just before and after."""
        seen = self._seen[fetch["address"], period]
        full = [event for event in seen if event["kind"] == "fetch"] or seen
        index = bisect.bisect(full, fetch["start"], key=start_of)
        answers = [event["answer"] for event in full[max(0, index - 1) : index + 1]]
        cut = self.cut_off(fetch)
        return min(
            sum(seat not in cut and self._sure(seat, fetch) for seat in seats)
            for seats in (each.get("directories") or each["acknowledged_by"] for each in answers)
        )

    def _sure(self, relay: str, during: Event) -> bool:
        spans = self._spans[relay]
        index = bisect.bisect(spans, [during["start"], math.inf])
        return index > 0 and spans[index - 1][1] >= during["end"]


class Check:
    """`skew` is the most, in seconds, by which the recorders' clocks differ."""

    def __init__(self, events: Sequence[Event], skew: float = 0) -> None:
        (network, *_) = of_kind(events, "network")
        self._period: int = network["period"]
        self._k: int = network["k"]
        self._skew = skew
        self._seats = Seats(events)
        self.counts: Counter[str] = Counter()

        acks = succeeded(of_kind(events, "publish", "status"))
        fetches = of_kind(events, "fetch")
        self._acks = Highest(((e["address"], version(e)[0]), e) for e in acks)
        self._returned = Highest((self._memory(e, version(e)[0]), e) for e in succeeded(fetches))
        self._digests = {(e["address"], version(e)): e for e in of_kind(acks, "publish")}
        self._deaths = {a: e["end"] for e in of_kind(events, "death") for a in e["addresses"]}
        self.violations = [
            *(found for ack in of_kind(acks, "publish") for found in self._judge_publish(ack)),
            *(found for fetch in fetches for found in self._judge_fetch(fetch)),
            *(found for visit in of_kind(events, "visit") for found in self._judge_visit(visit)),
            *(Violation("no_recovery", e) for e in of_kind(events, "recovery") if e["waiting"]),
            *(Violation("crash", event) for event in of_kind(events, "crash")),
        ]

    def summary(self) -> dict[str, Any]:
        rules = Counter(violation.rule for violation in self.violations)
        return {"counts": dict(sorted(self.counts.items())), "violations": dict(rules)}

    def _judge_publish(self, publish: Event) -> Iterator[Violation]:
        self.counts["publishes_acknowledged"] += 1
        if len(set(publish["answer"]["acknowledged_by"])) < self._k:
            yield Violation("too_few_acknowledgements", publish)
        earlier = self._acknowledged(publish, version(publish)[0])
        if earlier and version(earlier) >= version(publish):
            yield Violation("old_revision", publish, earlier)

    def _judge_fetch(self, fetch: Event) -> Iterator[Violation]:
        error = fetch["answer"].get("error")
        self.counts[f"fetches_{error or 'found'}"] += 1
        if not error:
            yield from self._judge_result(fetch)
        owed = self._unexpired(fetch)
        if not owed or error == "not_running":
            return
        period = version(owed)[0]
        self.counts["of_acknowledged"] += 1
        self.counts["of_acknowledged_by_fresh_clients"] += fetch["fresh"]
        dead = self._deaths.get(fetch["address"], math.inf) < fetch["start"]
        self.counts["of_acknowledged_with_service_dead"] += dead
        # A running client never goes back, so once it has returned the next period's it owes that.
        later = self._memory(fetch, period + 1)
        well = min(
            self._seats.well(fetch, period + bool(self._returned.before(later, fetch[moment])))
            for moment in ("start", "end")
        )
        promised = well >= self._k and fetch["client"] not in self._seats.cut_off(fetch)
        self.counts["owed"] += promised
        self.counts["owed_with_seats_missing"] += promised and well < 2 * self._k - 1
        if error == "not_found":
            yield Violation("not_found", fetch, owed)
        elif promised and (error or version(fetch)[0] < min(period, self._lagging_period(fetch))):
            yield Violation("failed_fetch", fetch, {"seats_well": well, "acknowledged": owed})

    def _judge_result(self, fetch: Event) -> Iterator[Violation]:
        floor = self._acknowledged(fetch, version(fetch)[0])
        if floor and version(fetch) < version(floor):
            yield Violation("old_revision", fetch, floor)
        own = self._returned.before(self._memory(fetch, version(fetch)[0]), fetch["start"])
        if own and fetch["run"] and version(fetch) < version(own):
            yield Violation("client_went_back", fetch, own)
        twin = self._digests.get((fetch["address"], version(fetch)))
        if twin and twin["end"] < fetch["start"] - self._skew:
            if twin["answer"]["digest"] != fetch["answer"]["digest"]:
                yield Violation("other_digest", fetch, twin)

    def _judge_visit(self, visit: Event) -> Iterator[Violation]:
        self.counts[f"visits_{visit['outcome']}"] += 1
        expected = page(visit["tag"], visit["request"])[: visit["length"]]
        cut_short = visit["outcome"] == "ended" and visit["length"] != PAGE_BYTES
        if cut_short or visit["digest"] != digest(expected):
            yield Violation("wrong_bytes", visit)

    def _acknowledged(self, before: Event, period: int) -> Event | None:
        return self._acks.before((before["address"], period), before["start"] - self._skew)

    def _unexpired(self, fetch: Event) -> Event | None:
        """The newest acknowledgement of a descriptor that was in force throughout the fetch."""
        now = int(fetch["start"] // self._period)
        allowance = min(1800, self._period / 4)
        for period in (now, now - 1):
            expiry = (period + 1) * self._period + allowance - EXPIRY_DOUBT - self._skew
            if fetch["end"] < expiry and (ack := self._acknowledged(fetch, period)):
                return ack
        return None

    def _lagging_period(self, fetch: Event) -> int:
        return int((fetch["start"] - TIME_LAG) // self._period)

    @staticmethod
    def _memory(fetch: Event, period: int) -> object:
        return fetch["client"], fetch["run"], fetch["address"], period
