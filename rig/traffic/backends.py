"""The backends of services that ordinary hosts run."""

import asyncio
import socket
import time
from collections.abc import Iterable
from contextlib import suppress

from ..station import Station
from .pump import End, Order

RESPONSE = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"


def open_backends(station: Station, services: Iterable[int]) -> dict[int, int]:
    """Returns the port of each."""
    return {service: open_backend(station, service)[0] for service in services}


def open_backend(station: Station, service: int) -> tuple[int, asyncio.Task[None]]:
    with station.network.entered():
        listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
    listener.setblocking(False)
    return listener.getsockname()[1], station.spawn(_listen(station, service, listener))


async def _listen(station: Station, service: int, listener: socket.socket) -> None:
    def accept() -> None:
        with suppress(BlockingIOError, ConnectionAbortedError):
            station.request(_answer(station, service, End(listener.accept()[0])))

    loop = asyncio.get_running_loop()
    with listener:
        loop.add_reader(listener, accept)
        try:
            await asyncio.Event().wait()
        finally:
            loop.remove_reader(listener)


async def _answer(station: Station, service: int, end: End) -> None:
    start, order, source = time.time(), None, None
    try:
        with end.watched():
            if station.run.software.ours:
                source = (await end.read_until(b"\r\n")).split()[2].decode()
            order = Order.parse(await end.read_until(b"\r\n\r\n"))
            station.recorder.note("arrival", tag=order.tag, service=service, source=source)
            await end.write(RESPONSE)
            up, down = (f"{service} {order.tag} {way}" for way in ("up", "down"))
            await end.exchange(down, order.down, up, order.seconds, True, after=order.first)
    except (ValueError, IndexError):
        end.ending = "wrong"
    finally:
        tag, expected = (order.tag, order.up) if order else (None, None)
        seen = end.account() | {"expected": expected}
        station.recorder.note("backend", start, tag=tag, service=service, **seen)
