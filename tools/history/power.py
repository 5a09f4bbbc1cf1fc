"""Cuts the power of every relay and authority while services publish, and never lets those
services repair anything."""

import asyncio
import random
import signal

from faults import RECOVERY_SECONDS
from lab import Lab, kill, start
from record import Recorder

SERVICES = 8


async def power_cuts(lab: Lab, recorder: Recorder, rounds: int, seed: int) -> None:
    moments = random.Random(seed)
    async with asyncio.TaskGroup() as group:
        watching = [group.create_task(recorder.watch_relay(r.state)) for r in lab.named("relay")]
        for _ in range(rounds):
            await _round(lab, recorder, moments.uniform(0.2, 2))
        for task in watching:
            task.cancel()


async def _round(lab: Lab, recorder: Recorder, seconds: float) -> None:
    network = list(lab.nodes)
    host = await lab.add_host("host", SERVICES)
    await host.started()
    addresses = list(await host.services())
    publishing = asyncio.create_task(recorder.keep_publishing(host.state, pause=0.01))
    await asyncio.sleep(seconds)
    with lab.history.during("fault", name="power_cut"):
        for node in network:
            node.signal(signal.SIGSTOP)
        for node in network:
            node.disk.cut_power()
    # Acknowledgements that are already on their way still count.
    await asyncio.sleep(0.2)
    with lab.history.during("death", addresses=addresses):
        host.discard()
    publishing.cancel()
    kill(network)
    for node in network:
        node.disk.restore_power()
    start(network)

    with lab.history.during("recovery", waiting=[]) as recovery:
        waits = [node.until(lambda status: status["healthy"], RECOVERY_SECONDS) for node in network]
        well = await asyncio.gather(*waits)
        recovery["waiting"] = [node.name for node, status in zip(network, well) if not status]
    client = lab.add_client("client")
    await client.started()
    await asyncio.sleep(1)
    await asyncio.gather(*(recorder.fetch(client.state, each, "1", True) for each in addresses))
    await asyncio.sleep(1)
    client.discard()
