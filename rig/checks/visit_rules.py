"""The promises about streams, visits and floods."""

from ipaddress import ip_address, ip_network

from .events import Event, grouped, span
from .finding import Finding
from .timeline import BLUR, Spans, Timeline

LEAST_WAIT = 7.4
LONGEST_WAIT = 30 + 5
LONGEST_SILENCE = 60 + 2
LONGEST_INTRODUCTION = 12
"""Over all its tries. The flood tool calls it silent only when one try takes as long."""
LONGEST_FROM_POINT = 9 + 0.5
LATEST_REFUSAL = 9
"""For one that never left, behind a guard that said that it had no room."""
PROMPT = 10
"""The brief's "within seconds"."""
DOCUMENTED = "not_found offline rendezvous_failed timeout busy no_quorum refused overloaded".split()


def succeeded(visit: Event) -> bool:
    return bool(visit["ending"] == "clean" and visit["received"] == visit["expected"])


def wait_of(visit: Event) -> float:
    return float(visit["first_byte"] - visit["start"]) if succeeded(visit) else float("inf")


def has_both_ends(timeline: Timeline, visit: Event) -> bool:
    """Neither its client nor its host was out while it lasted."""
    ends = visit["client"], visit["host"]
    return bool(visit["host"]) and not any(timeline.is_out(node, *span(visit)) for node in ends)


def whole_or_error(timeline: Timeline) -> Finding:
    finding = Finding()
    faults = Spans(map(span, timeline.outages))
    for end in timeline["visit"] + timeline["backend"]:
        if end["ending"] != "refused":
            finding.judge(
                end,
                wrong_bytes=end["ending"] == "wrong" or end["received"] > (end["expected"] or 0),
                silent_gap=end["ending"] == "clean" and end["received"] != end["expected"],
            )
            finding.notes["bytes checked"] += end["received"]
            finding.note("reset after some bytes", end["ending"] == "reset" and end["received"])
    # A crowd checks its own bytes, and hands in counts.
    for crowd in timeline["crowd"]:
        for _, _, counts in crowd.get("counts", []):
            finding.cases += counts.get("started", 0)
            for kind in {"wrong_bytes", "cut_short"} & counts.keys():
                finding.violations += [(kind, crowd | {"counts": counts})] * counts[kind]
    for visit in timeline["visit"]:
        if visit["seconds"] and visit["received"] and faults.touches(*span(visit)):
            finding.note("long, through a fault, and whole", succeeded(visit))
            lost = not succeeded(visit) and has_both_ends(timeline, visit)
            finding.note("long, and reset though both ends were up", lost)
    return finding


def at_most_once(timeline: Timeline) -> Finding:
    finding = Finding()
    visits = {visit["tag"]: visit for visit in timeline["visit"]}
    for tag, arrivals in grouped(timeline["arrival"], "tag").items():
        visit = visits.get(tag, arrivals[0])
        finding.judge(
            arrivals[-1],
            repeated=len(arrivals) > 1,
            wrong_service=arrivals[0]["service"] != visit["service"],
        )
        finding.note("sent before the proxy's reply", visit.get("door") in ("socks-early", "get"))
    return finding


def always_told(timeline: Timeline) -> Finding:
    finding = Finding()
    for end in timeline["visit"] + timeline["backend"]:
        refused = end["ending"] == "refused" and not timeline.is_out(end["client"], *span(end))
        finding.judge(
            end,
            never_ended=end["ending"] in ("hung", "abandoned"),
            late_reset=end.get("longest_silence", 0) > LONGEST_SILENCE,
            late_error=refused and end["end"] - end["start"] > LONGEST_WAIT,
            unknown_error=refused and end["error"] not in DOCUMENTED,
        )
        finding.note("reset after 40 s of silence", end.get("longest_silence", 0) > 40)
        if refused:
            finding.note(end["error"])
    return finding


