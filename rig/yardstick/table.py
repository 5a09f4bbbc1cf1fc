"""Measure every line of the table in docs/performance.md once.

It measures build/lanternhouse under the current folder; with --tor also Tor, and with --baseline
also the build in another checkout. That takes four minutes for one network, and nine for all.

Each network has three jobs: `cost`, `bulk`, and the scenarios that mostly wait, side by side. A job
gets a third of the cores to itself, so no two networks ever share a core.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import Any, NamedTuple

from harness.tor import Tor

from .. import ROOT

MEASURE = str(ROOT / "scripts/rig"), "yardstick"
# A Tor network's warm-up takes over two cores. All seven at once would overload their share.
STAGGER_SECONDS = {"tor": 15, "lanternhouse": 0}
SHARES = 3


def times(part: Any, milestone: str = "first_byte_s") -> str:
    failed = round(part["failure_share"] * part["visits"])
    p50, p99 = (float(part[milestone][key]) for key in ("p50", "p99"))
    return f"{p50:.3f}/{p99:.2f}" + (f" ({failed} failed)" if failed else "")


def waits(run: Any) -> str:
    return " ".join(f"{name} {times(run[name])}" for name in ("cold", "return", "reuse"))


def outage(run: Any) -> str:
    after = " ".join(f"{name} {times(run[name]['after'])}" for name in ("return", "reuse"))
    return f"{after} downloads {run['downloads_under_way']}"


def cost(run: Any) -> str:
    cold = run["cold"]
    return f"{cold['cpu_s_per_1000']:.2f} ms, {cold['outcomes']}"


def bulk(run: Any) -> str:
    speed, cpu = run["stream_mb_per_s"]["p50"], run["cpu_s_per_gb"]["relay"]
    return f"{speed:.1f} MB/s, relays {cpu:.2f} s/GB, {run['outcomes']}"


def bulk_wan(run: Any) -> str:
    speed = run["50_mib"]["stream_mb_per_s"]["p50"]
    return f"1 MiB {times(run['1_mib'], 'last_byte_s')}, 50 MiB {speed:.2f} MB/s"


# In the order of starting, which for Tor must be the longest first.
WAITING: dict[str, Callable[[Any], str]] = {
    "hosting --services 2": lambda run: str(run["start_to_first_visit_s"]),
    "freeze": outage,
    "crash": outage,
    "bulk-wan": bulk_wan,
    "cold --optimistic": waits,
    "cold --links uneven": waits,
    "cold": waits,
}
SUMMARIES = {**WAITING, "cost": cost, "bulk": bulk}


class Contender(NamedTuple):
    name: str
    adapter: str
    folder: Path


def measure(network: Contender, scenario: str, cores: list[int], turn: int, seed: int) -> str:
    time.sleep(turn * STAGGER_SECONDS[network.adapter])
    pin = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    command = [*pin, *MEASURE, network.adapter, *scenario.split(), f"--seed={seed}"]
    done = subprocess.run(command, capture_output=True, text=True, cwd=network.folder)
    if done.returncode == 0:
        summary = SUMMARIES[scenario](json.loads(done.stdout)["runs"][0])
    else:
        summary = f"FAILED: {done.stderr[-80:].strip()}"
    return f"{network.name} {scenario}: {summary}"


def measure_all(networks: list[Contender], cores: list[int], seed: int) -> list[str]:
    size = len(cores) // SHARES
    free: SimpleQueue[list[int]] = SimpleQueue()
    for share in range(SHARES):
        free.put(cores[share * size : (share + 1) * size])

    def run(job: tuple[Contender, list[str]]) -> list[str]:
        network, scenarios = job
        mine = free.get()
        with ThreadPoolExecutor(len(scenarios)) as side_by_side:
            lines = [
                side_by_side.submit(measure, network, scenario, mine, turn, seed)
                for turn, scenario in enumerate(scenarios)
            ]
        free.put(mine)
        return [line.result() for line in lines]

    jobs = [
        (network, scenarios)
        for scenarios in (list(WAITING), ["cost"], ["bulk"])
        for network in networks
    ]
    jobs.sort(key=lambda job: job[0].adapter != "tor")  # The longest first.
    with ThreadPoolExecutor(SHARES) as pool:
        return sorted(line for lines in pool.map(run, jobs) for line in lines)


def main() -> int:
    parser = argparse.ArgumentParser("scripts/rig table", description=__doc__)
    parser.add_argument("--tor", action="store_true")
    parser.add_argument("--baseline", type=Path, metavar="FOLDER", help="a built checkout")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 8 * SHARES:
        parser.error(f"this needs {8 * SHARES} cores; with fewer, run each scenario by itself")
    networks = [Contender("now", "lanternhouse", Path.cwd())]
    if arguments.baseline:
        networks.append(Contender("baseline", "lanternhouse", arguments.baseline))
    for network in networks:
        if not (network.folder / "build" / "lanternhouse").exists():
            parser.error(f"run scripts/build in {network.folder} first")
    if arguments.tor:  # Once, and not by every run at the same moment.
        Tor.prepare()
        networks.append(Contender("tor", "tor", Path.cwd()))

    lines = measure_all(networks, cores, arguments.seed)
    print("p50/p99 in seconds", *lines, sep="\n")
    return int(any("FAILED" in line for line in lines))
