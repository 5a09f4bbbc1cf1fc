"""asyncio reads ahead into a buffer. What waits there has arrived, but has not been read."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from .errors import ResetError


class Reader(asyncio.StreamReader):
    """Gives all that came before a reset first. `drain` raises that at once, from `exception`."""

    _eof: bool
    _buffer: bytearray
    _late_reset: ResetError | None = None
    # It is raised once a read needs more than the buffer has.
    _cut: ResetError | None = None

    def set_exception(self, exc: Any) -> None:
        if isinstance(exc, ResetError) and (self._eof or self._buffer):
            self._late_reset = self._cut = exc
            self._wakeup_waiter()  # type: ignore[attr-defined]
        else:
            super().set_exception(exc)

    async def _wait_for_data(self, func_name: str) -> None:
        if self._cut:
            raise self._cut
        await super()._wait_for_data(func_name)  # type: ignore[misc]

    def fail_drain(self, error: ResetError) -> None:
        self._late_reset = error

    def exception(self) -> Any:
        return super().exception() or self._late_reset

    def _replace_transport(self, transport: asyncio.BaseTransport) -> None:
        """Newer Pythons call this after `start_tls`. By then this reader may have paused the stream
        beneath TLS, which nothing else would resume, so it keeps to that one.
        """


class ServiceReader(Reader):
    """Says when its application has taken all that it was fed, or is waiting for more."""

    def __init__(self) -> None:
        super().__init__()
        self.on_caught_up: Callable[[], None] = lambda: None

    async def read(self, n: int = -1) -> bytes:
        return await self._watch(super().read(n))

    async def readuntil(self, separator: Any = b"\n") -> bytes:
        return await self._watch(super().readuntil(separator))

    async def readexactly(self, n: int) -> bytes:
        return await self._watch(super().readexactly(n))

    async def _watch(self, reading: Awaitable[bytes]) -> bytes:
        try:
            return await reading
        finally:
            if not self._buffer:
                self.on_caught_up()

    # Half a line counts, or a visitor who flushed before the other half would wait for ever.
    async def _wait_for_data(self, func_name: str) -> None:
        self.on_caught_up()
        await super()._wait_for_data(func_name)
