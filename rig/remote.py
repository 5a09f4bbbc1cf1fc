"""One real machine's part in a run. Machines exchange nothing: the clock tells each what to do."""

import asyncio
import tempfile
from pathlib import Path

from . import share
from .namespaces import Network
from .run import DRAIN, Run
from .station import Station


async def play(run: Run, number: int, state: Path) -> None:
    if number == 0:
        run.describe(shaped=False)
    with tempfile.TemporaryDirectory() as scratch:
        station = Station(run, run.plan.machines[number], Network(), state, Path(scratch))
        try:
            async with asyncio.TaskGroup() as tasks:
                failure = tasks.create_task(station.failure())
                station.spawn(share.boot(station))
                await run.sleep_until(run.end_s + DRAIN)
                await share.finish(station)
                failure.cancel()
        finally:
            await station.stop(abruptly=True)