def true_errors(timeline: Timeline) -> Finding:
    """A visit that shares its identity may have joined an older one, so its time says nothing."""
    finding = Finding()
    arrived = {each["tag"] for each in timeline["arrival"]}
    for visit in timeline["visit"]:
        if (error := visit["error"]) in ("busy", "overloaded", "refused"):
            wait, own = visit["end"] - visit["start"], visit["identity"] == visit["tag"]
            dead = timeline.death(visit["address"]) + BLUR < visit["start"]
            unbegun = own and error == "overloaded" and wait < PROMPT
            finding.judge(
                visit,
                gave_up_early=own and error != "refused" and wait < LEAST_WAIT,
                busy_from_the_dead=own and error == "busy" and dead,
                overloaded_but_sent=unbegun and visit["tag"] in arrived,
                refused_though_open=error == "refused" and has_both_ends(timeline, visit),
            )
            finding.note(error)
    return finding


def isolated(timeline: Timeline) -> Finding:
    """A backend is told a made-up source address for each session."""
    finding = Finding()
    visits = {visit["tag"]: visit for visit in timeline["visit"]}
    for source, arrivals in grouped(timeline["arrival"], "source").items():
        users = [visits[each["tag"]] for each in arrivals if each["tag"] in visits]
        finding.judge(
            arrivals[-1],
            shared_session=len({(each["identity"], each["service"]) for each in users}) > 1,
            real_source=ip_address(str(source)) not in ip_network("fd00::/8"),
        )
    return finding


def answered_once(timeline: Timeline) -> Finding:
    """Each of a flood's introductions ends once and in time, with or without faults."""
    finding = Finding()
    for flood in timeline["flood"]:
        got = flood["answer"]
        ends = "served", "busy", "gone", "unheard", "refused", "lost", "overloaded"
        outcomes = {key: got.get(key, 0) for key in ends}
        finding.judge(
            flood,
            no_account=not got.get("sent"),
            silent=sum(outcomes.values()) != got.get("sent", 0),
            late=got.get("wait_s", {}).get("max", 0) > LONGEST_INTRODUCTION,
            late_from_point=got.get("longest_from_point_s", 0) > LONGEST_FROM_POINT,
            late_refusal=got.get("longest_refusal_s", 0) > LATEST_REFUSAL,
            answered_twice=got.get("surplus"),
        )
        finding.notes.update(outcomes | {"sent again": _repeats(flood)})
    finding.cases = sum(flood["answer"].get("sent", 0) for flood in timeline["flood"])
    return finding


def busy_not_silent(timeline: Timeline) -> Finding:
    """Only an introduction that was turned away tests this. With faults, a circuit may close."""
    finding = Finding()
    calm = [flood for flood in timeline["flood"] if timeline.is_calm(*span(flood))]
    for flood in calm:
        finding.judge(flood, not_told_busy=_repeats(flood) or not flood["answer"].get("balanced"))
    finding.cases = sum(flood["answer"].get("busy", 0) for flood in calm)
    return finding


def _repeats(flood: Event) -> int:
    """The tool sends an introduction again if it is neither served nor told busy."""
    return int(sum(flood["answer"].get("repeated", {}).values()))


def honest_in_a_flood(timeline: Timeline) -> Finding:
    finding = Finding()
    for visit in timeline["visit"]:
        if timeline.is_slowed(visit["host"], *span(visit)) and timeline.is_calm(*span(visit)):
            busy = visit["error"] == "busy"
            finding.judge(visit, neither_served_nor_busy=not succeeded(visit) and not busy)
            finding.note("told busy", busy)
    # A flood that the host kept up with shows nothing.
    finding.cases *= bool(busy_not_silent(timeline).cases)
    return finding


def reachable(timeline: Timeline) -> Finding:
    finding = Finding()
    for visit in timeline["visit"]:
        if timeline.is_slowed(visit["host"], *span(visit)):
            continue
        if has_both_ends(timeline, visit) and timeline.is_calm(*span(visit)):
            finding.judge(visit, failed_or_slow=wait_of(visit) > PROMPT)
            finding.note("after the faults", timeline.scene(visit["start"]) == "calm")
    # Visits before the first fault say nothing of a recovery.
    finding.cases *= bool(finding.notes["after the faults"])
    return finding


def without_authorities(timeline: Timeline) -> Finding:
    finding = Finding()
    authorities = [node for node in timeline.run["nodes"] if node.startswith("authority")]
    for visit in timeline["visit"]:
        gone = all(timeline.is_out(each, visit["start"], visit["start"]) for each in authorities)
        if gone and has_both_ends(timeline, visit) and not visit["seconds"]:
            finding.judge(visit, failed=not succeeded(visit))
    return finding
