"""Judges a history by the directory's promises. It knows nothing but the events."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from .events import Event, end_of, of_kind, start_of

TIME_DOUBT = 1.0
"""Seconds by which network time may differ from the recorder's clock."""
TIME_LAG = 10.0
"""A node that has just started has the time of the newest roster entry, which may be that old."""
SETTLING = 45.0
"""By then it has had a later entry."""
FAIR_CHANCE = 5.0
"""A fetch that waits for a quorum is not excused by what expires after this many seconds of it."""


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

    def outage(self, start: float, end: float) -> float:
        """For how many of those seconds no relay at all was sure."""
        missing, reached = 0.0, start
        for since, until in sorted(span for spans in self._spans.values() for span in spans):
            missing += max(0.0, min(since, end) - reached)
            reached = max(reached, min(until, end))
        return missing + max(0.0, end - reached)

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
        self._returned = Highest((self._memory(e), e) for e in succeeded(fetches))
        self._first_fetches = {(e["client"], e["run"]): start_of(e) for e in reversed(fetches)}
        self._digests = {(e["address"], version(e)): e for e in of_kind(acks, "publish")}
        self._deaths = {a: e["end"] for e in of_kind(events, "death") for a in e["addresses"]}
        self.violations = [
            *(found for ack in of_kind(acks, "publish") for found in self._judge_publish(ack)),
            *(found for fetch in fetches for found in self._judge_fetch(fetch)),
            *(Violation("no_recovery", e) for e in of_kind(events, "recovery") if e["waiting"]),
        ]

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
        acks = self.unexpired(fetch)
        if not acks or error == "not_running":
            return
        self.counts["of_acknowledged"] += 1
        self.counts["of_acknowledged_by_fresh_clients"] += fetch["fresh"]
        dead = self._deaths.get(fetch["address"], math.inf) < fetch["start"]
        self.counts["of_acknowledged_with_service_dead"] += dead
        # Each period's descriptor is owed by its own seats, whatever becomes of the other's.
        wells = [(ack, self._seats.well(fetch, version(ack)[0])) for ack in acks]
        connected = fetch["client"] not in self._seats.cut_off(fetch)
        owed = [(ack, well) for ack, well in wells if connected and well >= self._k]
        self.counts["owed"] += bool(owed)
        self.counts["owed_with_seats_missing"] += any(well < 2 * self._k - 1 for _, well in owed)
        if error == "not_found":
            yield Violation("not_found", fetch, acks[0])
        elif owed and (error or self._is_behind(fetch, owed[0][0])):
            yield Violation("failed_fetch", fetch, {"acknowledged, seats well": owed[0]})
        elif not error and self._is_behind(fetch, acks[0]):
            self.counts["of_the_last_period_for_want_of_a_quorum"] += 1
            if not fetch["answer"].get("later_unknown"):
                yield Violation("old_period", fetch, acks[0])

    def _judge_result(self, fetch: Event) -> Iterator[Violation]:
        overdue = self._least_time(fetch) - self._expiry(version(fetch)[0])
        if overdue >= 0 and overdue >= self._standstill(fetch):
            yield Violation("expired", fetch)
        floor = self._acknowledged(fetch, version(fetch)[0])
        if floor and version(fetch) < version(floor):
            yield Violation("old_revision", fetch, floor)
        own = self._returned.before(self._memory(fetch), fetch["start"])
        if own and fetch["run"] and version(fetch) < version(own):
            yield Violation("client_went_back", fetch, own)
        twin = self._digests.get((fetch["address"], version(fetch)))
        if twin and twin["end"] < fetch["start"] - self._skew:
            if twin["answer"]["digest"] != fetch["answer"]["digest"]:
                yield Violation("other_digest", fetch, twin)

    def _acknowledged(self, before: Event, period: int) -> Event | None:
        return self._acks.before((before["address"], period), before["start"] - self._skew)

    def unexpired(self, fetch: Event) -> list[Event]:
        """The last acknowledgement of each period in force throughout the fetch, newest first."""
        now = int(fetch["start"] // self._period)
        waited = fetch["answer"].get("error") == "no_quorum"
        end = min(fetch["end"], fetch["start"] + FAIR_CHANCE) if waited else fetch["end"]
        latest = end + TIME_DOUBT + self._skew
        periods = [period for period in (now, now - 1) if latest < self._expiry(period)]
        return [ack for period in periods if (ack := self._acknowledged(fetch, period))]

    def _expiry(self, period: int) -> float:
        return (period + 1) * self._period + min(1800, self._period / 4)

    def _is_behind(self, fetch: Event, ack: Event) -> bool:
        """Whether it gave an earlier period, although its client's time had reached that one."""
        reached = int(self._least_time(fetch) // self._period)
        return version(fetch)[0] < min(version(ack)[0], reached)

    def _least_time(self, fetch: Event) -> float:
        """The earliest that its client's network time can have been when the fetch began."""
        return start_of(fetch) - self._skew - (TIME_LAG if self._is_new(fetch) else TIME_DOUBT)

    def _standstill(self, fetch: Event) -> float:
        """While the whole network was down, the newest entry that a new client can get grew old."""
        now = start_of(fetch)
        return self._seats.outage(now - SETTLING, now) if self._is_new(fetch) else 0

    def _is_new(self, fetch: Event) -> bool:
        first = self._first_fetches[fetch["client"], fetch["run"]]
        return not fetch["run"] or start_of(fetch) < first + SETTLING

    @staticmethod
    def _memory(fetch: Event) -> object:
        return fetch["client"], fetch["run"], fetch["address"], version(fetch)[0]
