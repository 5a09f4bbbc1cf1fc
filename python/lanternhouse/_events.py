"""Brings a node's events to the running event loop."""

import asyncio
import ctypes
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from ._c import AGAIN, Event, c
from .errors import ClosedError

NODE = 0
"""Stands for the node's own handle."""
LONGEST_ENDING = 5
_MOST_AT_ONCE = 64
T = TypeVar("T")


class Events:
    def __init__(self, loop: asyncio.AbstractEventLoop, node: int) -> None:
        self.loop = loop
        # For all its streams' reads.
        self.scratch = ctypes.create_string_buffer(256 << 10)
        # The streams whose end waits behind bytes that the library has not yet taken, or for TLS.
        self.ending: set[int] = set()
        # Those that were given their end and lost bytes, unless a flush has said so.
        self.lost: set[int] = set()
        # The closing node will wait no longer for those that are ending.
        self.is_overdue = False
        self.is_closed = False
        self._node = node
        self._descriptor = c.lh_node_descriptor(node)
        self._watchers: dict[int, list[Callable[[], None]]] = {}
        loop.add_reader(self._descriptor, self._take)

    @contextmanager
    def watching(self, handle: int, watcher: Callable[[], None]) -> Iterator[None]:
        watchers = self._watchers.setdefault(handle, [])
        watchers.append(watcher)
        try:
            yield
        finally:
            watchers.remove(watcher)
            if not watchers:
                del self._watchers[handle]

    async def until(self, handle: int, attempt: Callable[[], T]) -> T:
        """Repeat `attempt` after each of that handle's events, until its result is true."""
        changed = asyncio.Event()
        with self.watching(handle, changed.set):
            while not (result := attempt()):
                await changed.wait()
                changed.clear()
        return result

    def stop(self) -> None:
        """Before the descriptor is closed."""
        self.loop.remove_reader(self._descriptor)

    def tell(self, *handles: int) -> None:
        """Have the watchers of those handles, or else of all, look again."""
        for handle in handles or list(self._watchers):
            for watcher in list(self._watchers.get(handle, ())):
                watcher()

    def _take(self) -> None:
        try:
            handles = self._changed()
        except ClosedError:
            self.stop()
            handles = list(self._watchers)
        for handle in handles:
            self.tell(handle)

    def _changed(self) -> list[int]:
        event = Event()
        handles: dict[int, None] = {}
        while len(handles) < _MOST_AT_ONCE and c.lh_node_event(self._node, 0, event) != AGAIN:
            handle = event.stream or event.listener or NODE
            if handle in handles:
                break
            handles[handle] = None
        return list(handles)
