"""The promises about daemons: what they write down, agree on and recover from."""

from .events import grouped
from .finding import Finding
from .timeline import Timeline


def no_addresses(timeline: Timeline) -> Finding:
    finding = Finding()
    for search in timeline["search"]:
        finding.judge(search, address_found=search["found"])
        finding.notes["bytes searched"] += search["bytes"]
    # A search that cannot find the roster's own addresses proves nothing.
    finding.cases = sum(search["relays_found"] > 1 for search in timeline["search"])
    return finding


def never_forks(timeline: Timeline) -> Finding:
    finding = Finding()
    heads = [status for status in timeline["health"] if "head" in status]
    for statuses in grouped(heads, "height").values():
        views = {(status["node"], status["head"]): status for status in statuses}
        if len(views) > 1:
            forked = len({head for _, head in views}) > 1
            finding.judge(statuses[-1] | {"views": sorted(views)}, fork=forked)
    return finding


def recovers(timeline: Timeline) -> Finding:
    """Each daemon is a case for each calm second."""
    finding = Finding()
    end = min((each["load_ends"] for each in timeline["finish"]), default=0)
    seconds = range(int(timeline.origin), int(end))
    calm = [now for now in seconds if timeline.is_calm(now, now + 1)]
    statuses = grouped(timeline["health"], "node")
    for node in timeline.run["lasting"]:
        healthy = timeline.when(node, "healthy")
        for now in calm:
            if timeline.is_slowed(node, now, now + 1):
                continue
            unwell = not healthy.covers(now, now + 1)
            near = [each for each in statuses[node] if now <= each["end"]] if unwell else []
            said = next((each["trouble"] for each in near[:3] if each.get("trouble")), None)
            finding.judge({"node": node, "start": now, "trouble": said}, unwell=unwell)
            finding.note("after the faults", timeline.scene(now) == "calm")
    finding.cases *= bool(finding.notes["after the faults"])
    return finding


def never_crashes(timeline: Timeline) -> Finding:
    finding = Finding(cases=len(timeline.run["nodes"]))
    finding.violations = [("crash", crash) for crash in timeline["crash"]]
    return finding
