"""A client machine's load: fetches, short visits and long streams, through every door."""

import asyncio
import base64
import random
import re
import socket
import subprocess
import time
from collections import deque

from daemons import Daemon
from layout import HTTP, LIFE, SOCKS, mortal_services
from pump import End, Order
from recorder import Event
from rig import Rig

DOORS = 2 * ["socks", "socks-early", "tunnel", "get"] + ["command"]
SOCKS_ERRORS = {
    0x01: "overloaded",
    0x03: "no_quorum",
    0x05: "refused",
    0xF0: "not_found",
    0xF1: "bad_descriptor",
    0xF2: "offline",
    0xF3: "rendezvous_failed",
    0xF7: "timeout",
    0xF8: "busy",
}
FETCHES, VISITS, BULK, STREAMS = 8, 8, 0.1, 0.25
"""A second."""
FORGETFUL, FETCHES_A_LIFE = 12, 16


class Refusal(Exception):
    """The proxy gave an error, which this names."""


class Visiting:
    def __init__(self, rig: Rig) -> None:
        self._rig = rig
        proxies = [
            f"--{name}=127.0.0.1:{rig.port + offset}"
            for name, offset in (("socks", SOCKS), ("http", HTTP))
        ]
        client = "client", f"--source={rig.address}"
        self._client = rig.daemon(f"client-{rig.number}", *client, *proxies)
        closed = "--socks=off", "--http=off"
        names = (f"forgetful-{rig.number}-{i}" for i in range(FORGETFUL))
        self._resting = deque(rig.daemon(name, *client, *closed) for name in names)

    def start(self) -> None:
        rig = self._rig
        self._client.start()
        rig.spawn(rig.keep_starting(FETCHES / FETCHES_A_LIFE, self._live_once))
        rig.spawn(rig.keep_starting(FETCHES, lambda: self._fetch(self._client)))
        rig.spawn(rig.keep_starting(VISITS, self._short_visit))
        rig.spawn(rig.keep_starting(BULK, lambda: self._stream(2_000_000, 0)))
        rig.spawn(
            rig.keep_starting(STREAMS, lambda: self._stream(600_000, random.randint(30, 120)))
        )

    def _mortal(self) -> str:
        machine = random.choice(self._rig.layout.host_machines)
        moment = time.time() - random.uniform(LIFE / 2, self._rig.period)
        return random.choice(mortal_services(machine, moment))

    async def _live_once(self) -> None:
        """A client remembers what it has fetched, which could hide a directory's old revision."""
        if not self._resting:
            return
        client = self._resting.popleft()
        client.start()
        while not client.is_ready():
            await asyncio.sleep(0.05)
        async with asyncio.TaskGroup() as fetches:
            for _ in range(FETCHES_A_LIFE):
                fetches.create_task(self._fetch(client))
                await asyncio.sleep(0.1)
        client.kill()
        self._resting.append(client)

    async def _fetch(self, client: Daemon) -> None:
        choices = random.choice(self._rig.layout.services), self._mortal(), "absent-0"
        service = random.choices(choices, (10, 10, 1))[0]
        address = await self._rig.lantern(service)
        if client.is_ready():
            start, run = time.time(), client.run
            answer = await client.ask(70, command="fetch", address=address)
            who = {"client": client.name, "run": run}
            self._rig.recorder.note("fetch", start, service=service, answer=answer, **who)

    async def _short_visit(self) -> None:
        layout = self._rig.layout
        choices = random.choice(layout.services), layout.flooded, self._mortal()
        service = random.choices(choices, (30, 9, 1))[0]
        door = random.choice(DOORS)
        up = 0 if door == "get" else random.randrange(3000)
        await self._visit(service, door, up, random.randrange(1, 20_000), 0)

    async def _stream(self, size: int, seconds: int) -> None:
        door = random.choice([door for door in DOORS if door != "get"])
        seconds = min(seconds, max(0, int(self._rig.seconds_left())))
        await self._visit(random.choice(self._rig.layout.services), door, size, size, seconds)

    async def _visit(self, service: str, door: str, up: int, down: int, seconds: int) -> None:
        address = await self._rig.lantern(service)
        if not self._client.is_ready():
            return
        order = Order(random.randbytes(8).hex(), up, down, seconds)
        # Most visits are cold. The rest share sessions with others of their kind.
        shared = door != "command" and random.random() < 0.25
        identity = f"{self._client.name}-{door}" if shared else order.tag
        seen: Event = {"service": service, "door": door, "identity": identity, "tag": order.tag}
        seen |= {"client": self._client.name, "expected": down, "seconds": seconds, "error": None}
        seen["run"] = self._client.run
        start = time.time()
        ours, theirs = socket.socketpair() if door == "command" else (socket.socket(), None)
        end = End(ours)
        command = self._connect_command(address, theirs) if theirs else None
        try:
            with end.watched():
                await self._open(end, ours, door, address, identity, order)
                sent, expected = (f"{service} {order.tag} {way}" for way in ("up", "down"))
                await end.exchange(sent, up, expected, seconds, fin=door != "get")
            if command:
                await self._judge_command(command, end, seen)
        except Refusal as refusal:
            seen["error"], end.ending = str(refusal), "refused"
        finally:
            if command:
                command.kill()
                command.communicate()
            seen |= end.account() | {"first_byte": end.first_byte}
            self._rig.recorder.note("visit", start, **seen)

    def _connect_command(self, address: str, theirs: socket.socket) -> "subprocess.Popen[bytes]":
        words = [
            str(self._rig.program),
            "connect",
            f"{address}:80",
            f"--state={self._client.state}",
        ]
        with theirs:
            fd = theirs.fileno()
            return subprocess.Popen(words, stdin=fd, stdout=fd, stderr=subprocess.PIPE)

    @staticmethod
    async def _judge_command(command: "subprocess.Popen[bytes]", end: End, seen: Event) -> None:
        """`connect` tells a clean end from any other by its exit status alone."""
        if end.ending not in ("clean", "reset"):
            return
        end.ending = "abandoned"
        while command.poll() is None:
            await asyncio.sleep(0.02)
        end.ending = "reset" if command.returncode else "clean"
        if command.returncode and command.stderr:
            seen["complaint"] = command.stderr.read().decode().strip()

    async def _open(
        self, end: End, ours: socket.socket, door: str, address: str, identity: str, order: Order
    ) -> None:
        """Returns after the head of the backend's response."""
        if door != "command":
            port = self._rig.port + (SOCKS if door.startswith("socks") else HTTP)
            await asyncio.get_running_loop().sock_connect(ours, ("127.0.0.1", port))
        credentials = b"Proxy-Authorization: Basic %b\r\n\r\n" % base64.b64encode(identity.encode())
        if door == "get":
            await end.write(order.request(f"http://{address}").removesuffix(b"\r\n") + credentials)
        elif door == "socks-early":
            await open_socks(end, address, identity, order.request())
        else:
            if door == "socks":
                await open_socks(end, address, identity, b"")
            elif door == "tunnel":
                await end.write(f"CONNECT {address}:80 HTTP/1.1\r\n".encode() + credentials)
                await read_http_head(end)
            await end.write(order.request())
        await read_http_head(end)


async def open_socks(end: End, address: str, identity: str, early: bytes) -> None:
    def counted(text: str) -> bytes:
        return bytes([len(text)]) + text.encode()

    try:
        await end.write(b"\5\1\2")
        await end.read(2)
        await end.write(b"\1" + counted(identity) + counted("x"))
        await end.read(2)
        await end.write(b"\5\1\0\3" + counted(address) + (80).to_bytes(2) + early)
        code = (await end.read(10))[1]
    except EOFError:
        raise Refusal("hung_up") from None
    if code:
        raise Refusal(SOCKS_ERRORS.get(code, hex(code)))


async def read_http_head(end: End) -> None:
    head = (await end.read_until(b"\r\n\r\n")).decode(errors="replace")
    if not head.startswith("HTTP/1.1 200"):
        named = re.search(r"Lanternhouse-Error: (\w+)", head)
        raise Refusal(named[1] if named else "garbled")
