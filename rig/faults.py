"""The faults that a machine does to its own processes. Each is logged only once it has happened."""

import asyncio
import math
import signal
import subprocess
import time
from collections.abc import Sequence

from . import watch
from .process import Files, Process
from .script import Step
from .station import Station

COPY_AGE = 20
"""How many seconds an old disk goes back."""
THROTTLE = """
while kill -STOP "${@:3}"; do
  read -t "$1"; kill -CONT "${@:3}"
  read -t "$2"; (($? > 128)) || break
done 2>/dev/null; kill -CONT "${@:3}" 2>/dev/null
"""
"""It ends with its input. The event loop could not keep time to a millisecond."""


def start(station: Station) -> None:
    for step in station.run.script.steps:
        if (
            names := [node.name for node in station.own(step.nodes)]
        ) and step.at_s > station.run.now():
            station.spawn(inflict(station, step, names))


async def inflict(station: Station, step: Step, names: Sequence[str]) -> None:
    run = station.run
    copies: dict[str, Files] = {}
    if step.fault.disk == "old":
        if run.now() > step.at_s - COPY_AGE:
            return  # The machine was down when the copy was due.
        await run.sleep_until(step.at_s - COPY_AGE)
        copies = {name: station.processes[name].snapshot() for name in names}
    await run.sleep_until(step.at_s)
    victims = [process for name in names if (process := station.processes.get(name))]
    victims = [process for process in victims if process.pid or process.holds]
    if step.kind == "throttle":
        await _throttle(station, step, victims)
    elif step.kind == "reset_links":
        await _reset_links(station, step, victims)
    else:
        await asyncio.gather(*(_hold(each, step, copies.get(each.name, {})) for each in victims))


def _note(process: Process, step: Step) -> None:
    """With its end in advance, which a power cut would otherwise lose."""
    for_good = math.isinf(step.until_s)
    lasts = 0 if for_good else step.until_s - step.at_s
    process.station.recorder.note(
        "fault",
        end=time.time() + lasts,
        step=step.number,
        node=process.name,
        action=step.kind if step.fault.disk == "kept" else step.fault.disk,
        for_good=for_good and step.kind in ("kill", "freeze", "throttle"),
        aftermath=step.fault.aftermath_s,
    )


async def _hold(process: Process, step: Step, copy: Files) -> None:
    """Faults may overlap, and the process runs again when the last is over."""
    process.holds += 1
    if step.kind == "freeze":
        process.freeze()
    elif not step.fault.graceful:
        process.kill()
    _note(process, step)
    if step.kind == "kill" and step.fault.graceful:
        await process.terminate()
    if step.fault.disk != "kept":
        await watch.search(process)
    if step.fault.disk == "damaged":
        process.damage()
    elif step.fault.disk != "kept":
        process.restore(copy)
    await process.station.run.sleep_until(step.until_s)
    process.holds -= 1
    if not process.holds and process.pid:
        process.send(signal.SIGCONT)
    elif not process.holds:
        process.start()


async def _throttle(station: Station, step: Step, victims: Sequence[Process]) -> None:
    """Stops them for most of each cycle, as a spent CPU quota does."""
    shares = 1 - step.fault.running, step.fault.running
    seconds = [f"{share * step.fault.cycle_ms / 1000:.4f}" for share in shares]
    pids = [str(process.pid) for process in victims if process.pid]
    with subprocess.Popen(
        ["bash", "-c", THROTTLE, "-", *seconds, *pids], stdin=subprocess.PIPE
    ) as loop:
        for process in victims:
            _note(process, step)
        await station.run.sleep_until(step.until_s)
        await asyncio.to_thread(loop.communicate)


async def _reset_links(station: Station, step: Step, victims: Sequence[Process]) -> None:
    """All that their machine has dialled, so give them one of their own."""
    listeners = "dport", ">", station.run.scenario.rig.port, "and", "not", "dst", "127.0.0.0/8"
    if await station.output("ss", "-KtnH", "state", "established", *listeners):
        for process in victims:
            _note(process, step)
