"""Compares builds on a busy machine: a cold visit, a later connection and one stream, by SOCKS.

    LD_LIBRARY_PATH=build PYTHONPATH=python python3 -m bench.turns {../old/,}build/lanternhouse

Each program has a network of its own. All stay up and take short turns, so they meet the same
neighbours. A figure is the median of the turns, with that of its ratio to the first program's.
Name a program twice to see the noise.
"""

import argparse
import json
import multiprocessing
import os
from multiprocessing.connection import Connection
from statistics import median

from .common import network_with_delay, parser_for, scratch_lab
from .crowd import cpu_seconds
from .library import fetch_by_socks, seconds_for, serve_socket, start

Figures = dict[str, float]


def take_turns(parent: Connection, options: argparse.Namespace) -> None:
    with scratch_lab() as lab:
        network = network_with_delay(lab, options.round_trip_ms / 1000)
        host = lab.host(network, {7: start(lab, network, serve_socket)})
        client = lab.client(network)
        fetch = fetch_by_socks(client, host.address)
        relays = [relay.pid for relay in network.relays() if relay.pid]
        roles = {"relays": relays, "client": [client.pid], "host": [host.pid]}

        def usage() -> Figures:
            return {role: sum(map(cpu_seconds, pids)) for role, pids in roles.items()}

        seconds_for(fetch, "warm-up", 8)
        parent.send({})
        while (turn := parent.recv()) is not None:
            visits = range(options.visits)
            figures = {
                "cold_ms": 1000 * median(seconds_for(fetch, f"{turn} {n}") for n in visits),
                "again_ms": 1000 * median(seconds_for(fetch, f"{turn} 0") for _ in visits),
            }
            before = usage()
            figures["mib_per_s"] = options.mib / seconds_for(fetch, f"{turn} 0", 4 * options.mib)
            for role, seconds in usage().items():
                figures[f"{role}_s_per_gib"] = (seconds - before[role]) * 1024 / options.mib
            parent.send(figures)


def main() -> None:
    parser = parser_for(__doc__, round_trip_ms=0)
    parser.add_argument("programs", nargs="+", metavar="PROGRAM")
    parser.add_argument("--turns", type=int, default=15)
    parser.add_argument("--mib", type=int, default=96, help="of the one stream")
    parser.add_argument("--visits", type=int, default=5, help="of each kind in a turn")
    options = parser.parse_args()
    pipes: list[Connection] = []
    for program in options.programs:
        os.environ["LANTERNHOUSE"] = os.path.abspath(program)
        ours, theirs = multiprocessing.Pipe()
        context = multiprocessing.get_context("spawn")
        context.Process(target=take_turns, args=(theirs, options)).start()
        theirs.close()
        ours.recv()
        pipes.append(ours)
    results: list[list[Figures]] = [[] for _ in pipes]
    for turn in range(options.turns):
        for pipe, turns in zip(pipes, results):
            pipe.send(turn)
            turns.append(pipe.recv())
    for pipe in pipes:
        pipe.send(None)
    for program, turns in zip(options.programs, results):
        line = {"program": program}
        for name in turns[0]:
            ratio = median(own[name] / first[name] for own, first in zip(turns, results[0]))
            line[name] = f"{median(own[name] for own in turns):.2f} ({ratio:.2f})"
        print(json.dumps(line))


if __name__ == "__main__":
    main()
