"""One fault after another, while services publish and die and clients fetch and visit."""

import asyncio
import itertools
import random
import sys
import time
from collections.abc import Iterator, Sequence

from faults import Faults
from lab import Lab, Node
from record import Recorder, at_rate
from visits import visit

K = 3
FETCHES_A_SECOND = 6
VISITS_A_SECOND = 10
CALM_SECONDS = 4
LONGEST_LOOKUP_SECONDS = 26


def shuffled_rounds(names: Sequence[str], seed: int) -> Iterator[str]:
    """Each fault once before any comes again."""
    order = random.Random(seed)
    while True:
        yield from order.sample(names, len(names))


async def storm(
    lab: Lab, period: int, names: Iterator[str], seconds: float, seed: int, stretch: float
) -> None:
    recorder = Recorder(lab.history, period, K)
    hosts = [await lab.add_host("host", 4) for _ in range(3)]
    clients = [lab.add_client("client") for _ in range(3)]
    fresh = [lab.add_client("fresh") for _ in range(3)]
    for node in [*hosts, *clients]:
        await node.started()
    sites = [site for host in hosts for site in (await host.services()).items()]

    async def visit_one() -> None:
        client = random.choice(clients)
        await visit(lab.history, client.port, *random.choice(sites), client=client.name)

    addresses = recorder.recent_addresses
    load = [
        *(recorder.watch_relay(relay.state) for relay in lab.named("relay")),
        *(recorder.keep_publishing(host.state, pause=1) for host in hosts),
        *(recorder.keep_fetching(c.state, addresses, FETCHES_A_SECOND, "1") for c in clients),
        *(_fetch_afresh(recorder, client) for client in fresh),
        _publish_and_die(lab, recorder),
        at_rate(VISITS_A_SECOND, visit_one),
    ]
    faults = Faults(lab, recorder, seed, stretch)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(each) for each in load]
        began = time.monotonic()
        while not recorder.seats:
            await asyncio.sleep(0.1)
        for name in itertools.takewhile(lambda _: time.monotonic() < began + seconds, names):
            await asyncio.sleep(CALM_SECONDS * stretch)
            print(f"[{time.monotonic() - began:5.0f} s] {name}", file=sys.stderr)
            await faults.inflict(name)
        # A fetch that is going to fail must have the time to do so.
        await asyncio.sleep(LONGEST_LOOKUP_SECONDS)
        for task in tasks:
            task.cancel()


async def _fetch_afresh(recorder: Recorder, client: Node) -> None:
    """A running client hides an old revision behind the newest it has seen. A new one cannot."""
    while True:
        if await client.until(lambda status: status["healthy"], 10):
            addresses = recorder.recent_addresses()
            async with asyncio.TaskGroup() as group:
                for address in random.sample(addresses, min(12, len(addresses))):
                    group.create_task(recorder.fetch(client.state, address, str(client.runs), True))
                    await asyncio.sleep(0.15)
        await asyncio.sleep(0.2)
        client.kill()
        if client.runs % 10 == 0:
            client.restore({})
        client.start()


async def _publish_and_die(lab: Lab, recorder: Recorder) -> None:
    while True:
        host = await lab.add_host("mayfly", 3)
        addresses = list(await host.services())
        publishing = asyncio.create_task(recorder.keep_publishing(host.state, pause=0.2))
        await asyncio.sleep(random.uniform(2, 6))
        with lab.history.during("death", addresses=addresses):
            host.discard()
        publishing.cancel()
        await asyncio.sleep(random.uniform(4, 10))
