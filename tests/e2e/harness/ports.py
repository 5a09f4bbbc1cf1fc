"""Ports that no other test takes, even while the node that uses one is stopped."""

import random
import socket
from contextlib import ExitStack

# Above those that `testnet up` picks from, and below the kernel's ephemeral range.
_PORTS = range(20000, 32000)


def reserve_ports(count: int, cleanup: ExitStack) -> int:
    """Return the first of `count` free ports in a row, which are ours until `cleanup` ends."""
    for first in random.SystemRandom().sample(_PORTS[:-count], 1000):
        with ExitStack() as claims:
            try:
                for port in range(first, first + count):
                    # An abstract socket is a lock that the kernel drops if this process dies.
                    claim = claims.enter_context(socket.socket(socket.AF_UNIX))
                    claim.bind(f"\0lanternhouse-test-port-{port}")
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            cleanup.push(claims.pop_all())
            return first
    raise RuntimeError(f"found no {count} free ports in a row")
