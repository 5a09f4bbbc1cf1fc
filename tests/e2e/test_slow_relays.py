"""One relay has little bandwidth, or one colour's guards are gone, and the rest are well."""

import json
import subprocess
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import SocksError, echo, eventually, read_exactly, run
from harness.known import known_issue, promised
from harness.machines import Machine

OFFLINE, BUSY = 0x04, 0x06


def visit(client, address, user):
    try:
        with client.connect(address, 80, user) as stream:
            stream.sendall(b"p")
            return "served" if read_exactly(stream, 1) == b"p" else "wrong"
    except SocksError as error:
        return error.code
    except (ConnectionError, TimeoutError) as error:
        return type(error).__name__


def steady_visits(client, address, rate, seconds):
    def at(number):
        time.sleep(max(0, began + number / rate - time.monotonic()))
        return visit(client, address, f"{began} {number}")

    began = time.monotonic()
    with ThreadPoolExecutor(100) as pool:
        return Counter(pool.map(at, range(rate * seconds)))


def connections(pid):
    """Its own port, its peer's, and the bytes that it has received, for each."""
    rows = subprocess.check_output("ss -HtnpiO state established".split(), text=True).splitlines()
    for row in rows:
        if f"pid={pid}," in row:
            own, peer = (int(end.rpartition(":")[2]) for end in row.split()[2:4])
            yield own, peer, int(f"{row} bytes_received:0".split("bytes_received:")[1].split()[0])


@known_issue
def test_a_host_behind_a_slow_guard_serves_or_is_busy(lab):
    machine = Machine(lab)
    lab.enter_context(machine.entered())
    network = lab.network(authorities=1)
    host = lab.host(network, {80: lab.backend(echo)}, "--source", "127.0.0.2")
    client = lab.client(network)
    assert steady_visits(client, host.address, 20, 2) == {"served": 40}
    relays = {relay.port: relay for relay in network.relays()}
    _, port = max((got, peer) for _, peer, got in connections(host.pid) if peer in relays)
    own = {port, *(end for end, _, _ in connections(relays[port].pid))}
    machine.shell(
        # Or a late pong would now and then move the host to a standby.
        "nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }'",
        "nft add rule ip t c ip saddr 127.0.0.2 tcp flags == syn drop",
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 160kbit burst 3000",
        "tc qdisc add dev lo parent 1:1 bfifo limit 20000",
        *(f"tc filter add dev lo parent 1: u32 match ip sport {p} 0xffff flowid 1:1" for p in own),
    )
    seen = steady_visits(client, host.address, 6, 15)
    with ThreadPoolExecutor() as pool:
        visits = pool.submit(steady_visits, client, host.address, 6, 14)
        # Twice the guard loses its links to other relays, and so the host loses its points.
        for _ in range(2):
            time.sleep(8)
            dialled = {end for end, _, _ in connections(relays[port].pid)} - {port}
            machine.shell(
                *(f"ss -K sport = :{end} || true" for end in dialled),
                f"ss -K sport = :{port} not dst 127.0.0.2 || true",
            )
        later = visits.result()
    host.kill()
    # A slow machine has more time-outs, but neither of these.
    assert "wrong" not in seen + later and seen[OFFLINE] < 30, (seen, later)
    with promised():
        assert set(seen + later) <= {"served", BUSY}, (seen, later)


def test_one_colours_outage_does_not_stop_the_other_colours_repairs(lab):
    machine = Machine(lab)
    lab.enter_context(machine.entered())
    network = lab.network(authorities=1, relays=24)
    site = {80: lab.backend(echo)}
    host = lab.host_many(network, {f"s{n}": site for n in range(24)}, "--source", "127.0.0.2")
    for number in range(24):
        host.address_of(f"s{number}")
    roster = run("network", "status", "--json", "--state", network.authorities()[0].state).stdout
    amber = [line["id"] for line in json.loads(roster)["relays"] if line["colour"] == "amber"]
    network.kill(*network.authorities())
    # They stay up for others, since all of the host's vanguards may be among them.
    ports = ",".join(str(network.node(each).port) for each in amber)
    machine.shell(
        "nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }'",
        f"nft 'add rule ip t c ip saddr 127.0.0.2 tcp dport {{{ports}}} reject with tcp reset'",
    )

    def served():
        services = host.status()["services"]
        return {each["name"]: each["introduction_points"] for each in services if each["reachable"]}

    eventually(lambda: "no amber guard" in host.status().get("trouble", ""), "the host to notice")
    eventually(lambda: len(served()) < 24, "the amber services to lose their points")
    name, points = eventually(lambda: next(iter(served().items()), None), "a blue service")
    network.kill(*map(network.node, points))
    eventually(lambda: set(served().get(name, [])) - set(points), "new points")


@known_issue
def test_a_busy_seat_keeps_to_its_quota(lab):
    network = lab.network(authorities=1, relays=16)
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address = host.address
    node = network.node(host.status()["services"][0]["acknowledged_by"][0])
    network.stop(node)
    flags = ["--network", network.file, "--listen", node.listen, "--quota", "60GB"]
    same_state = ["sh", "-c", 'ln -s "$0" "$(eval echo \\${$#})" && exec "$@"', node.state]
    seat = lab.daemon("relay", *flags, prefix=same_state)
    eventually(lambda: seat.status().get("listed"), "the seat to be back")

    def carried():
        status = seat.status()
        return status["sent_bytes"] + status["received_bytes"], time.monotonic()

    before, began = carried()
    assert steady_visits(client, address, 60, 10)["served"]
    after, ended = carried()
    with promised():
        assert (after - before) / (ended - began) * 31 * 86400 < 66e9


@known_issue
def test_answers_to_greetings_keep_to_the_bandwidth(lab):
    network = lab.network(relays=12, authorities=1)
    greetings, port = [], lab.port()
    decoy = lab.backend(lambda stream: greetings.append(stream.recv(4096)))
    flags = ["--listen", f"127.0.0.1:{port}", "--advertise", decoy.target, "--bandwidth", "10kB/s"]
    relay = lab.daemon("relay", "--network", network.file, *flags)
    eventually(lambda: greetings, "the authority to dial it")
    began, sent = time.monotonic(), 0
    for _ in range(300):
        with socket.create_connection(("127.0.0.1", port)) as stream:
            stream.sendall(greetings[0])
            sent += len(stream.recv(4096))
    assert 0 < sent <= relay.status()["sent_bytes"]
    with promised():
        assert sent < 10_000 * (time.monotonic() - began + 2)
