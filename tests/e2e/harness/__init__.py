"""Real networks, daemons and backends for tests. Start at `Lab`; conftest.py has the fixtures."""

from .backends import Backend, Site, echo
from .clocks import wrong_by
from .daemons import Client, Daemon, Host
from .known import known_issue, promised
from .lab import Lab
from .program import BINARY, PATIENCE, ask, eventually, resident_mib, run
from .socks import SocksError, read_all, read_exactly
from .testnet import Network, Node

__all__ = [
    "BINARY",
    "PATIENCE",
    "Backend",
    "Client",
    "Daemon",
    "Host",
    "Lab",
    "Network",
    "Node",
    "Site",
    "SocksError",
    "ask",
    "echo",
    "eventually",
    "known_issue",
    "promised",
    "read_all",
    "read_exactly",
    "resident_mib",
    "run",
    "wrong_by",
]
