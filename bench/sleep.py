"""What an idle client and host cost, and how soon they work again after sleeping.

    python3 -m bench.sleep --minutes 60

It prints one line of JSON. docs/performance.md has the method.
"""

import argparse
import json
import re
import tempfile
import time
from pathlib import Path

from tests.e2e.harness import Client, Daemon, Lab, SocksError, echo, read_exactly

from .hosts import network_with_delay


def wake_ups(daemon: Daemon) -> int:
    texts = [(task / "status").read_text() for task in Path(f"/proc/{daemon.pid}/task").iterdir()]
    return sum(map(int, re.findall(r"^voluntary_ctxt_switches:(.*)", "".join(texts), re.M)))


def wake_ups_a_second(daemons: list[Daemon], seconds: float) -> list[float]:
    before = [wake_ups(daemon) for daemon in daemons]
    time.sleep(seconds)
    return [round((wake_ups(it) - count) / seconds, 3) for it, count in zip(daemons, before)]


def from_wake_to_first_byte(sleeper: Daemon, client: Client, address: str) -> float:
    """A visit that fails is made again."""
    began = time.monotonic()
    sleeper.ask("wake")
    while True:
        try:
            with client.connect(address, 7) as stream:
                stream.sendall(b"?")
                read_exactly(stream, 1)
                return round(time.monotonic() - began, 2)
        except SocksError:
            pass


def measure(lab: Lab, options: argparse.Namespace) -> dict[str, list[float]]:
    network, backend = network_with_delay(lab, options.round_trip_ms / 1000), lab.backend(echo)
    site, *hosts = [lab.host(network, {7: backend}) for _ in range(options.sleepers + 1)]
    visitor, *clients = [lab.client(network) for _ in range(options.sleepers + 1)]
    addresses = [host.address for host in hosts]
    time.sleep(options.settle)
    figures = {"idle_wake_ups": wake_ups_a_second([clients[0], hosts[0]], 120)}
    for sleeper in (*hosts, *clients):
        sleeper.ask("sleep")
    time.sleep(1)
    figures["asleep_wake_ups"] = wake_ups_a_second([clients[0], hosts[0]], 60 * options.minutes)
    figures["client_s"] = [from_wake_to_first_byte(it, it, site.address) for it in clients]
    figures["host_s"] = [from_wake_to_first_byte(h, visitor, a) for h, a in zip(hosts, addresses)]
    return figures


def main() -> None:
    raw = argparse.RawTextHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=raw)
    parser.add_argument("--minutes", type=float, default=60, help="asleep")
    parser.add_argument("--settle", type=float, default=60, help="seconds before the idle count")
    parser.add_argument("--sleepers", type=int, default=5, help="of each role")
    parser.add_argument("--round-trip-ms", type=float, default=50, help="of a link")
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder)) as lab:
        print(json.dumps(measure(lab, parser.parse_args())))


if __name__ == "__main__":
    main()
