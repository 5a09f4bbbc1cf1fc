"""Works running daemons through their control sockets, and writes down what they answer.

It starts and stops nothing, so it can run on each machine of any network.
"""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path

from control import Answer, Control, ask
from events import History

POLL_SECONDS = 0.4
STALL_SECONDS = 2.0
ACKNOWLEDGEMENT = ("period", "revision", "acknowledged_by")


async def at_rate(rate: float, act: Callable[[], Coroutine[None, None, object]]) -> None:
    """Open loop: a slow answer delays nothing that follows it."""
    clock = asyncio.get_running_loop().time
    due = clock()
    async with asyncio.TaskGroup() as group:
        while True:
            group.create_task(act())
            due += 1 / rate
            await asyncio.sleep(due - clock())


class Recorder:
    def __init__(self, history: History, period: int, k: int) -> None:
        self.history = history
        self.period = period
        self.k = k
        self.seats: dict[str, list[str]] = {}
        """By address, as the last fetch that succeeded gave them."""
        self.acknowledged: dict[str, float] = {}
        """By address, when a host last showed an acknowledgement."""
        self._sure: dict[Path, bool] = {}
        history.add("network", time.time(), period=period, k=k)

    def recent_addresses(self) -> list[str]:
        """Those whose descriptors may not have expired, whether or not the service lives."""
        oldest = time.time() - 1.25 * self.period
        return [address for address, when in self.acknowledged.items() if when > oldest]

    def is_sure(self, relay: Path) -> bool:
        return self._sure.get(relay, False)

    async def fetch(self, client: Path, address: str, run: str, fresh: bool = False) -> None:
        """`run` names the client's process. `fresh` says that it has never fetched `address`."""
        start = time.time()
        answer = await ask(client, "fetch", address=address)
        answer.pop("advice", None)
        self.history.add(
            "fetch", start, client=client.name, run=run, fresh=fresh, address=address, answer=answer
        )
        if "directories" in answer:
            self.seats[address] = answer["directories"]

    async def publish(self, host: Path, service: Answer) -> None:
        start = time.time()
        answer = await ask(host, "publish", name=service["name"])
        self._note("publish", start, service["address"], answer)

    async def keep_publishing(self, host: Path, pause: float) -> None:
        """One publish at a time for each service, and whatever the host publishes by itself."""
        under_way: dict[str, asyncio.Task[None]] = {}
        shown: dict[str, Answer] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                start = time.time()
                for service in (await ask(host, "status")).get("services", []):
                    address = service["address"]
                    latest = {key: service[key] for key in ACKNOWLEDGEMENT}
                    if len(latest["acknowledged_by"]) >= self.k and shown.get(address) != latest:
                        shown[address] = latest
                        self._note("status", start, address, latest)
                    if address not in under_way or under_way[address].done():
                        under_way[address] = group.create_task(self.publish(host, service))
                await asyncio.sleep(pause * random.uniform(0.5, 1.5))

    async def keep_fetching(
        self, client: Path, addresses: Callable[[], Sequence[str]], rate: float, run: str = ""
    ) -> None:
        async def fetch_one() -> None:
            if choices := addresses():
                await self.fetch(client, random.choice(choices), run)

        await at_rate(rate, fetch_one)

    async def watch_relay(self, relay: Path) -> None:
        """Record the spans in which one process kept answering that it is sure of all its arcs."""
        control = Control(relay)
        since: float | None = None
        while True:
            asked = time.time()
            status = await control.ask("status", STALL_SECONDS)
            arcs = status.get("directory")
            self._sure[relay] = bool(arcs and arcs["sure_arcs"] == arcs["arcs"])
            if not self._sure[relay]:
                since = None
            elif since is None:
                since = time.time()
            elif asked > since:
                self.history.add("sure", since, end=asked, relay=status["id"], name=relay.name)
                since = asked
            await asyncio.sleep(POLL_SECONDS)

    def _note(self, kind: str, start: float, address: str, answer: Answer) -> None:
        self.history.add(kind, start, address=address, answer=answer)
        if "error" not in answer:
            self.acknowledged[address] = time.time()
