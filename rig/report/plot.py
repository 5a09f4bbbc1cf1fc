"""Wait, success, publishing and packets over time."""

import math
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore[import]

LONGEST_SHOWN = 10
HIDDEN = "cut_off", "popular", "usual", "visits"


def draw(report: dict[str, Any], file: Path) -> None:
    slices = report["slices"]
    minutes = [each["at_s"] / 60 for each in slices]
    length = slices[1]["at_s"] if len(slices) > 1 else 1

    def series(group: str, key: str) -> list[float]:
        values = (each["groups"].get(group, {}).get(key, math.nan) for each in slices)
        return [LONGEST_SHOWN if value is None else min(value, LONGEST_SHOWN) for value in values]

    figure = Figure(figsize=(10, 10), layout="constrained")
    figure.suptitle(f"{report['scenario']}: {report['software']}, {report['congestion']}")
    wait, failed, published, packets = charts = figure.subplots(4, sharex=True)
    for group in sorted({name for each in slices for name in each["groups"]}.difference(HIDDEN)):
        style = {"color": "black", "linewidth": 2} if group == "all" else {"linewidth": 0.8}
        wait.plot(minutes, series(group, "p99_s"), label=group, **style)
        failed.plot(minutes, [100 * (1 - share) for share in series(group, "success")], **style)
    wait.plot(minutes, series("all", "p50_s"), "k:", label="all, median")
    wait.set(ylabel=f"p99 wait, s (up to {LONGEST_SHOWN})", ylim=(0, None))
    wait.legend(ncols=2, loc="upper left")
    failed.set_yscale("symlog", linthresh=0.01)
    failed.set(ylabel="failed, %", ylim=(0, 100))
    published.plot(minutes, [each["published"] / length for each in slices], color="black")
    published.set(ylabel="descriptors published a second")
    for key in "packets", "repeats":
        packets.plot(minutes, [each[key] / length for each in slices], label=key)
    packets.set(ylabel="a second", xlabel="minutes (dashed: a rollover; shaded: a cut)")
    packets.legend(loc="upper left")

    for chart in charts:
        chart.grid(alpha=0.3)
        for rollover in report["steadiness"]["rollovers_s"]:
            chart.axvline(rollover / 60, color="grey", linestyle="--")
        for start, end in report["cuts_s"]:
            chart.axvspan(start / 60, end / 60 if end else minutes[-1], color="red", alpha=0.08)
    figure.savefig(file, dpi=90)
