"""What a machine observes for the checks: crashes, health, other machines, and stored addresses."""

import asyncio
import json
import socket
import time
from contextlib import suppress

from .checks.leaks import Searcher
from .plan import HEARTBEAT
from .process import Answer, Process
from .script import CUTS
from .station import Station
from .traffic import crowds

POLL, STALL = 0.4, 2
LONGEST_SPAN = 2, 10
"""Of a `health` event, in a run with power cuts and in one without. A cut loses the last."""
BEAT = 0.25
SILENCE = 4
"""In a machine's own beats, so that a stall of the rig does not pass for a cut."""
MOST_PEERS = 32
SERVICES_SOUGHT = 40


def start(station: Station) -> None:
    station.spawn(_supervise(station))
    if station.run.script.has(*CUTS, "power"):
        station.spawn(_beat(station))


def follow(process: Process) -> None:
    """Only if a rule will read it, since asking costs the daemon something."""
    run = process.station.run
    fetches = any(traffic.kind == "fetches" for traffic in run.scenario.traffic)
    if run.software.ours and (fetches or run.scenario.rig.rules):
        process.station.spawn(_follow(process))


def is_sure(status: Answer) -> bool:
    directory = status.get("directory")
    return bool(directory and directory["arcs"] == directory["sure_arcs"])


def _seats_of(status: Answer) -> dict[str, list[str]] | None:
    """For each "PERIOD/ARC" of a relay's, the arc's size, and what holds of its seat."""
    if "directory" not in status:
        return None
    return {
        f"{seat['period']}/{seat['arc']}": [
            f"{seat['seats']} seats",
            *(quality for quality in ("founder", "sure") if seat[quality]),
            *([f"succeeds {seat['succeeds']}"] if seat.get("succeeds") else []),
        ]
        for seat in status["directory"]["seats"]
    }


def _in_both(now: dict[str, list[str]], before: dict[str, list[str]]) -> dict[str, list[str]]:
    return {arc: [each for each in now[arc] if each in before[arc]] for arc in now if arc in before}


async def _supervise(station: Station) -> None:
    while True:
        due = time.time() + 1
        await asyncio.sleep(1)
        station.lag = max(station.lag, time.time() - due)
        crowds.collect(station)
        for process in station.processes.values():
            if process.reap() and not process.ends:
                process.start()
        if station.run.script.has("power"):
            await asyncio.to_thread(station.run.log.sync)


async def _follow(process: Process) -> None:
    """A `health` event says what one process kept answering, with no stall, from start to end."""
    station = process.station
    longest = LONGEST_SPAN[not station.run.script.has("power")]
    before: Answer = {}
    span: Answer = {}
    since = until = answered = 0.0

    def flush() -> None:
        if span:
            station.recorder.note("health", since, end=until, node=process.name, **span)
        span.clear()

    try:
        while True:
            asked, run, status = time.time(), process.run, await process.ask("status", STALL)
            now = {"run": run, "healthy": status.get("healthy", False), "sure": is_sure(status)}
            now |= {key: status.get(key) for key in ("id", "trouble", "height", "head")}
            now["seats"] = _seats_of(status)
            process.id = status.get("id", process.id)
            if "error" in status or before.get("run") != run:
                flush()
                until = answered = time.time()
            else:
                seen = {key: value for key, value in now.items() if value is not None}
                seen |= {key: now[key] and before[key] for key in ("healthy", "sure")}
                seen["trouble"] = now["trouble"] or before["trouble"]
                if "seats" in seen:
                    seen["seats"] = _in_both(now["seats"], before["seats"])
                if seen != span or asked - since > longest:
                    # What has only now become true is known from when it was first answered.
                    gained = any(seen[key] > span.get(key, False) for key in ("healthy", "sure"))
                    flush()
                    span.update(seen)
                    since = answered if gained else until
                until, answered = asked, time.time()
            before = {} if "error" in status else now
            await asyncio.sleep(POLL)
    finally:
        flush()


async def _beat(station: Station) -> None:
    """Machines ping each other, so that the log shows each cut as it really was."""
    machines, own = station.run.plan.machines, station.machine
    stride = max(1, len(machines) // MOST_PEERS)
    offsets = range(1, len(machines) // 2 + 1, stride)
    numbers = {(own.number + way * step) % len(machines) for step in offsets for way in (1, -1)}
    peers = {machines[number].address: number for number in sorted(numbers)}
    unheard = dict.fromkeys(peers, 0)
    port = station.run.scenario.rig.port + HEARTBEAT
    with station.network.entered():
        beacon = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    with beacon:
        beacon.bind((own.address, port))
        station.recorder.note("peers", peers=sorted(numbers))
        start = time.time()
        deaf: set[int] = set()
        while True:
            for address in peers:
                with suppress(OSError):
                    beacon.sendto(b".", (address, port))
            await asyncio.sleep(BEAT)
            now = time.time()
            unheard = {address: unheard[address] + 1 for address in peers}
            with suppress(BlockingIOError):
                while True:
                    unheard[beacon.recvfrom(1)[1][0]] = 0
            deaf |= {number for address, number in peers.items() if unheard[address] > SILENCE}
            if int(now) != int(start):
                station.recorder.note("beat", start, deaf_to=sorted(deaf))
                start, deaf = now, set()


async def search(process: Process) -> None:
    """The roster names every relay, so finding those shows that the search works."""
    if process.role not in ("relay", "authority"):
        return
    run = process.station.run
    public = {node.machine.address for node in run.plan.nodes.values() if node.port}
    hidden = {node.machine.address for node in run.plan.nodes.values()} - public
    count = min(SERVICES_SOUGHT, run.plan.service_count)
    services = [await run.software.address(number) for number in range(count)]
    status = {} if process.holds else await process.ask("status", STALL)

    def look() -> Answer:
        parts = [json.dumps(status).encode()]
        for path in process.log, *process.files():
            with suppress(FileNotFoundError):
                parts.append(path.read_bytes())
        content = b"\n".join(parts)
        found = Searcher(hidden, services).find(content)
        control = Searcher(sorted(public)[:4]).find(content)
        return {"found": found, "relays_found": len(control), "bytes": len(content)}

    process.station.recorder.note("search", node=process.name, **await asyncio.to_thread(look))
