"""Where a cold visit's time goes, beyond the delay of its links.

It makes visits one at a time, and walks back from each first byte through the packets seen on
loopback. A node is taken to send because of the last packet that it got.
"""

import re
import socket
import statistics
import struct
import subprocess
import threading
from bisect import bisect_left
from collections import Counter
from typing import NamedTuple

from harness import rig
from harness.network import ROLES, Network
from harness.visits import percentile

from .costs import shorten_warm_up

ONE_WAY_MS = rig.ROUND_TRIP_MS / 2
ETH_P_IP, SO_TIMESTAMPNS, SYN = 0x0800, 35, 2
# The first byte of a response is in a packet larger than any of SOCKS.
LARGEST_SOCKS = 200


class Packet(NamedTuple):
    ms: float
    source: int
    target: int
    size: int


def capture(packets: list[Packet]) -> None:
    """Keep TCP's data, and its SYNs with a size of 0. Ends are ports."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    while True:
        data, notes, _, _ = tap.recvmsg(64, 64)
        seconds, nanoseconds = struct.unpack("qq", notes[0][2])
        length, source, target, offset, flags = struct.unpack_from("!2xH16xHH8xBB", data)
        size = length - 20 - offset // 16 * 4
        if size > 0 or flags == SYN:
            packets.append(Packet(seconds * 1e3 + nanoseconds / 1e6, source, target, size))


def owners(network: Network, socks: list[int]) -> dict[tuple[int, int], str]:
    """Who holds each end of each connection, as "role pid". A SOCKS port has 0 for the far end."""
    roles = {pid: role for role in ROLES for pid in network.pids(role)}
    listing = subprocess.check_output(["ss", "-Htanp"], text=True)
    found = {}
    for near, far, pid in re.findall(r":(\d+) +\S+:(\d+|\*) +users:.*?pid=(\d+)", listing):
        if far != "*" or int(near) in socks:
            found[int(near), int(far.strip("*") or 0)] = f"{roles.get(int(pid), 'proxy')} {pid}"
    return found


def walk(packets: list[Packet], last: int, ends: dict[tuple[int, int], str]) -> Counter[str]:
    """Microseconds spent in each role, or nothing if the trail is lost.

    The application's time counts as the client's, and the backend's as the host's.
    """
    sent = packets[last]
    opened = next(p for p in reversed(packets[:last]) if p.source == sent.target and not p.size)
    client = node = ends[sent.source, 0]
    spent: Counter[str] = Counter()
    while True:
        role = node.split()[0]
        delay = ONE_WAY_MS if role == "proxy" else 0
        since = packets[bisect_left(packets, opened) : bisect_left(packets, (sent.ms - delay,))]
        causes = [p for p in since if ends.get((p.target, p.source)) == node]
        causes = [p for p in causes if role != "proxy" or relay_of(p) == relay_of(sent)]
        cause = causes[-1] if causes else opened
        spent[role] += round(1e3 * (sent.ms - cause.ms - delay))
        spent["crossings"] += role == "proxy"
        if not causes or (cause.source, cause.target) not in ends:
            return spent if node == client else Counter()
        sent, node = cause, ends[cause.source, cause.target]


def relay_of(packet: Packet) -> int:
    """The relay that was dialled, on either side of the proxy."""
    return min(packet.source, packet.target) % rig.PROXY_OFFSET


def critical_path(setup: rig.Setup) -> dict[str, object]:
    """The microseconds that a cold visit spends in each role, from the packets on loopback."""
    shorten_warm_up(40, 4, 2)
    with rig.running(setup, "uniform") as network:
        clients, services = network.populate(clients=20, hosts=10)
        packets: list[Packet] = []
        threading.Thread(target=capture, args=(packets,), daemon=True).start()
        done = network.visit(clients, services, rate=0.9, count=len(clients))
        ends = owners(network.network, clients)
    packets = sorted(packets)
    answers = {
        p.target: index
        for index, p in reversed(list(enumerate(packets)))
        if p.source in clients and p.size > LARGEST_SOCKS
    }
    paths = [path for index in answers.values() if (path := walk(packets, index, ends))]
    crossings = statistics.mode(path["crossings"] for path in paths)
    paths = [path for path in paths if path["crossings"] == crossings]
    wait = percentile([visit.time_to("first_byte") for visit in done], 50)
    roles = "proxy", "relay", "host", "client"
    spent = {role: statistics.median(path[role] for path in paths) for role in roles}
    return {"first_byte_s": wait, "paths": len(paths), "crossings": crossings, "median_us": spent}


SCENARIOS = {"critical-path": critical_path}
