"""Whether a client and a host wake while asleep, and how soon they work again afterwards.

    python3 -m bench.sleep --minutes 60

It prints one line of JSON.
"""

import argparse
import json
import re
import time
from collections.abc import Callable
from pathlib import Path

from tests.e2e.harness import Client, Daemon, Lab, SocksError, echo, read_exactly

from .common import network_with_delay, parser_for, scratch_lab


def wake_ups(daemon: Daemon) -> int:
    texts = [(task / "status").read_text() for task in Path(f"/proc/{daemon.pid}/task").iterdir()]
    return sum(map(int, re.findall(r"^voluntary_ctxt_switches:(.*)", "".join(texts), re.M)))


def wake_ups_a_second(daemons: list[Daemon], wait: Callable[[], None]) -> list[float]:
    before, began = [wake_ups(daemon) for daemon in daemons], time.monotonic()
    wait()
    seconds = time.monotonic() - began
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
    for sleeper in (*hosts, *clients):
        sleeper.ask("sleep")
    time.sleep(1)
    rates = wake_ups_a_second([clients[0], hosts[0]], lambda: time.sleep(60 * options.minutes))
    figures = {"asleep_wake_ups": rates}
    figures["client_s"] = [from_wake_to_first_byte(it, it, site.address) for it in clients]
    figures["host_s"] = [from_wake_to_first_byte(h, visitor, a) for h, a in zip(hosts, addresses)]
    return figures


def main() -> None:
    parser = parser_for(__doc__, round_trip_ms=50)
    parser.add_argument("--minutes", type=float, default=60, help="asleep")
    parser.add_argument("--settle", type=float, default=60, help="seconds before they sleep")
    parser.add_argument("--sleepers", type=int, default=5, help="of each role")
    with scratch_lab() as lab:
        print(json.dumps(measure(lab, parser.parse_args())))


if __name__ == "__main__":
    main()
