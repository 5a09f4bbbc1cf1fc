"""One relay has a limit, or one colour's guards are gone, and the rest are well."""

import json
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import SocksError, echo, eventually, read_exactly, run
from harness.known import known_issue, promised
from harness.machines import Machine
from daemon.test_operators import metrics
from guard.test_without_pins import pins_of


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


ROOM = 1_000_000


def near_its_quota(lab, network, node, quota, *more, used=None):
    """The relay restarted, by default with ROOM left before the hundredth that it keeps back."""
    network.stop(node)
    flags = ["--network", network.file, "--listen", node.listen, "--quota", f"{quota}GB"]
    same_state = ["sh", "-c", 'ln -sfn "$0" "$(eval echo \\${$#})" && exec "$@"', node.state]
    day = int(time.time()) // 86400 - 20
    (node.state / "traffic").write_text(f"traffic 1\n{day} {used or quota * 990_000_000 - ROOM}\n")
    relay = lab.daemon("relay", *flags, *more, prefix=same_state)
    eventually(lambda: relay.status().get("listed"), "the relay to be back")
    return relay, day


def carried(relay):
    status = relay.status()
    return status["sent_bytes"] + status["received_bytes"]


def test_a_visitor_who_spends_a_guards_quota_does_not_move_the_host(lab):
    network = lab.network(authorities=1, relays=16)
    host = lab.host(network, {80: lab.backend(echo)})
    assert host.address
    host.stop()
    first_of_each_colour = pins_of(host, network.relays())[0:6:3]
    guards = [near_its_quota(lab, network, node, 10_000)[0] for node in first_of_each_colour]
    eventually(lambda: network.authorities()[0].status()["relays_up"] == 16)
    host.start()

    def exchange(stream):
        for _ in range(20):
            stream.sendall(bytes(ROOM // 20))
            read_exactly(stream, ROOM // 20)

    with lab.client(network).connect(host.address, 80) as stream:
        eventually(lambda: exchange(stream) or max(map(carried, guards)) > 8 * ROOM, "their quota")
        guard = max(guards, key=carried)
        eventually(lambda: "--quota" in guard.log.read_text(), "the guard to say so")
        before = carried(guard)
        exchange(stream)
    assert carried(guard) > before + 4 * ROOM
    assert guard.status()["healthy"] and "--quota" in guard.status()["quota"]


def test_a_guard_past_its_quota_says_so_in_its_metrics(lab):
    network, port = lab.network(authorities=1, relays=16), lab.port()
    node = pins_of(lab.client(network), network.relays())[0]
    near_its_quota(lab, network, node, 10_000, f"--metrics=127.0.0.1:{port}", used=10**13)
    eventually(lambda: metrics(port)["lanternhouse_relay_past_quota"] == 1)


@known_issue
def test_a_guard_takes_nothing_from_strangers_past_its_quota(lab):
    network = lab.network(authorities=1, relays=16)
    node = pins_of(lab.client(network), network.relays())[0]
    guard, _ = near_its_quota(lab, network, node, 100, used=100 * 10**9 - ROOM)
    with suppress(ConnectionRefusedError):
        for _ in range(600):
            socket.create_connection(("127.0.0.1", node.port)).close()
    time.sleep(3)
    with promised():
        assert guard.status()["quota_used_bytes"] <= 100 * 10**9


def test_a_busy_seat_keeps_to_its_quota(lab):
    network = lab.network(authorities=1, relays=16)
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address = host.address
    # A service can be reachable before its descriptor is acknowledged.
    node = network.node(eventually(lambda: host.status()["services"][0]["acknowledged_by"])[0])
    seat, day = near_its_quota(lab, network, node, 60)

    def is_spent():
        return "--quota" in seat.status().get("trouble", "")

    eventually(lambda: steady_visits(client, address, 60, 1) and is_spent(), "its quota", 120)
    in_all = carried(seat)
    assert ROOM / 2 < in_all < 2 * ROOM
    eventually(lambda: network.authorities()[0].status()["relays_up"] == 15, "it to be marked down")
    assert steady_visits(client, address, 60, 2)["served"]
    assert carried(seat) == in_all

    seat.kill()
    seat.start()
    eventually(is_spent)
    assert carried(seat) == 0
    seat.stop()
    count = node.state / "traffic"
    count.write_text(count.read_text().replace(f"{day} ", f"{day - 12} "))
    seat.start()
    eventually(lambda: network.authorities()[0].status()["relays_up"] == 16, "it to be back")


def test_the_least_quota_gives_a_rate_that_keeps_within_it(lab):
    network = lab.network(authorities=1, relays=12)
    flags = ["--network", network.file, "--listen", f"127.0.0.1:{lab.port()}", "--quota", "60GB"]
    relay = lab.daemon("relay", *flags)
    kilobytes = eventually(lambda: relay.status().get("weight"), "the relay to be listed")
    assert kilobytes * 1000 * 2 * 1.2 * 32 * 86400 < 60 * 10**9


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
