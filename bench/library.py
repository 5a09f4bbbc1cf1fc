"""The first byte and one stream: through SOCKS, the HTTP proxy, the C interface, and asyncio.

    LD_LIBRARY_PATH=build PYTHONPATH=python python3 -m bench.library [--round-trip-ms 50]

Each way has its own visitor and its own service, in two processes. The ways take turns, and each
turn prints one line of JSON. The C interface is called through ctypes, as SOCKS is through Python's
sockets. The HTTP proxy gets a plain GET, on a new connection each time.
"""

import asyncio
import ctypes
import itertools
import json
import multiprocessing
import os
import socket
import statistics
import time
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from multiprocessing.connection import Connection
from pathlib import Path

import lanternhouse
from lanternhouse._c import DialOptions, NodeOptions, c, handle_from, text_from

from tests.e2e.harness import Client, Lab, Network

from .common import network_with_delay, parser_for, scratch_lab

BLOCK = bytes(256 << 10)
FOREVER = -1
Fetch = Callable[[str, int], int]
"""Asks under an identity for that many blocks and one more byte, and returns the bytes it got."""


def answer(request: bytes) -> list[bytes]:
    return [BLOCK] * int(request) + [b"!"]


def total_of(receive: Callable[[], int]) -> int:
    return sum(iter(receive, 0))


def open_node(state: Path, network: Path) -> int:
    return handle_from(c.lh_node_open, NodeOptions(os.fsencode(state), os.fsencode(network)))


def serve_socket(parent: Connection, _state: Path, _network: Path) -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    parent.send("%s:%d" % listener.getsockname())
    while True:
        with listener.accept()[0] as stream:
            request = stream.recv(1000)
            if request.startswith(b"GET /"):
                request = request.split()[1][1:]
                size = sum(map(len, answer(request)))
                stream.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size)
            for block in answer(request):
                stream.sendall(block)


def serve_in_c(parent: Connection, state: Path, network: Path) -> None:
    listener = handle_from(c.lh_listen, open_node(state, network), 7, None)
    c.lh_listener_ready(listener, FOREVER)
    parent.send(text_from(c.lh_listener_address, listener))
    while stream := handle_from(c.lh_accept, listener, FOREVER):
        request = ctypes.create_string_buffer(100)
        c.lh_read(stream, request, 99, FOREVER)
        for block in answer(request.value):
            c.lh_write(stream, block, len(block), FOREVER)
        c.lh_close(stream)


def serve_in_asyncio(parent: Connection, state: Path, network: Path) -> None:
    async def serve() -> None:
        listener = await lanternhouse.Node(state, network).listen(7)
        await listener.ready()
        parent.send(listener.address)
        async for reader, writer in listener:
            for block in answer(await reader.read(100)):
                writer.write(block)
                await writer.drain()
            writer.close()

    asyncio.run(serve())


def start(lab: Lab, network: Network, server: Callable[[Connection, Path, Path], None]) -> str:
    ours, theirs = multiprocessing.Pipe()
    arguments = (theirs, lab.folder("service"), network.file)
    process = multiprocessing.get_context("spawn").Process(target=server, args=arguments)
    process.start()
    lab.callback(process.kill)
    return str(ours.recv())


def through_socks(lab: Lab, network: Network) -> Fetch:
    address = lab.host(network, {7: start(lab, network, serve_socket)}).address
    return fetch_by_socks(lab.client(network), address)


def fetch_by_socks(client: Client, address: str) -> Fetch:
    room = bytearray(BLOCK)

    def fetch(identity: str, blocks: int) -> int:
        with client.connect(address, 7, identity) as stream:
            stream.sendall(b"%d" % blocks)
            return total_of(lambda: stream.recv_into(room))

    return fetch


def through_http(lab: Lab, network: Network) -> Fetch:
    address = lab.host(network, {80: start(lab, network, serve_socket)}).address
    client, room = lab.client(network), bytearray(BLOCK)

    def fetch(identity: str, blocks: int) -> int:
        with closing(HTTPConnection("127.0.0.1", client.http_port)) as proxy:
            headers = {"Proxy-Authorization": identity}
            proxy.request("GET", f"http://{address}/{blocks}", headers=headers)
            response = proxy.getresponse()
            return total_of(lambda: response.readinto(room))

    return fetch


def through_c(lab: Lab, network: Network) -> Fetch:
    address = start(lab, network, serve_in_c).encode()
    node, room = open_node(lab.folder("visitor"), network.file), ctypes.create_string_buffer(BLOCK)
    lab.callback(c.lh_node_close, node)

    def fetch(identity: str, blocks: int) -> int:
        stream = handle_from(c.lh_dial, node, address, 7, DialOptions(identity.encode()))
        c.lh_write(stream, b"%d" % blocks, len(str(blocks)), FOREVER)
        size = total_of(lambda: int(c.lh_read(stream, room, len(BLOCK), FOREVER)))
        c.lh_close(stream)
        return size

    return fetch


def through_asyncio(lab: Lab, network: Network) -> Fetch:
    address, runner = start(lab, network, serve_in_asyncio), lab.enter_context(asyncio.Runner())

    async def make_node() -> lanternhouse.Node:
        return lanternhouse.Node(lab.folder("visitor"), network.file)

    async def fetch(identity: str, blocks: int) -> int:
        reader, writer = await node.dial(address, 7, identity=identity, wait=False)
        writer.write(b"%d" % blocks)
        size = 0
        while data := await reader.read(len(BLOCK)):
            size += len(data)
        writer.close()
        return size

    node = runner.run(make_node())
    lab.callback(lambda: runner.run(node.close()))
    return lambda identity, blocks: runner.run(fetch(identity, blocks))


def seconds_for(fetch: Fetch, identity: str, blocks: int = 0) -> float:
    time.sleep(0.1)
    began = time.monotonic()
    size = fetch(identity, blocks)
    assert size == blocks * len(BLOCK) + 1
    return time.monotonic() - began


def main() -> None:
    parser = parser_for(__doc__, round_trip_ms=0)
    parser.add_argument("--mib", type=int, default=256, help="of the one stream")
    parser.add_argument("--visits", type=int, default=15, help="of each kind in a turn")
    options = parser.parse_args()
    with scratch_lab() as lab:
        network = network_with_delay(lab, options.round_trip_ms / 1000)
        makers = (through_socks, through_http, through_c, through_asyncio)
        ways = {make.__name__: make(lab, network) for make in makers}
        for turn, (name, fetch) in itertools.product(range(3), ways.items()):
            cold = [seconds_for(fetch, f"{turn} {visit}") for visit in range(options.visits)]
            again = [seconds_for(fetch, f"{turn} 0") for _ in range(options.visits)]
            figures = {
                "cold_ms": 1000 * statistics.median(cold),
                "again_ms": 1000 * statistics.median(again),
                "mib_per_s": options.mib / seconds_for(fetch, f"{turn} 0", 4 * options.mib),
            }
            print(json.dumps({"way": name} | {k: round(v, 2) for k, v in figures.items()}))


if __name__ == "__main__":
    main()
