"""A service with one port."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from enum import IntEnum

from ._c import c, handle_from, string, text_from
from ._events import Events
from .errors import ClosedError
from .transport import Streams, streams_of


class Admit(IntEnum):
    ANYONE = 0
    """Whoever has the address. Visitors are not identified."""
    ANY_KEY = 1
    """Whoever has the address and proves a key, which `writer.get_extra_info("key")` gives."""
    ALLOWED = 2
    """Only the keys given to `Listener.allow`."""


class Listener:
    """From `Node.listen`. Iterating over it gives visitors' streams until it is closed."""

    def __init__(self, events: Events, handle: int) -> None:
        self._events = events
        self.handle = handle
        self.address = text_from(c.lh_listener_address, handle)

    async def ready(self) -> None:
        """Wait until a visit would reach it."""
        await self._events.until(self.handle, lambda: not c.lh_listener_ready(self.handle, 0))

    async def accept(self) -> Streams:
        handle = self.handle
        stream = await self._events.until(handle, lambda: handle_from(c.lh_accept, handle, 0))
        return streams_of(self._events, stream, of_service=True)

    async def __aiter__(self) -> AsyncIterator[Streams]:
        with suppress(ClosedError):
            while True:
                yield await self.accept()

    async def allow(self, public_key: str) -> None:
        await asyncio.to_thread(c.lh_listener_allow, self.handle, string(public_key))

    async def revoke(self, public_key: str) -> None:
        """This resets that key's streams."""
        await asyncio.to_thread(c.lh_listener_revoke, self.handle, string(public_key))

    def close(self) -> None:
        """Streams that have been accepted go on, until you listen at the same address again."""
        with suppress(ClosedError):
            c.lh_listener_close(self.handle)
        self._events.tell(self.handle)
