"""What a transport must know of asyncio's TLS above it."""

from asyncio import BaseProtocol
from asyncio.sslproto import SSLProtocol, SSLProtocolState
from collections.abc import Callable, Iterable
from typing import Any

_HEADER = 5


def is_closing(protocol: BaseProtocol) -> bool:
    """TLS closes its transport only once its peer has answered."""
    inner = protocol._app_transport if isinstance(protocol, SSLProtocol) else None
    return inner is not None and inner.is_closing()


def has_closed(protocol: BaseProtocol) -> bool:
    """It has sealed all that its program wrote, and takes no more."""
    tls: Any = protocol
    return isinstance(protocol, SSLProtocol) and tls._state is SSLProtocolState.SHUTDOWN


def size_before_alert(protocol: BaseProtocol, written: memoryview) -> int:
    """TLS writes whole records. It closes with an alert, unless the stream has ended first."""
    tls: Any = protocol
    if not has_closed(protocol) or tls._eof_received:
        return len(written)
    last = at = 0
    while at < len(written):
        last, at = at, at + _HEADER + int.from_bytes(written[at + 3 : at + _HEADER], "big")
    return last


def watch_dropped_writes(protocol: BaseProtocol, tell: Callable[[], None]) -> None:
    """It has no half-close, and after either side's close it drops a write with no error."""
    if not isinstance(protocol, SSLProtocol):
        return
    tls: Any = protocol
    write = tls._write_appdata

    def watched(pieces: Iterable[bytes]) -> None:
        if tls._state in (SSLProtocolState.DO_HANDSHAKE, SSLProtocolState.WRAPPED):
            write(pieces)
        elif any(pieces):
            tell()

    tls._write_appdata = watched


def release_held(protocol: BaseProtocol) -> None:
    """At a loss, TLS would drop what it holds for a reader that has paused."""
    if isinstance(protocol, SSLProtocol):
        protocol._resume_reading()  # type: ignore[attr-defined]
