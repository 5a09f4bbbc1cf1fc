"""What the benchmarks on real processes share."""

import argparse
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tests.e2e.harness import Lab, Network, run
from tests.e2e.harness.delays import Delays

RELAYS, AUTHORITIES = 24, 1


def parser_for(manual: str | None, round_trip_ms: float | None = None) -> argparse.ArgumentParser:
    """With a `round_trip_ms`, that is the default of the option of that name."""
    raw = argparse.RawTextHelpFormatter
    parser = argparse.ArgumentParser(description=manual, formatter_class=raw)
    if round_trip_ms is not None:
        parser.add_argument("--round-trip-ms", type=float, default=round_trip_ms, help="of a link")
    return parser


@contextmanager
def scratch_lab() -> Iterator[Lab]:
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder)) as lab:
        yield lab


def network_with_delay(lab: Lab, round_trip: float) -> Network:
    if not round_trip:
        return lab.network(relays=RELAYS, authorities=AUTHORITIES)
    count = RELAYS + AUTHORITIES
    base, delays, network = lab.port(2 * count), Delays(lab), Network(lab.folder("network"))
    for port in range(base, base + count):
        delays.add(port + count, port, round_trip)
    size = ["--relays", RELAYS, "--authorities", AUTHORITIES]
    run("testnet", "up", network.folder, *size, "--base-port", base, "--advertise-offset", count)
    lab.callback(network.close)
    return network
