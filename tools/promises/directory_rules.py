"""The promises about publishing and fetching."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from operator import itemgetter

from finding import Finding
from layout import K, role_of
from recorder import Event
from timeline import SKEW, Timeline, grouped, span

LAG = 2
"""How far a node's network time may be from the wall clock."""
FAIR_CHANCE = 12
NEW, NEW_LAG = 45, 10
"""A client's time is that of the roster's newest entry, which may be old when the client is new."""


def answered(events: Iterable[Event]) -> list[Event]:
    return [each for each in events if "error" not in each["answer"]]


def by_period(events: Iterable[Event]) -> defaultdict[tuple[str, int], list[Event]]:
    groups = defaultdict(list)
    for event in answered(events):
        groups[event["service"], event["answer"]["period"]].append(event)
    return groups


def ended_before(events: list[Event], moment: float) -> int:
    return bisect.bisect_left(events, moment, key=itemgetter("end"))


class Ledger:
    """What had been acknowledged, and when."""

    def __init__(self, timeline: Timeline) -> None:
        self._period = timeline.period
        self._acknowledged = by_period(timeline["publish"])
        self._fetched = by_period(timeline["fetch"])
        runs = grouped(timeline["fetch"], "run")
        self._born = {run: min(each["start"] for each in runs[run]) for run in runs}

    def best(self, event: Event, period: int) -> Event:
        """The highest acknowledgement in that period before the event began, or nothing."""
        publishes = self._acknowledged[event["service"], period]
        before = publishes[: ended_before(publishes, event["start"] - SKEW)]
        return max((each["answer"] for each in before), key=itemgetter("revision"), default={})

    def due(self, event: Event) -> int | None:
        """The newest period whose acknowledged descriptor was good throughout the event."""
        new = event["start"] < self._born.get(event["run"], event["start"]) + NEW
        present = int((event["start"] - (NEW_LAG if new else LAG)) // self._period)
        for period in present, present - 1:
            expiry = (period + 1) * self._period + min(1800, self._period / 4)
            if event["end"] < expiry - LAG and self.best(event, period):
                return period
        return None

    def seats(self, event: Event, period: int) -> list[list[str]]:
        """As last named before the event, and first named after it; or those that are known."""
        fetches = self._fetched[event["service"], period]
        place = ended_before(fetches, event["start"])
        near = [each["answer"]["directories"] for each in fetches[max(0, place - 1) : place + 1]]
        return near or [self.best(event, period)["acknowledged_by"]]


def fetchable(timeline: Timeline) -> Finding:
    finding, ledger = Finding(), Ledger(timeline)
    for fetch in timeline["fetch"]:
        # A fetch that ran on until the descriptor expired had its chance.
        hurried = fetch | {"end": min(fetch["end"], fetch["start"] + FAIR_CHANCE)}
        if (period := ledger.due(hurried)) is None:
            continue
        failed = fetch["answer"].get("period", 0) < period
        out = max(
            sum(timeline.is_seat_out(seat, *span(fetch)) for seat in seats) + 2 * K - 1 - len(seats)
            for seats in ledger.seats(fetch, period)
        )
        if timeline.is_out(fetch["client"], *span(fetch)):
            finding.note("not owed, as the client was out")
        elif out >= K:
            finding.note("not owed, as k seats were out")
            finding.note("of those, failed", failed)
        else:
            finding.judge(fetch | {"seats_out": out, "due": period}, failed_fetch=failed)
            finding.note("with the service dead", timeline.death(fetch["service"]) < fetch["start"])
            finding.note("with k-1 seats out", out == K - 1)
    return finding


def never_not_found(timeline: Timeline) -> Finding:
    finding, ledger = Finding(), Ledger(timeline)
    for event in timeline["fetch"] + timeline["visit"]:
        if ledger.due(event) is not None:
            finding.judge(event, not_found=event.get("answer", event).get("error") == "not_found")
    return finding


def never_older(timeline: Timeline) -> Finding:
    finding, ledger = Finding(), Ledger(timeline)
    earlier: dict[tuple[str, str, int], list[Event]] = defaultdict(list)
    for fetch in answered(timeline["fetch"]):
        got = fetch["answer"]
        own = earlier[fetch["run"], fetch["service"], got["period"]]
        seen = [each["answer"]["revision"] for each in own[: ended_before(own, fetch["start"])]]
        own.append(fetch)
        best, due = ledger.best(fetch, got["period"]), ledger.due(fetch)
        if best or seen or due:
            finding.judge(
                fetch | {"acknowledged": best},
                old_revision=got["revision"] < best.get("revision", 0),
                other_digest=got["revision"] == best.get("revision")
                and got["digest"] != best["digest"],
                client_went_back=got["revision"] < max(seen, default=0),
                old_period=due and got["period"] < due and not got["later_unknown"],
            )
            finding.note("by a client that had not fetched it before", not seen)
            behind = got["period"] < (fetch["start"] - LAG) // timeline.period
            passed = behind and got["period"] == due and ledger.best(fetch, got["period"] + 1)
            finding.note("by a new client that was still in the last period", passed)
    return finding


def acknowledgements(timeline: Timeline) -> Finding:
    finding, ledger = Finding(), Ledger(timeline)
    digests: dict[tuple[str, int, int], str] = {}
    for publish in answered(timeline["publish"]):
        got = publish["answer"]
        best = ledger.best(publish, got["period"])
        revision = publish["service"], got["period"], got["revision"]
        finding.judge(
            publish | {"acknowledged": best},
            too_few=len(set(got["acknowledged_by"]) & timeline.names.keys()) < K,
            not_newer=got["revision"] <= best.get("revision", 0),
            twins=digests.setdefault(revision, got["digest"]) != got["digest"],
        )
    return finding


def genuine(timeline: Timeline) -> Finding:
    """Nothing here can sign a forgery, but disks are damaged and hold others' descriptors."""
    finding = Finding()
    owners = {
        publish["answer"]["digest"]: owner
        for owner, publishes in by_period(timeline["publish"]).items()
        for publish in publishes
    }
    for fetch in timeline["fetch"]:
        got = fetch["answer"]
        if role_of(fetch["service"]) == "absent":
            finding.judge(fetch, invented="error" not in got)
            finding.note("of an address that nobody ran")
        elif got.get("digest") in owners:
            finding.judge(
                fetch, misplaced=owners[got["digest"]] != (fetch["service"], got["period"])
            )
    return finding
