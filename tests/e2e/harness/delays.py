"""Proxies that stand before relays on loopback, and make their links slow."""

import asyncio
import threading
from contextlib import suppress

from .lab import Lab


class Delays:
    def __init__(self, lab: Lab) -> None:
        self._loop = asyncio.new_event_loop()
        self._servers: list[asyncio.Server] = []
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        lab.callback(self._close)

    def add(self, port: int, target: int, round_trip: float) -> None:
        """The target still sees the caller's own address."""

        def start() -> "_End":
            return _End(round_trip / 2, target)

        listening = self._loop.create_server(start, "127.0.0.1", port)
        self._servers.append(asyncio.run_coroutine_threadsafe(listening, self._loop).result())

    def _close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class _End(asyncio.Protocol):
    """One of a proxied connection's two sockets. The caller's dials the other."""

    def __init__(self, delay: float, target: int | None = None) -> None:
        self._delay = delay
        self._target = target
        self._other: asyncio.Transport | None = None
        self._due = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self._transport = transport
        if self._target is not None:
            self._dialling = asyncio.ensure_future(self._dial(self._target))

    async def _dial(self, target: int) -> None:
        far = _End(self._delay)
        far._other = self._transport
        source = (self._transport.get_extra_info("peername")[0], 0)
        with suppress(OSError):
            self._other, _ = await asyncio.get_running_loop().create_connection(
                lambda: far, "127.0.0.1", target, local_addr=source
            )
            return self._pass_on(b"")
        self._transport.close()

    def data_received(self, data: bytes) -> None:
        asyncio.get_running_loop().call_later(self._delay, self._pass_on, data)

    def _pass_on(self, data: bytes) -> None:
        self._due += data
        if self._other and not self._other.is_closing():
            self._other.write(self._due)
            self._due = b""

    def connection_lost(self, exc: Exception | None) -> None:
        if self._other:
            asyncio.get_running_loop().call_later(self._delay, self._other.close)
