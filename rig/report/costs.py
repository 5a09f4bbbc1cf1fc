"""What a run took of the lines, the machines and their memory."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

from ..checks.events import Event, grouped
from ..checks.timeline import Timeline
from ..plan import Plan

COUNTERS = "packets", "data_packets", "repeats", "dropped", "lost", "bytes", "connections"
Table = dict[str, Any]


def role_of(node: str) -> str:
    return node.partition("-")[0]


def spread(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values) or [0]
    return {"median": round(statistics.median(ordered), 2), "most": round(ordered[-1], 2)}


class Costs:
    def __init__(self, timeline: Timeline, plan: Plan, slices: range) -> None:
        self._plan = plan
        self._slices = slices
        self._shaped: bool = timeline.run["shaped"]
        # The switch sees only what passes between machines, which the kernel cannot tell apart.
        lines = {each["at_s"]: each["counts"] for each in timeline["lines"]}
        self._usage = [
            each | (lines[each["at_s"]][each["machine"]] if each["at_s"] in lines else {})
            for each in timeline["usage"]
            if slices.start - slices.step <= each["at_s"] < slices.stop
        ]
        self._during = [each for each in self._usage if each["at_s"] >= 0]
        self._by_slice = grouped(self._during, "at_s")
        self._crowds = grouped(timeline["crowd"], "at_s")

    def network(self, visits: int) -> Table:
        total = {key: _total(self._during, key) for key in COUNTERS}
        each = {f"{key}_per_visit": _each(total[key], visits) for key in COUNTERS[:2]}
        late = _total(self._during, "late_us") / max(1, _total(self._during, "received"))
        return total | each | ({"switch_late_ms": round(late / 1000, 2)} if self._shaped else {})

    def congestion(self) -> Counter[str]:
        """How many sockets between machines had each, after the first slice."""
        return sum((Counter(each.get("congestion")) for each in self._during), Counter())

    def machines(self) -> Table:
        """For each group, what one of its machines sent and received in a second."""
        table = {}
        for group in self._plan.scenario.machines:
            numbers = {machine.number for machine in self._plan.of_group([group.name])}
            own = [each for each in self._during if each["machine"] in numbers]
            seconds = max(1, len(own) * self._slices.step)
            keys = "packets", "received", "data_packets", "bytes"
            table[group.name] = {
                f"{key}_per_s": round(_total(own, key) / seconds, 2) for key in keys
            }
        return table

    def slice(self, at_s: int) -> Table:
        usage = self._by_slice[at_s]
        cpu = _cpu_by_role(usage)
        row = {key: _total(usage, key) for key in ("packets", "repeats", "dropped", "connections")}
        row["published"] = _total(self._crowds[at_s], "published")
        row["cores"] = {role: round(used / self._slices.step, 2) for role, used in cpu.items()}
        row["resident_mib"] = {
            role: max(sizes.values()) for role, sizes in _resident(usage).items()
        }
        if not self._shaped:
            row["cpu_in_use"] = spread(each["busy_s"] / max(each["cpu_s"], 1) for each in usage)
        return row

    def processes(self, visits: int) -> Table:
        cpu = _cpu_by_role(self._during)
        if not self._shaped:
            cpu["whole machines"] = _total(self._during, "busy_s")
        relays = [levels for series in self._series("links").values() for levels in series]
        crowds = [each for at_s in self._slices for each in self._crowds[at_s]]
        return {
            "cpu_ms_per_visit": {role: _each(1000 * s, visits) for role, s in cpu.items()},
            "handshakes_per_visit": _each(self._rise("handshakes"), visits),
            "resident_mib": {r: spread(s.values()) for r, s in _resident(self._during).items()},
            "late_growth_mib": self._late_growth(),
            "links_per_relay": spread(relays),
            "clients_ready_at_0": _total(self._crowds[-self._slices.step], "ready"),
            "services_reachable_at_0": _total(self._crowds[-self._slices.step], "reachable"),
            "last_service_reachable_s": max(
                (each.get("last_reachable_s", 0) for each in crowds), default=0
            ),
            "longest_crowd_lag_ms": max((each["lag_ms"] for each in crowds), default=0),
            "longest_rig_lag_ms": max((each["lag_ms"] for each in self._during), default=0),
            "load_average": spread(each["load"] for each in self._during),
        } | ({} if self._shaped else {"used_mib": spread(e["used_mib"] for e in self._during)})

    def relays(self, classes: dict[str, str], visits: int) -> Table:
        """By class. The kernel counts no packets for a process, so bytes stand for them."""
        cpu: dict[str, float] = defaultdict(float)
        for usage in self._during:
            for node, levels in usage["nodes"].items():
                cpu[node] += levels["cpu_s"]
        seconds = len(self._slices) * self._slices.step
        table = {}
        for name in sorted(set(classes.values())):
            nodes = {node for node in classes if classes[node] == name}
            table[name] = {
                "relays": len(nodes),
                "cpu_ms_per_visit": _each(1000 * sum(cpu[node] for node in nodes), visits),
                "percent_of_a_core": spread(100 * cpu[node] / seconds for node in nodes),
                "sent_kib_per_visit": _each(1024 * self._rise("sent_mib", nodes), visits),
                "handshakes_per_visit": _each(self._rise("handshakes", nodes), visits),
            }
        return table

    def hosts(self, served: int) -> Table:
        """Of those with few enough services to be asked."""
        peers = self._series("peers").values()
        return {
            "joined": self._rise("joined"),
            "joined_per_served": _each(self._rise("joined"), served),
            "resumed": self._rise("resumed"),
            "guard_changes": sum(len(set(each)) - 1 for each in self._series("guards").values()),
            "new_peers": sum(len(set().union(*each) - set(each[0])) for each in peers),
        }

    def _late_growth(self) -> dict[str, float]:
        """By role, the most by which a process's peak in the last third passed that before."""
        growth: dict[str, float] = defaultdict(float)
        for node, sizes in self._series("resident_mib").items():
            if late := len(sizes) * 2 // 3:
                rise = round(max(sizes[late:]) - max(sizes[:late]), 2)
                growth[role_of(node)] = max(growth[role_of(node)], rise)
        return growth

    def _series(self, key: str) -> dict[str, list[Any]]:
        series = defaultdict(list)
        for usage in self._usage:
            for node, levels in usage["nodes"].items():
                if key in levels:
                    series[node].append(levels[key])
        return series

    def _rise(self, key: str, nodes: set[str] | None = None) -> int:
        """Of a count that begins again at each restart."""
        series = (each for node, each in self._series(key).items() if not nodes or node in nodes)
        pairs = (pair for each in series for pair in zip(each, each[1:]))
        return sum(now - before if now >= before else now for before, now in pairs)


def _each(total: float, count: int) -> float | None:
    return round(total / count, 2) if count else None


def _total(events: Iterable[Event], key: str) -> Any:
    return sum(event.get(key, 0) for event in events)


def _cpu_by_role(usage: Sequence[Event]) -> dict[str, float]:
    cpu: dict[str, float] = defaultdict(float)
    for node, levels in (pair for each in usage for pair in each["nodes"].items()):
        cpu[role_of(node)] += levels["cpu_s"]
    return cpu


def _resident(usage: Sequence[Event]) -> dict[str, dict[str, float]]:
    """By role, the most that each process held."""
    most: dict[str, dict[str, float]] = defaultdict(dict)
    for node, levels in (pair for each in usage for pair in each["nodes"].items()):
        sizes = most[role_of(node)]
        sizes[node] = max(sizes.get(node, 0), levels["resident_mib"])
    return most
