"""What a machine and its processes use, slice by slice."""

import asyncio
import hashlib
import json
import os
import re
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from .namespaces import Network
from .process import Answer, Process
from .station import Station

TICK = os.sysconf("SC_CLK_TCK")
MOST_SERVICES_ASKED = 100
"""A larger host's status is too long to ask for under load."""
PATIENCE = 1


async def keep_measuring(station: Station) -> None:
    run = station.run
    # Its own device may be a tunnel, whose packets others would count again.
    peer = run.plan.machines[station.machine.number - 1].address
    device = json.loads(await station.output("ip", "-json", "route", "get", peer))[0]["dev"]
    counters = _counters(station.network, device)
    spent: dict[str, dict[str, float]] = {}
    while True:
        at_s = await run.next_slice()
        before, counters = counters, _counters(station.network, device)
        nodes = {}
        for process in station.processes.values():
            with suppress(OSError, IndexError):
                if pid := process.pid:
                    times, earlier = _times(pid), spent.get(process.run, {})
                    used = {key: round(times[key] - earlier.get(key, 0), 4) for key in times}
                    nodes[process.name], spent[process.run] = used | _holdings(process, pid), times
        if run.software.ours:
            asked = [station.processes[name] for name in nodes]
            for levels, more in zip(nodes.values(), await asyncio.gather(*map(_survey, asked))):
                levels |= more
        usage: Answer = {key: round(counters[key] - before[key], 2) for key in counters}
        usage["lag_ms"], station.lag = round(1000 * station.lag), 0
        if at_s == 0:
            usage["congestion"] = await _congestion(station)
        memory = dict(re.findall(r"(\w+): *(\d+)", Path("/proc/meminfo").read_text()))
        usage["used_mib"] = (int(memory["MemTotal"]) - int(memory["MemAvailable"])) // 1024
        station.recorder.note("usage", at_s=at_s, nodes=nodes, load=os.getloadavg()[0], **usage)


async def connections(process: Process) -> Mapping[str, int]:
    """The bytes that it has sent to each peer on another machine."""
    sent: Counter[str] = Counter()
    for line in (await _sockets(process.station, "-p")).splitlines():
        if f"pid={process.pid}," in line:
            sent[line.split()[3]] += sum(map(int, re.findall(r"bytes_sent:(\d+)", line)))
    return sent


async def _sockets(station: Station, *flags: str) -> str:
    elsewhere = "not", "dst", station.machine.address, "and", "not", "dst", "127.0.0.0/8"
    return await station.output("ss", "-tinHO", *flags, "state", "established", *elsewhere)


async def _congestion(station: Station) -> Counter[str]:
    """As the sockets have it, whatever was asked for."""
    return Counter(re.findall(r" (\w+) wscale:", await _sockets(station)))


def _counters(network: Network, device: str) -> dict[str, float]:
    """TCP's own counts include what stays on the machine."""
    row = list(map(int, re.findall(rf"\b{device}:(.*)", network.read("dev"))[0].split()))
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return {
        "received": row[1],
        "bytes": row[8],
        "packets": row[9],
        "dropped": row[11],
        "data_packets": network.counter("TcpExt", "TCPOrigDataSent"),
        "repeats": network.counter("Tcp", "RetransSegs"),
        "connections": network.counter("Tcp", "ActiveOpens"),
        "busy_s": (sum(ticks) - ticks[3] - ticks[4]) / TICK,
        "cpu_s": sum(ticks) / TICK,
        "disk_s": ticks[4] / TICK,
        "stolen_s": ticks[7] / TICK,
        "rig_s": time.process_time(),
    }


def _times(pid: int) -> dict[str, float]:
    """`queued_s` is how long its loop was ready to run and had no core."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "cpu_s": time.clock_gettime((~pid << 3) | 2),  # See clock_getcpuclockid(3).
        "kernel_s": int(fields[12]) / TICK,
        "queued_s": round(int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9, 2),
    }


def _holdings(process: Process, pid: int) -> Answer:
    """`memory_mib` leaves out mapped files, which are the program and the descriptor store."""
    status = Path(f"/proc/{pid}/status").read_text()
    resident, anonymous = (
        re.findall(rf"{key}:\s*(\d+)", status)[0] for key in ("VmRSS", "RssAnon")
    )
    disk = 0
    for path in process.files():
        with suppress(FileNotFoundError):  # It was being renamed into place.
            disk += path.stat().st_size
    return {
        "resident_mib": round(int(resident) / 2**10, 2),
        "memory_mib": round(int(anonymous) / 2**10, 2),
        "open_files": len(os.listdir(f"/proc/{pid}/fd")),
        "disk_mib": round(disk / 2**20, 3),
    }


async def _survey(process: Process) -> Answer:
    node = process.station.run.plan.nodes.get(process.name)
    if not node or process.holds or node.role not in ("relay", "host"):
        return {}
    if len(node.services) > MOST_SERVICES_ASKED:
        return {}
    if "error" in (status := await process.ask("status", PATIENCE)):
        return {}
    if node.role == "relay":
        counts = {key: status.get(key, 0) for key in ("links", "circuits", "handshakes")}
        counts["sent_mib"] = status.get("sent_bytes", 0) >> 20
        return counts | {"descriptors": status["directory"]["descriptors"]}
    survey = {key: sum(each[key] for each in status["services"]) for key in ("joined", "resumed")}
    with suppress(FileNotFoundError):
        survey["guards"] = hashlib.sha256((process.state / "guards").read_bytes()).hexdigest()[:8]
    if any(traffic.kind == "flood" for traffic in process.station.run.scenario.traffic):
        survey["peers"] = sorted(await connections(process))
    return survey
