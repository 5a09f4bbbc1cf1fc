"""Several hosts for one address, on real processes, through restarts, faults and overload.

    python3 -m bench.hosts                  # every case
    python3 -m bench.hosts stop replace --restarts 5

It prints one line of JSON for each case. $LANTERNHOUSE names the program; the default is
build/lanternhouse.
"""

import argparse
import json
import math
import os
import resource
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from tests.e2e.harness import Client, Host, Lab, eventually
from tests.e2e.harness.replicas import Crowd, Replicas, Visit, service_of, serving, visit
from tests.e2e.harness.valves import Valve

from .common import network_with_delay, parser_for

BUSY = "SocksError('SOCKS reply F8')"
Figures = dict[str, object]


def summary(visits: Sequence[Visit]) -> Figures:
    """A failure counts as infinite in the percentiles."""
    times = sorted(it.seconds if it.by else math.inf for it in visits) or [math.nan]
    ranks = {"p50": len(times) // 2, "p99": math.ceil(0.99 * len(times)) - 1, "max": -1}
    failures = Counter(it.error for it in visits if not it.by)
    figures = {name: f"{times[rank]:.2f}" for name, rank in ranks.items()}
    return {"visits": len(visits), "failed": dict(failures), **figures}


def by_kind(crowd: Crowd) -> Figures:
    return {"new": summary(crowd.first), "returning": summary(crowd.returning)}


class Bench:
    def __init__(self, lab: Lab, options: argparse.Namespace, round_trip: float) -> None:
        self.lab, self.options = lab, options
        self.network = network_with_delay(lab, round_trip)
        self.client = lab.client(self.network, "--extended-errors")
        self.site = Replicas(lab, self.network)

    def pair(self, *flags: str) -> tuple[Host, Host]:
        first = self.site.start("a", *flags)
        assert first.address
        standby = self.site.start("b", "--standby", *flags)
        eventually(lambda: bool(standby.status().get("healthy")))
        return first, standby

    def sharing(self, flags: Sequence[Sequence[str]]) -> list[Host]:
        hosts = [self.site.start(f"h{n}", "--shared", *own) for n, own in enumerate(flags)]
        for host in hosts:
            eventually(lambda: serving(host) == len(hosts))
        time.sleep(2)
        return hosts

    @contextmanager
    def crowd(self) -> Iterator[Crowd]:
        with self.site.visited(self.client, new=8, returning=4, gap=0.5) as crowd:
            time.sleep(2)
            yield crowd


def stop(bench: Bench) -> Figures:
    """SIGTERM for a host that has a standby, and then its start."""
    first, _ = bench.pair("--drain=60s")
    stopped = []
    with bench.crowd() as crowd:
        for _ in range(bench.options.restarts):
            stopped.append(crowd.mark())
            first.stop()
            crowd.wait_for("b")
            first.start()
            crowd.wait_for("a")
    slowest = sorted(crowd.visits, key=lambda it: it.seconds)[-3:]
    after = [min((it.began - at for at in stopped), key=abs) for it in slowest]
    return {**by_kind(crowd), "slowest_began_after_stop": [round(it, 2) for it in after]}


def replace(bench: Bench) -> Figures:
    host, longest = bench.site.start("0", "--drain=60s"), 0.0
    assert host.address
    with bench.crowd() as crowd:
        for number in range(1, bench.options.restarts + 1):
            began = crowd.mark()
            old, host = host, bench.site.replace(host, str(number), "--drain=60s")
            assert old.wait() == 0
            longest = max(longest, crowd.mark() - began)
            crowd.wait_for(str(number))
    return {**by_kind(crowd), "longest_overlap": round(longest, 2)}


def backend_fault(bench: Bench, hangs: bool) -> Figures:
    """For each fault: when the last visit began that the standby did not serve, when the standby's
    first answer came, and when the first host said that it was unhealthy."""
    first, standby = bench.pair(*["--health=80=/health"] * hangs)
    origin, rounds, mended = bench.site.origins["a"], [], []
    with bench.site.visited(bench.client, new=8, returning=4, gap=0.5) as crowd:
        for _ in range(bench.options.faults):
            crowd.wait_for("a", 12)
            began = crowd.mark()
            origin.hang() if hangs else origin.backend.stop()
            eventually(lambda: not first.status()["healthy"])
            unhealthy = crowd.mark() - began
            # The crowd's own visitors are stuck at a hung backend.
            with bench.site.visited(bench.client, new=8, returning=0, gap=0.5) as fresh:
                eventually(lambda: any(it.by == "b" for it in fresh.visits))
                time.sleep(3)
            back = crowd.mark()
            origin.wake() if hangs else origin.backend.start()
            eventually(lambda: bool(service_of(standby)["standing_by"]))
            during = [it for it in crowd.visits + fresh.visits if began <= it.began < back - 1]
            lost = max((it.began for it in during if it.by != "b"), default=began)
            served = min(it.began + it.seconds for it in during if it.by == "b")
            rounds.append((unhealthy, lost - began, served - began))
            mended.append((back, crowd.mark()))
    names = ["unhealthy", "last_not_served", "first_served"]
    worst = {name: round(max(times), 2) for name, times in zip(names, zip(*rounds))}
    returns = [it for it in crowd.visits if any(a <= it.began <= b for a, b in mended)]
    return {**worst, "while_it_returned": summary(returns)}


def share(bench: Bench) -> Figures:
    bench.sharing([[], []])
    with bench.site.visited(bench.client, new=16, returning=0, gap=0.5) as crowd:
        eventually(lambda: len(crowd.first) >= 400)
    return {**summary(crowd.visits), "by": Counter(it.by for it in crowd.visits)}


def lose_one(bench: Bench, fault: str) -> Figures:
    """First visits that begin in the 20 s after one of three hosts is lost."""
    valve = Valve(bench.lab)
    victim = bench.sharing([valve.flags if fault == "cut" else [], [], []])[0]
    with ThreadPoolExecutor(400) as pool:
        visits = pool.submit(offer, [bench.client], bench.site.address, 15, 25)
        time.sleep(5)
        {"kill": victim.kill, "freeze": victim.pause, "cut": valve.hold}[fault]()
        lost = time.monotonic()
        time.sleep(30)
        victim.kill()
    valve.release()
    return {
        **summary([it for it in visits.result() if it.began >= lost]),
        "under_way": summary([it for it in visits.result() if 0 < lost - it.began < it.seconds]),
    }


def offer(clients: Sequence[Client], address: str, rate: float, seconds: float) -> list[Visit]:
    """First visits at a fixed rate, however long each takes."""
    began, visits = time.monotonic(), []
    with ThreadPoolExecutor(8000) as pool:
        for number in range(round(rate * seconds)):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            visits.append(pool.submit(visit, clients[number % len(clients)], address))
    return [it.result() for it in visits]


@contextmanager
def held_to(hosts: Sequence[Host], share: float) -> Iterator[None]:
    """Stops each host whenever it has used more than that share of a core, as a cgroup would."""

    def used(host: Host) -> float:
        return int(Path(f"/proc/{host.pid}/schedstat").read_text().split()[0]) / 1e9

    def hold() -> None:
        allowed, last = [used(host) for host in hosts], time.monotonic()
        while True:
            time.sleep(0.005)
            elapsed, last = time.monotonic() - last, time.monotonic()
            for number, host in enumerate(hosts):
                now = used(host)
                allowed[number] = min(allowed[number] + share * elapsed, now + share * 0.1)
                os.kill(host.pid, signal.SIGSTOP if now > allowed[number] else signal.SIGCONT)

    # A process of its own, which the visitors' threads cannot hold up.
    holder = os.fork()
    if holder == 0:
        try:
            hold()
        finally:
            os._exit(0)
    try:
        yield
    finally:
        os.kill(holder, signal.SIGKILL)
        os.waitpid(holder, 0)
        for host in hosts:
            host.resume()


def capacity(bench: Bench) -> Figures:
    clients = [bench.lab.client(bench.network, "--extended-errors") for _ in range(8)]

    def measure(hosts: Sequence[Host], rate: float) -> tuple[float, Figures]:
        """Visits served a second, of those that began after the first 5 s of 20."""
        with held_to(hosts, bench.options.share):
            visits = offer(clients, bench.site.address, rate, 20)
        steady = [it for it in visits if it.began >= visits[0].began + 5]
        seconds = steady[-1].began - steady[0].began
        served = sum(bool(it.by) for it in steady) / seconds
        errors = Counter("busy" if it.error == BUSY else it.error for it in steady if not it.by)
        time.sleep(5)
        offered = round(len(steady) / seconds)
        return served, {"offered": offered, "served": round(served, 1), **errors}

    # One host's capacity is the most that it serves, as the load rises until it falls behind.
    hosts, rate, one, steps = bench.sharing([["--threads=1"]]), 400 * bench.options.share, 0.0, []
    while True:
        served, figures = measure(hosts, rate)
        one = max(one, served)
        steps.append(figures)
        if served < 0.8 * rate:
            break
        rate *= 1.5
    hosts[0].stop()
    bench.site = Replicas(bench.lab, bench.network)
    hosts = bench.sharing([["--threads=1"]] * 8)
    eight, at_capacity = measure(hosts, 8 * one)
    overloaded, at_double = measure(hosts, 16 * one)
    ratios = {"of_eight_times_one": eight / (8 * one), "double_of_capacity": overloaded / eight}
    rounded = {name: round(ratio, 2) for name, ratio in ratios.items()}
    return {**rounded, "one": steps, "eight": at_capacity, "double": at_double}


CASES: dict[str, Callable[[Bench], Figures]] = {
    "stop": stop,
    "replace": replace,
    "dies": lambda bench: backend_fault(bench, hangs=False),
    "hangs": lambda bench: backend_fault(bench, hangs=True),
    "share": share,
    "kill": lambda bench: lose_one(bench, "kill"),
    "freeze": lambda bench: lose_one(bench, "freeze"),
    "cut": lambda bench: lose_one(bench, "cut"),
    "capacity": capacity,
}


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--restarts", type=int, default=20, help="for stop and replace")
    parser.add_argument("--faults", type=int, default=3, help="for dies and hangs")
    parser.add_argument("--round-trip-ms", type=float, default=50, help="of a link; 0 in capacity")
    parser.add_argument("--share", type=float, default=0.02, help="of a core, for capacity")
    parser.add_argument("--folder", type=Path, help="keeps the logs")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"there is no case {unknown.pop()!r}")
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    for case in options.cases or CASES:
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(tempfile.mkdtemp(prefix=case, dir=options.folder or scratch))
            round_trip = 0 if case == "capacity" else options.round_trip_ms / 1000
            with Lab(folder) as lab:
                figures = CASES[case](Bench(lab, options, round_trip))
                print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    main()
