"""How many visits one address serves, on real processes, with the host on cores of its own.

    python3 -m bench.crowd 60000 90000              # visits a minute to offer, in turn
    python3 -m bench.crowd 240000 --cores 4 [--loops]
    python3 -m bench.crowd 360000 --hosts 4

It prints one line of JSON for each rate, and stops after the first that fails. $LANTERNHOUSE names
the program, and its folder has the visitors' tools/crowd. The backend is always this checkout's.
"""

import argparse
import json
import math
import os
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from tests.e2e.harness import BINARY, Host, Lab, eventually
from tests.e2e.harness.program import ROOT
from tests.e2e.harness.replicas import service_of

from .common import parser_for, scratch_lab

CROWD = BINARY.parent / "tools/crowd"
# Seconds for new clients to be ready, and then for their load to rise to its rate.
START, LEAD_IN = 2, 5


def cpu_seconds(pid: int, threads: str = "*") -> float:
    files = Path(f"/proc/{pid}/task").glob(f"{threads}/schedstat")
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def orders(rate: float, seconds: int) -> str:
    """As tools/crowd/orders.cpp reads them."""
    to = [{"service": 0, "services": 1, "host": 0, "hosts": 1}]
    visits = {"name": "crowd", "kind": "visits", "rate": rate, "count": 0, "to": to, "zipf": 0}
    visits |= {"at_s": 0, "until_s": seconds, "lead_in_s": LEAD_IN, "pause_s": 0, "cold": 0}
    visits |= {"sizes": [1024], "weights": [1]}
    clients = {"clients": 1, "wrong_clocks": 0, "revisit": True, "usual": 1, "rare": 1}
    return json.dumps({**clients, "hosts_apart_s": [], "traffic": [visits]})


def outcomes(records: Sequence[Any]) -> dict[str, Any]:
    """Of the visits that began after the lead-in. A failure counts as an infinite wait."""
    counts: Counter[str] = Counter()
    for began, _, row in (row for record in records for row in record.get("counts", [])):
        counts.update(row if began >= 0 else {})
    offered, served, p99 = counts.pop("started"), 0, math.inf
    for wait in sorted(int(key[5:]) for key in counts if key.startswith("last:")):
        served += counts[f"last:{wait}"]
        if served >= 0.99 * offered:
            p99 = min(p99, wait / 1e6)
    failed = {key: count for key, count in counts.items() if ":" not in key}
    return {"served": round(served / offered, 4), "p99_s": p99, **failed}


class Bench:
    def __init__(self, lab: Lab, options: argparse.Namespace) -> None:
        self.lab, self.options = lab, options
        cores = sorted(os.sched_getaffinity(0))
        own = [[cores.pop() for _ in range(options.cores)] for _ in range(options.hosts)]
        os.sched_setaffinity(0, cores)
        self.network = lab.network(relays=options.relays, authorities=1)
        self.relays = [relay.pid for relay in self.network.relays() if relay.pid]
        self.hosts = [self.start_host(each) for each in own]
        if (count := options.hosts * (options.cores if options.loops else 1)) > 1:
            eventually(lambda: all(len(service_of(it)["instances"]) == count for it in self.hosts))

    def spawn(self, *command: object, **more: Any) -> subprocess.Popen[bytes]:
        process = self.lab.enter_context(subprocess.Popen([str(it) for it in command], **more))
        self.lab.callback(process.kill)
        return process

    def start_host(self, cores: Sequence[int]) -> Host:
        folder = self.lab.folder("host")
        key, site = folder / "state/keys/default.key", folder / "site"
        for made in (key.parent.parent, key.parent):
            made.mkdir(0o700)
        subprocess.check_output([CROWD, "address", "0", "--key", key])
        self.spawn(ROOT / "build/tools/crowd", "site", site)
        eventually(site.exists)
        flags = ["--network", self.network.file, f"--port=80=unix:{site}", "--framed"]
        flags.append(f"--{'loops' if self.options.loops else 'threads'}={len(cores)}")
        flags += ["--shared"] * (self.options.loops or self.options.hosts > 1)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        host = self.lab.own(Host(folder, ["serve", *flags], prefix=pinned))
        assert host.address
        return host

    def usage(self, clients: Sequence[int]) -> dict[str, list[float]]:
        return {
            "hosts": [cpu_seconds(host.pid) for host in self.hosts],
            "first_threads": [cpu_seconds(host.pid, str(host.pid)) for host in self.hosts],
            "relays": [cpu_seconds(pid) for pid in self.relays],
            "clients": [cpu_seconds(pid) for pid in clients],
        }

    def joined(self) -> int:
        return sum(int(service_of(host)["joined"]) for host in self.hosts)

    def offer(self, per_minute: int) -> dict[str, Any]:
        folder, seconds = self.lab.folder("crowd"), self.options.seconds
        (folder / "orders").write_text(orders(per_minute / 60 / self.options.clients, seconds))
        begin = math.ceil(time.time()) + START + LEAD_IN
        command = CROWD, "visit", folder / "orders", "--network", self.network.file, "--slice=1"
        logs, crowds = [folder / str(n) for n in range(self.options.clients)], []
        for log in logs:
            with log.open("w") as out:
                crowds.append(self.spawn(*command, "--begin", begin, stdout=out))
        pids = [crowd.pid for crowd in crowds]

        time.sleep(begin - time.time())
        before, joined = self.usage(pids), self.joined()
        time.sleep(seconds)
        after, joined = self.usage(pids), max(1, self.joined() - joined)
        eventually(lambda: all("{}" in log.read_text().split() for log in logs))
        for crowd in crowds:
            crowd.terminate()
            crowd.wait()

        used = {part: [b - a for a, b in zip(before[part], after[part])] for part in before}
        return {
            "offered": per_minute,
            **outcomes([json.loads(line) for log in logs for line in log.read_text().splitlines()]),
            "joined": round(joined * 60 / seconds),
            "us_a_visit": {part: round(sum(each) / joined * 1e6) for part, each in used.items()},
            "busiest": {part: round(max(each) / seconds, 2) for part, each in used.items()},
        }


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("rates", nargs="+", type=int, metavar="RATE")
    parser.add_argument("--hosts", type=int, default=1, help="that share the address")
    parser.add_argument("--cores", type=int, default=1, help="of each host, for it alone")
    parser.add_argument("--loops", action="store_true", help="a loop for each of those cores")
    parser.add_argument("--relays", type=int, default=24)
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--seconds", type=int, default=15, help="at each rate")
    options = parser.parse_args()
    if options.hosts * options.cores >= len(os.sched_getaffinity(0)):
        parser.error("the hosts would leave no core for the network")
    # The authorities' test downloads would count as the cost of visits.
    os.environ["LANTERNHOUSE_MEASURE"] = "0"
    with scratch_lab() as lab:
        bench = Bench(lab, options)
        for rate in options.rates:
            figures = bench.offer(rate)
            print(json.dumps(figures), flush=True)
            if figures["p99_s"] > 10:
                break


if __name__ == "__main__":
    main()
