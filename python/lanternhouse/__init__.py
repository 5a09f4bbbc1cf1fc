"""Dial .lantern addresses, and listen at your own, with asyncio's streams.

    async with lanternhouse.Node("state", "network.toml") as node:
        reader, writer = await node.dial(address, 80)

guides/library.md in the documentation has more.
"""

from ._c import log_to, version
from .errors import ClosedError, Code, DialError, Error, InDoubtError, MisuseError, ResetError
from .keys import generate_key, key_of_address, public_key
from .listener import Admit, Listener
from .node import Node
from .transport import Streams, flush

__all__ = [
    "Admit",
    "ClosedError",
    "Code",
    "DialError",
    "Error",
    "InDoubtError",
    "Listener",
    "MisuseError",
    "Node",
    "ResetError",
    "Streams",
    "flush",
    "generate_key",
    "key_of_address",
    "log_to",
    "public_key",
    "version",
]
