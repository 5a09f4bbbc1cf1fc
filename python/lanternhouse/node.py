"""One node both dials and listens."""

import asyncio
import ctypes
import json
import os
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from ._c import DialOptions, ListenOptions, NodeOptions, c
from ._c import handle_from, port_number, string, text_from
from ._events import LONGEST_ENDING, NODE, Events
from .errors import ClosedError, InDoubtError, ResetError
from .listener import Admit, Listener
from .transport import Streams, streams_of


class Node:
    """Make it inside the event loop that will use it, and close it. lanternhouse.h has the options.

    It contacts nobody until it is first used.
    """

    def __init__(
        self,
        state: str | os.PathLike[str],
        network: str | os.PathLike[str],
        *,
        source: str | None = None,
        reachable_ports: str | None = None,
        upstream_proxy: str | None = None,
        bridges: Sequence[str] = (),
        transport_proxy: str | None = None,
        forget_route: bool = False,
        bandwidth: str | None = None,
    ) -> None:
        loop = asyncio.get_running_loop()
        options = NodeOptions(
            state=string(os.fsencode(state)),
            network=string(os.fsencode(network)),
            source=string(source),
            reachable_ports=string(reachable_ports),
            upstream_proxy=string(upstream_proxy),
            bridges=(ctypes.c_char_p * (len(bridges) + 1))(*map(string, bridges)),
            transport_proxy=string(transport_proxy),
            forget_route=forget_route,
            bandwidth=string(bandwidth),
        )
        self._handle = handle_from(c.lh_node_open, options)
        self._events = Events(loop, self._handle)
        self._closing: asyncio.Future[bool] | None = None

    async def __aenter__(self) -> "Node":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> bool:
        """Streams whose end you have given get a few seconds to be delivered; the rest are reset.

        Returns False if that was too short, or any such stream has lost bytes or is in doubt.
        """
        self._closing = self._closing or asyncio.ensure_future(self._close())
        return await asyncio.shield(self._closing)

    async def _close(self) -> bool:
        ending = self._events.ending
        self._events.tell()
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_ENDING):
                for stream in list(ending):
                    await self._events.until(stream, lambda: stream not in ending)
        self._events.is_overdue = True
        self._events.tell()
        is_unfinished = bool(ending)
        self._events.stop()
        try:
            await asyncio.to_thread(c.lh_node_close, self._handle)
            return not (is_unfinished or self._events.lost)
        except (ResetError, InDoubtError):
            return False
        finally:
            self._events.is_closed = True
            self._events.tell()

    async def ready(self) -> None:
        """Join the network as a visitor, and wait until a dial would begin at once."""
        await self._events.until(NODE, lambda: not c.lh_node_ready(self._handle, 0))

    async def dial(
        self,
        address: str,
        port: int,
        *,
        identity: str | None = None,
        secret_key: str | None = None,
        as_: Listener | None = None,
        wait: bool = True,
    ) -> Streams:
        """Raises DialError. Without `wait`, it returns at once and the streams raise that.

        A request that is written by then is answered a round trip sooner.
        """
        options = DialOptions(string(identity), string(secret_key), as_ and as_.handle)
        stream = handle_from(c.lh_dial, self._handle, string(address), port_number(port), options)
        try:
            await self._events.until(stream, lambda: not wait or c.lh_stream_ready(stream, 0) == 0)
        except BaseException:
            with suppress(ClosedError):
                c.lh_reset(stream)
            raise
        return streams_of(self._events, stream)

    async def listen(
        self,
        port: int,
        *,
        name: str | None = None,
        secret_key: str | None = None,
        admit: Admit = Admit.ANYONE,
    ) -> Listener:
        """With a name its key is stored. With neither that nor a key, it has a new address."""
        options = ListenOptions(string(name), string(secret_key), admit)
        arguments = (c.lh_listen, self._handle, port_number(port), options)
        starting = self._events.loop.run_in_executor(
            None, lambda: Listener(self._events, handle_from(*arguments))
        )
        try:
            return await asyncio.shield(starting)
        except asyncio.CancelledError:
            starting.add_done_callback(_close_unwanted)
            raise

    async def store_key(self, address: str, secret_key: str | None = None) -> str:
        """Store that key for dials to the address, or make one. Returns its public half."""
        arguments = (c.lh_key_store, self._handle, string(address), string(secret_key))
        return await asyncio.to_thread(text_from, *arguments)

    async def forget_key(self, address: str) -> None:
        await asyncio.to_thread(c.lh_key_forget, self._handle, string(address))

    def sleep(self) -> None:
        """Send nothing, and use no CPU, until `wake`."""
        c.lh_node_sleep(self._handle)

    def wake(self) -> None:
        c.lh_node_wake(self._handle)

    def network_changed(self) -> None:
        c.lh_node_network_changed(self._handle)

    def status(self) -> dict[str, Any]:
        room = ctypes.create_string_buffer(4096)
        while (size := c.lh_node_status(self._handle, room, len(room))) >= len(room):
            room = ctypes.create_string_buffer(2 * size)
        return dict(json.loads(room.value))


def _close_unwanted(starting: asyncio.Future[Listener]) -> None:
    if not starting.exception():
        starting.result().close()
