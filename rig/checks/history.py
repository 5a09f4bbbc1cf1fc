"""Judges a history by the directory's promises. It knows nothing but the events."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from .events import Event, end_of, of_kind, span, start_of
from .seats import OWED_AFTER, Seats

TIME_DOUBT = 1.0
"""Seconds by which network time may differ from the recorder's clock."""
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


class Check:
    """`skew` is the most, in seconds, by which the recorders' clocks differ."""

    def __init__(self, events: Sequence[Event], skew: float = 0) -> None:
        (network, *_) = of_kind(events, "network")
        self._period: int = network["period"]
        self._k: int = network["k"]
        self._skew = skew
        self._seats = Seats(events, self._k)
        self.counts: Counter[str] = Counter()

        acks = succeeded(of_kind(events, "publish", "status"))
        fetches = of_kind(events, "fetch")
        self._acks = Highest(((e["address"], version(e)[0]), e) for e in acks)
        self._returned = Highest((self._memory(e), e) for e in succeeded(fetches))
        self._digests = {(e["address"], version(e)): e for e in reversed(acks)}
        self._arcs = {(e["address"], version(e)[0]): e["answer"]["arc"] for e in acks}
        self._deaths = {a: e["end"] for e in of_kind(events, "death") for a in e["addresses"]}
        self.violations = [
            *(found for ack in of_kind(acks, "publish") for found in self._judge_publish(ack)),
            *(found for fetch in fetches for found in self._judge_fetch(fetch)),
            *(Violation("no_recovery", e) for e in of_kind(events, "recovery") if e["waiting"]),
        ]

    def _judge_publish(self, publish: Event) -> Iterator[Violation]:
        self.counts["publishes_acknowledged"] += 1
        needed = self._seats.write_quorum(version(publish)[0])
        if len(set(publish["answer"]["acknowledged_by"])) < needed:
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
        owed = [(ack, why) for ack in acks if (why := self._debt(fetch, version(ack)[0]))]
        self.counts["owed"] += bool(owed)
        self.counts.update({why for _, why in owed} - {"owed"})
        ahead = owed and owed[0][0]["end"] < version(owed[0][0])[0] * self._period
        self.counts["owed_as_published_ahead_with_service_dead"] += bool(ahead and dead)
        if error == "not_found":
            yield Violation("not_found", fetch, acks[0])
        elif owed and (error or self._is_behind(fetch, owed[0][0])):
            yield Violation("failed_fetch", fetch, {"acknowledged, why owed": owed[0]})
        elif not error and self._is_behind(fetch, acks[0]):
            self.counts["of_the_last_period_for_want_of_a_quorum"] += 1
            if not fetch["answer"].get("later_unknown"):
                yield Violation("old_period", fetch, acks[0])

    def _debt(self, fetch: Event, period: int) -> str | None:
        """Why that period's descriptor was owed, if it was."""
        start, end = span(fetch)
        arc = self._arcs[fetch["address"], period]
        if fetch["client"] in self._seats.cut_off(start, end):
            return None
        # Seats give up a period when it expires.
        end = min(end, self._expiry(period) - TIME_DOUBT - 1)
        sure = self._seats.sure(period, arc, start, end)
        if sure >= self._seats.quorum(period):
            return "owed" if sure >= self._seats.size(period) else "owed_with_seats_missing"
        if self._seats.must_have_recovered(period, arc, start, end):
            return f"owed_though_unsure_after_{OWED_AFTER:g}_s"
        return None

    def _judge_result(self, fetch: Event) -> Iterator[Violation]:
        if self._least_time(fetch) >= self._expiry(version(fetch)[0]):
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
        """Whether it gave an earlier period, although network time had reached that one."""
        reached = int(self._least_time(fetch) // self._period)
        return version(fetch)[0] < min(version(ack)[0], reached)

    def _least_time(self, fetch: Event) -> float:
        """The earliest that network time can have been when the fetch began."""
        return start_of(fetch) - self._skew - TIME_DOUBT

    @staticmethod
    def _memory(fetch: Event) -> object:
        return fetch["client"], fetch["run"], fetch["address"], version(fetch)[0]
