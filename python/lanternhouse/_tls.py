"""What a transport must know of asyncio's TLS above it."""

from asyncio import BaseProtocol
from asyncio.sslproto import SSLProtocol, SSLProtocolState
from typing import Any

_HEADER = 5


def is_closing(protocol: BaseProtocol) -> bool:
    """TLS closes its transport only once its peer has answered."""
    inner = protocol._app_transport if isinstance(protocol, SSLProtocol) else None
    return inner is not None and inner.is_closing()


def size_before_alert(protocol: BaseProtocol, written: memoryview) -> int:
    """TLS writes whole records. It closes with an alert, unless the stream has ended first."""
    if not isinstance(protocol, SSLProtocol):
        return len(written)
    tls: Any = protocol
    if tls._state is not SSLProtocolState.SHUTDOWN or tls._eof_received:
        return len(written)
    last = at = 0
    while at < len(written):
        last, at = at, at + _HEADER + int.from_bytes(written[at + 3 : at + _HEADER], "big")
    return last


def release_held(protocol: BaseProtocol) -> None:
    """At a loss, TLS would drop what it holds for a reader that has paused."""
    if isinstance(protocol, SSLProtocol):
        protocol._resume_reading()  # type: ignore[attr-defined]
