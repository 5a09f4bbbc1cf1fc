"""Judges a run by the target, and writes summary.json, slices.csv and run.png."""

import csv
import json
import statistics
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from machine import HISTORY
from merged import P99, SUCCESS, Run
from plan import SLICE
from plots import draw
from records import unpack

SLICE_P99, GROUP_SUCCESS, RECOVERY, PUBLISHING_PEAK = 3, 0.99, 60, 3
CLOCK_SKEW = 0.1


def publishing_peaks(run: Run) -> list[float]:
    """The busiest slice around each rollover, over the mean of its publishing window."""
    counts = run.total("host", "published")
    period, peaks = run.plan.period, []
    for rollover in [*run.plan.rollovers, run.plan.end // period * period + period]:
        window = [
            t for t in run.calm if rollover - period / 2 <= t <= rollover - period / 4 - SLICE
        ]
        around = [t for t in run.calm if abs(t - rollover) <= period / 2]
        if mean := statistics.mean([counts.get(when, 0) for when in window] or [0]):
            peaks.append(round(max(counts.get(when, 0) for when in around) / mean, 2))
    return peaks


def spread(values: Sequence[float]) -> dict[str, float]:
    return (
        {"median": round(statistics.median(values), 2), "most": round(max(values), 2)}
        if values
        else {}
    )


def costs(run: Run) -> dict[str, Any]:
    """CPU is taken before the cut, and memory at its highest."""
    cpu: Counter[str] = Counter()
    for usage in run.notes("usage", run.calm):
        cpu.update(usage["cpu"] | {"whole machines": usage["busy"]})
    visits = max(1, run.outcomes("all", run.calm).started)
    resident: dict[str, list[float]] = {}
    for machine in run.machines:
        usages = [line["usage"] for line in machine["machine"] if "usage" in line]
        each = [usage["resident"] | {"whole machine": usage["used_mib"]} for usage in usages]
        for role in {role for sizes in each for role in sizes}:
            resident.setdefault(role, []).append(max(sizes.get(role, 0) for sizes in each))
    busy = [parts for when, parts in run.busy().items() if when in run.calm]
    relays = [relay for relay in run.notes("relay") if relay["links"]]
    return {
        "cpu_ms_a_visit": {role: round(1000 * s / visits, 2) for role, s in cpu.most_common()},
        "cpu_in_use": spread([part for parts in busy for part in parts]),
        "resident_mib": {role: spread(sizes) for role, sizes in sorted(resident.items())},
        "links_a_relay": spread([relay["links"] for relay in relays]),
        "circuits_a_relay": spread([relay["circuits"] for relay in relays]),
        "idle_client_bytes_a_second": spread(run.notes("idle_bytes_a_second", list(run.busy()))),
        "longest_crowd_lag_ms": max(
            (line["lag_ms"] for line in run.lines("crowd") if line["slice"] in run.slices),
            default=0,
        ),
    }


def check_history(run: Run, file: Path) -> dict[str, Any]:
    events = run.lines("history")
    if run.cut:
        theirs = [e for machine in run.machines if run.is_cut(machine) for e in machine["history"]]
        nodes = sorted({event["relay"] for event in theirs if "relay" in event})
        events.append({"kind": "cut", "start": run.cut[0], "end": run.cut[1], "nodes": nodes})
    file.write_text("".join(json.dumps(event) + "\n" for event in events))
    words = [sys.executable, str(HISTORY), "check", str(file), f"--skew={CLOCK_SKEW}"]
    result = subprocess.run(words, stdout=subprocess.PIPE, check=False)
    return {"passed": result.returncode == 0, **json.loads(result.stdout or "{}")}


def describe(run: Run) -> dict[str, Any]:
    plan = run.plan
    complaints: Counter[str] = Counter()
    for machine in run.machines:
        complaints.update(dict(machine["complaints"]))
    usages = [line["usage"] for line in run.lines("machine") if "usage" in line]
    outcomes = "sent", "served", "busy", "gone", "refused", "lost", "silent"
    flood = {key: sum(line[key] for line in run.lines("flood")) for key in outcomes}
    return {
        "plan": vars(plan) | {"machines": len(plan.machines)},
        "machines_heard": len(run.machines),
        "cores_a_machine": spread([machine["machine"][0]["cores"] for machine in run.machines]),
        "clients_ready_at_begin": run.total("crowd", "ready").get(plan.begin),
        "services_reachable_at_begin": run.total("host", "reachable").get(plan.begin),
        "rollovers_s": [when - plan.begin for when in plan.rollovers],
        "cut_s": run.cut and [round(when - plan.begin) for when in run.cut],
        "relays_replaced": Counter(run.notes("replaced")),
        "flood": flood,
        "failed_processes": [usage["crashed"] for usage in usages if usage["crashed"]],
        "complaints": dict(complaints.most_common(10)),
    }


def judge(run: Run, summary: dict[str, Any]) -> dict[str, bool]:
    whole = {group: run.outcomes(group, run.slices) for group in run.groups}
    visits = run.outcomes("all", run.slices)
    offered = visits.started + run.outcomes("cut_off", run.slices).started
    due = run.plan.visits * run.plan.duration
    flood = summary["flood"]
    return {
        "every machine was heard": len(run.machines) == len(run.plan.machines),
        "the traffic was offered": offered >= due - 4 * due**0.5,
        "no process failed": not summary["failed_processes"],
        "no wrong byte": not any(
            {"wrong_bytes", "cut_short"} & o.faults.keys() for o in whole.values()
        ),
        f"p99 under {P99} s": visits.wait(0.99) < P99,
        f"{SUCCESS:.1%} success": visits.success >= SUCCESS,
        f"no slice's p99 over {SLICE_P99} s before the cut": summary["worst_calm_p99"] <= SLICE_P99,
        f"recovery within {RECOVERY} s": summary["recovery_s"].get("cut", 0) <= RECOVERY,
        **{
            f"{group} at {GROUP_SUCCESS:.0%}": whole[group].success >= GROUP_SUCCESS
            for group in ("rare", "wrong_clock", "flooded")
            if group in whole
        },
        "the flood was answered": flood["served"] + flood["busy"] == flood["sent"]
        and bool(flood["sent"]) == bool(run.plan.flood),
        "no rush to publish": max(summary["publishing_peaks"], default=0) <= PUBLISHING_PEAK,
        "no broken promise": summary["history"]["passed"],
    }


def write_report(files: Sequence[Path], folder: Path, cut: Sequence[float] | None) -> bool:
    run = Run([unpack(file) for file in files], cut)
    folder.mkdir(parents=True, exist_ok=True)
    rows = [
        {"second": when - run.plan.begin, "group": group, **run.outcomes(group, [when]).row()}
        for group in run.groups
        for when in run.slices
    ]
    with (folder / "slices.csv").open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]) if rows else [], lineterminator="\n")
        writer.writeheader()
        writer.writerows(row for row in rows if row["started"])
    draw(run, folder / "run.png")

    whole = {group: run.outcomes(group, run.slices) for group in run.groups}
    summary = describe(run) | {
        "groups": {group: o.row() | {"faults": o.faults} for group, o in whole.items()},
        "before_the_cut": {
            group: run.outcomes(group, run.calm).row()
            for group in run.groups
            if cut and "cut" not in group
        },
        "worst_calm_p99": max(run.outcomes("all", [when]).wait(0.99) for when in run.calm),
        "recovery_s": {
            "cut": run.recovery("all", cut[0], cut[1]),
            "return": run.recovery("all", cut[1], run.plan.end),
            "of_those_cut_off": run.recovery("cut_off", cut[1], run.plan.end),
        }
        if cut
        else {},
        "publishing_peaks": publishing_peaks(run),
        "costs": costs(run),
        "history": check_history(run, folder / "history.jsonl"),
    }
    summary["met"] = met = judge(run, summary)
    text = json.dumps(summary, indent=1)
    (folder / "summary.json").write_text(text + "\n")
    print(text)
    return all(met.values())
