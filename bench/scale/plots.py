"""Wait, success, publishing and CPU over time."""

import math
from collections.abc import Iterable
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from merged import Run
from plan import SLICE

SHOWN = "all", "rare", "wrong_clock", "flooded", "dead", "chat"
LONGEST_SHOWN = 10


def draw(run: Run, file: Path) -> None:
    def minutes(times: Iterable[float]) -> list[float]:
        return [(when - run.plan.begin) / 60 for when in times]

    figure = Figure(figsize=(10, 10), layout="constrained")
    wait, failed, published, cpu = charts = figure.subplots(4, sharex=True)
    for group in [group for group in SHOWN if group in run.groups]:
        each = [run.outcomes(group, [when]) for when in run.slices]
        style = {"label": group, "linewidth": 0.8} | (
            {"color": "black", "linewidth": 2} if group == "all" else {}
        )
        wait.plot(minutes(run.slices), [min(o.wait(0.99), LONGEST_SHOWN) for o in each], **style)
        failed.plot(minutes(run.slices), [100 * (1 - o.success) for o in each], **style)
    medians = [min(run.outcomes("all", [when]).wait(0.5), LONGEST_SHOWN) for when in run.slices]
    wait.plot(minutes(run.slices), medians, "k:", label="all, median")
    wait.set(ylabel=f"p99 wait, s (up to {LONGEST_SHOWN})", ylim=(0, None))
    wait.legend(ncols=2, loc="upper left")
    failed.set_yscale("symlog", linthresh=0.01)
    failed.set(ylabel="failed, %", ylim=(0, 100))

    counts = run.total("host", "published")
    published.plot(minutes(counts), [count / SLICE for count in counts.values()], color="black")
    published.set(ylabel="descriptors published a second")
    busy = run.busy()
    for label, quantile in ("busiest machine", 1), ("90th percentile", 0.9), ("median", 0.5):
        parts = [100 * each[math.ceil(quantile * len(each)) - 1] for each in busy.values()]
        cpu.plot(minutes(busy), parts, label=label)
    cpu.set(ylabel="CPU in use, %", ylim=(0, 102))
    cpu.set_xlabel("minutes of full traffic (dashed: a rollover; shaded: the cut)")
    cpu.legend(loc="lower center", ncols=3)

    for chart in charts:
        chart.grid(alpha=0.3)
        for rollover in minutes(run.plan.rollovers):
            chart.axvline(rollover, color="grey", linestyle="--")
        if run.cut:
            chart.axvspan(*minutes(run.cut), color="red", alpha=0.08)
    figure.savefig(file, dpi=90)
