"""Both ends of a test stream: each sends bytes that the other can predict, and checks every one."""

import asyncio
import hashlib
import math
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

BLOCK = 4096
PATIENCE = 90
"""A session gives up after 58 s of silence, and a daemon may be frozen for some of that."""


@dataclass(frozen=True)
class Order:
    """What a visitor asks for. It travels as an HTTP request, so that every door can carry it."""

    tag: str
    up: int
    down: int
    seconds: int
    """How long each side takes over its bytes."""
    first: int
    """How many bytes the backend waits for before it sends its own."""

    def request(self, origin: str = "") -> bytes:
        path = f"/{self.tag}/{self.up}/{self.down}/{self.seconds}/{self.first}"
        return f"GET {origin}{path} HTTP/1.1\r\nHost: x\r\n\r\n".encode()

    @staticmethod
    def parse(head: bytes) -> "Order":
        _, tag, *numbers = head.decode().split(" ")[1].split("/")
        return Order(tag, *map(int, numbers))


def content(key: str, offset: int, size: int) -> bytes:
    """No block is like another, so a gap or a repeat shows as wrong bytes."""
    blocks = range(offset // BLOCK, (offset + size) // BLOCK + 1)
    whole = b"".join(hashlib.shake_128(f"{key} {i}".encode()).digest(BLOCK) for i in blocks)
    return whole[offset % BLOCK :][:size]


class End:
    """`ending` is clean, reset, wrong (a byte was), hung, left, or abandoned (the run ended)."""

    def __init__(self, connection: socket.socket) -> None:
        self.received = 0
        self.first_byte: float | None = None
        self.ending = "abandoned"
        self.leave_after = math.inf
        """It resets the stream once it has that many bytes."""
        self._socket = connection
        self._unread = b""
        self._turn = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._reset = False
        self._longest_silence = 0.0
        connection.setblocking(False)
        # Our own death must not look like a clean end.
        self._linger(True)

    def account(self) -> dict[str, object]:
        silence = round(self._longest_silence, 1)
        return {"received": self.received, "ending": self.ending, "longest_silence": silence}

    @contextmanager
    def watched(self) -> Iterator[None]:
        try:
            yield
        except TimeoutError:
            self.ending = "hung"
        except EOFError:
            self.ending = "clean"
        except OSError:
            self.ending = "reset"
        finally:
            self._socket.close()

    async def write(self, data: bytes) -> None:
        await self._loop.sock_sendall(self._socket, data)

    async def read(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (more := await self._some(size - len(data))):
                raise EOFError
            data += more
        return data

    async def read_until(self, mark: bytes) -> bytes:
        data = b""
        while mark not in data:
            if not (more := await self._some(BLOCK)):
                raise EOFError
            data += more
        head, _, self._unread = data.partition(mark)
        return head + mark

    async def exchange(
        self, sent: str, size: int, expected: str, seconds: int, fin: bool, after: int = 0
    ) -> None:
        """The keys name the two directions' bytes. It sends once it has received `after`."""
        if not after:
            self._turn.set()
        sending = asyncio.create_task(self._send(sent, size, seconds, fin))
        try:
            while data := await self._some(1 << 16):
                self.first_byte = self.first_byte or time.time()
                if data != content(expected, self.received, len(data)):
                    self.ending = "wrong"
                    return
                self.received += len(data)
                if self.received >= after:
                    self._turn.set()
                if self.received >= self.leave_after:
                    self.ending = "left"
                    return
            self._turn.set()
            await asyncio.wait_for(sending, seconds + PATIENCE)
            # The kernel reports a reset once. If it told the writer, the reader saw end of file.
            self.ending = "reset" if self._reset else "clean"
            self._linger(False)
        finally:
            sending.cancel()
            await asyncio.wait([sending])

    async def _send(self, key: str, size: int, seconds: int, fin: bool) -> None:
        step = size // (4 * seconds) + 1 if seconds else 1 << 16
        await self._turn.wait()
        began = time.time()
        try:
            for offset in range(0, size, step):
                await asyncio.sleep(began + seconds * offset / size - time.time())
                await self.write(content(key, offset, min(step, size - offset)))
            if fin:
                self._socket.shutdown(socket.SHUT_WR)
        except OSError as error:
            self._reset = isinstance(error, ConnectionResetError)

    async def _some(self, most: int) -> bytes:
        if self._unread:
            data, self._unread = self._unread[:most], self._unread[most:]
            return data
        began = time.time()
        try:
            async with asyncio.timeout(PATIENCE):
                return await self._loop.sock_recv(self._socket, most)
        finally:
            self._longest_silence = max(self._longest_silence, time.time() - began)

    def _linger(self, abort: bool) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", abort, 0))
