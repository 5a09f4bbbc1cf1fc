"""A steady load on a network whose relays, hosts, services and clients come and go."""

import asyncio
import itertools
import random
import secrets
import signal
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress

from churn import DEAD_ADDRESS
from lab import Lab, Node
from record import at_rate
from visits import PATIENCE, connect, visit

PASSING_SERVICES = 3
PASSING_RELAYS = 8
ECHO_PORT = 9000
SECONDS_BETWEEN_CHANGES = 30
LONGEST_STREAM_SECONDS = 20
BLOCK_BYTES = 32 * 1024


async def _echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError, asyncio.CancelledError):
        while data := await reader.read(BLOCK_BYTES):
            writer.write(data)
            await writer.drain()


class Bustle:
    """Two hosts, three clients and most relays stay throughout, and only those can be judged."""

    def __init__(self, lab: Lab, seed: int) -> None:
        self._lab = lab
        self._random = random.Random(seed)
        self._clients: list[Node] = []
        self._sites: list[tuple[str, int]] = []
        self._echoes: deque[str] = deque(maxlen=1)

    async def gather(self, services_a_host: int) -> None:
        self._echo = await asyncio.start_server(_echo, "127.0.0.1", ECHO_PORT)
        self._hosts = [await self._lab.add_host("host", services_a_host) for _ in range(2)]
        self._clients = [self._lab.add_client("client") for _ in range(3)]
        for node in self._hosts + self._clients:
            await node.started()
        for host in self._hosts:
            self._sites += (await host.services()).items()

    def work(self, rate: float) -> list[Coroutine[None, None, None]]:
        return [
            at_rate(rate, self._visit),
            at_rate(rate / 5, self._miss),
            at_rate(rate / 10, self._stream),
            self._replace_services(),
            self._keep_changing(self._replace_relay),
            self._keep_changing(self._pass_through),
        ]

    async def _visit(self) -> None:
        client = self._random.choice(self._clients)
        await visit(self._lab.history, client.port, *self._random.choice(self._sites))

    async def _miss(self) -> None:
        with self._lab.history.during("miss", expected="socks_F0", outcome="reset") as event:
            with suppress(OSError, EOFError):
                reader, writer = await self._dial()
                with closing(writer):
                    code = await connect(reader, writer, DEAD_ADDRESS, secrets.token_hex(8))
                    event["outcome"] = f"socks_{code:02X}"

    async def _stream(self) -> None:
        """A few identities share sessions. A third of the streams are dropped with data unread."""
        if not self._echoes:
            return
        seconds = self._random.randrange(LONGEST_STREAM_SECONDS)
        user = f"user{self._random.randrange(8)}"
        with self._lab.history.during("stream", outcome="reset") as event:
            with suppress(OSError, EOFError):
                reader, writer = await self._dial()
                with closing(writer):
                    async with asyncio.timeout(seconds + PATIENCE):
                        if code := await connect(reader, writer, self._echoes[0], user):
                            event["outcome"] = f"socks_{code:02X}"
                        else:
                            event["outcome"] = await self._talk(reader, writer, seconds)

    async def _talk(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, seconds: int
    ) -> str:
        for _ in range(seconds):
            block = self._random.randbytes(BLOCK_BYTES)
            writer.write(block)
            if await reader.readexactly(BLOCK_BYTES) != block:
                return "altered"
            await asyncio.sleep(1)
        if self._random.random() < 1 / 3:
            writer.write(bytes(8 * BLOCK_BYTES))
            await reader.readexactly(1)
            writer.transport.abort()
            return "ended"
        writer.write_eof()
        return "altered" if await reader.read() else "ended"

    async def _dial(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection("127.0.0.1", self._random.choice(self._clients).port)

    async def _replace_services(self) -> None:
        """The first host reloads with a new service, which takes new streams, and drops an old."""
        host = self._hosts[0]
        config = host.log.with_suffix(".toml")
        standing = config.read_text()
        table = f'[[service]]\nname = "{{}}"\nports = {{{{ 80 = "127.0.0.1:{ECHO_PORT}" }}}}\n'
        names: deque[str] = deque(maxlen=PASSING_SERVICES)
        for number in itertools.count():
            with self._lab.history.during("change", name="replace_service"):
                names.append(f"echo{number}")
                config.write_text(standing + "".join(map(table.format, names)))
                host.signal(signal.SIGHUP)
                self._echoes.append(await _reachable(host, names[-1]))
            await asyncio.sleep(SECONDS_BETWEEN_CHANGES)

    async def _keep_changing(self, change: Callable[[], Coroutine[None, None, None]]) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(0.5, 1.5) * SECONDS_BETWEEN_CHANGES)
            with self._lab.history.during("change", name=change.__name__.lstrip("_")):
                await change()

    async def _replace_relay(self) -> None:
        """Twice as seldom as the other changes, since the new one waits for the next ring."""
        self._random.choice(self._lab.named("relay")[-PASSING_RELAYS:]).discard()
        self._lab.add_relay()
        await asyncio.sleep(SECONDS_BETWEEN_CHANGES)

    async def _pass_through(self) -> None:
        """A new host and a new client meet the standing ones, and are killed without a word."""
        host, client = await self._lab.add_host("guest", 1), self._lab.add_client("caller")
        await host.started()
        await client.started()
        site = next(iter((await host.services()).items()))
        for visitor in [client, *self._clients]:
            await visit(self._lab.history, visitor.port, *site)
            await visit(self._lab.history, client.port, *self._random.choice(self._sites))
        host.discard()
        client.discard()


async def _reachable(host: Node, name: str) -> str:
    def addresses(status: dict[str, list[dict[str, str]]]) -> list[str]:
        return [s["address"] for s in status["services"] if s["name"] == name and s["reachable"]]

    if status := await host.until(addresses, 3 * PATIENCE):
        return addresses(status)[0]
    raise TimeoutError(f"{name} did not become reachable: see {host.log}")
