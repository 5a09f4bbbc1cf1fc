"""How often an unused client and host wake, on a network that is large enough for them to rest.

    python3 -m bench.idle

It prints one line of JSON, after about half an hour.
"""

import json
import time
from typing import cast

from tests.e2e.harness import Network, echo, read_exactly
from tests.e2e.harness.founded import Founded, Place

from .common import parser_for, scratch_lab
from .sleep import wake_ups_a_second

RELAYS = 96
# Seconds between new relays, if 5% of 3,000 are replaced each hour.
CHURN_GAP = 24


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--settle", type=float, default=930, help="seconds before the count")
    parser.add_argument("--minutes", type=float, default=10, help="of the count")
    parser.add_argument("--nodes", type=int, default=3, help="of each role")
    options = parser.parse_args()
    with scratch_lab() as lab:

        def place() -> Place:
            return Place(["--advertise", f"127.0.0.1:{lab.port()}"])

        def churn(seconds: float) -> None:
            """Each relay is gone before anyone uses it, so it only makes entries."""
            for _ in range(round(seconds / CHURN_GAP)):
                relay = founded.start_relay(place())
                time.sleep(CHURN_GAP)
                relay.kill()

        founded = Founded(lab, place(), [place() for _ in range(RELAYS)], settling="1m")
        network = cast(Network, founded)
        hosts = [lab.host(network, {7: lab.backend(echo)}) for _ in range(options.nodes)]
        clients = [lab.client(network) for _ in range(options.nodes)]
        addresses = [host.address for host in hosts]
        churn(options.settle)
        rates = wake_ups_a_second([*hosts, *clients], lambda: churn(60 * options.minutes))
        print(json.dumps({"hosts": rates[: len(hosts)], "clients": rates[len(hosts) :]}))
        for client, address in zip(clients, addresses):
            with client.connect(address, 7) as stream:
                stream.sendall(b"?")
                assert read_exactly(stream, 1) == b"?"


if __name__ == "__main__":
    main()
