"""What strangers can see of an origin's circuits says nothing of its pins.

Every relay records every hop. Their links have uneven delays, they come in families, and for half
of the time the far side stalls. $LH_VISITS sets the number of visits.
"""

import math
import os
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from harness import Lab, read_all
from harness.delays import Delays
from harness.founded import Founded, Place
from harness.rogues import Orders

# One worker makes the record that all of these read.
pytestmark = [pytest.mark.quiet, pytest.mark.xdist_group("independence")]

VISITS = int(os.environ.get("LH_VISITS", 400))
RELAYS = 24
ROUND_TRIPS = [0.002, 0.030, 0.058, 0.086, 0.114]
CLIENTS = ["127.201.66.1", "127.201.66.2"]
HOSTS = ["127.202.66.1", "127.202.66.2"]
# How seldom chance alone may fail one check.
CHANCE = 1e-5


def uneven_network(lab, orders):
    delays = Delays(lab)
    places = []
    for number in range(RELAYS):
        port = lab.port(2)
        delays.add(port, port + 1, ROUND_TRIPS[number % len(ROUND_TRIPS)])
        flags = ["--advertise", f"127.0.0.1:{port}", "--listen", f"127.0.0.1:{port + 1}"]
        family = ["--family", f"family {number // 2}"] if number < RELAYS // 2 else []
        places.append(Place(flags + family, orders.as_rogue()))
    return Founded(lab, Place(["--advertise", f"127.0.0.1:{lab.port()}"]), places)


def circuits_in(events):
    """Each hop, as (its origin, the pids from the guard to it, what it was asked for)."""
    before = {event["next"]: event["hop"] for event in events if "next" in event}
    arrivals = {event["hop"]: event for event in events if "from" in event}
    subjects = {event["hop"]: event["subject"] for event in events if event.get("subject")}
    for name in arrivals:
        hops = [name]
        while hops[0] in before:
            hops.insert(0, before[hops[0]])
        origin = arrivals[hops[0]]["from"].rpartition(":")[0]
        role = subjects.get(name, "").partition(" ")[0]
        yield name, origin, [arrivals[hop]["pid"] for hop in hops], role


def stall(orders, until):
    """Now and then nothing comes back from a last hop, as if the far side were holding it."""
    while not until():
        orders.order("tamper", {"deed": "drop", "link": 2, "outward": False, "cell": 0})
        time.sleep(0.08)
    orders.withdraw("tamper")


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("independence")) as lab:
        orders = Orders(lab, spy=True)
        network = uneven_network(lab, orders)
        ports = {80: lab.backend(lambda stream: stream.sendall(b"hello"))}
        # The second client's hellos to the second host ride, so every kind of last hop is seen.
        flags = [["--source"], ["--separate-hello=false", "--source"]]
        hosts = [lab.host(network, ports, *each, ip) for each, ip in zip(flags, HOSTS)]
        addresses = [host.address for host in hosts]
        clients = [lab.client(network, *each, ip) for each, ip in zip(flags, CLIENTS)]

        def visit(number):
            address = addresses[number // 2 % 2]
            with clients[number % 2].connect(address, 80, f"visit {number}") as stream:
                assert read_all(stream) == b"hello"

        events, phases = [], {}
        with ThreadPoolExecutor(12) as pool:

            def phase(name, numbers):
                visits = [pool.submit(visit, number) for number in numbers]
                if name == "stalled":
                    stall(orders, until=visits[-1].done)
                for each in visits:
                    each.result()
                fresh = orders.events()
                events.extend(fresh)
                phases.update({event["hop"]: name for event in fresh if "from" in event})

            # Until each vanguard has been timed, all are used alike.
            phase("warm", range(VISITS, VISITS + 60))
            phase("calm", range(VISITS // 2))
            phase("stalled", range(VISITS // 2, VISITS))
        hops = [
            SimpleNamespace(origin=origin, path=path, role=role, phase=phases[name])
            for name, origin, path, role in circuits_in(events)
            if origin in CLIENTS + HOSTS
        ]
        lines = {relay.pid: network.listing(relay) for relay in network.relays}
        visible = [pid for pid, line in lines.items() if "directory" in line["roles"]]
        yield SimpleNamespace(hops=hops, visible=visible)


def chance_of(squares, freedom):
    """That a chi-square is so large: Wilson and Hilferty's approximation."""
    spread = 2 / (9 * freedom)
    score = ((squares / freedom) ** (1 / 3) - 1 + spread) / math.sqrt(spread)
    return math.erfc(score / math.sqrt(2)) / 2


def assert_by_weight(what, rows, relays):
    """In each row of counts, every relay has had the same chance, as all have one weight."""
    rows = [row for row in rows if row.total() >= 2 * len(relays)]
    assert rows, f"too few {what}"
    due = [row.total() / len(relays) for row in rows]
    squares = sum((row[pid] - n) ** 2 / n for row, n in zip(rows, due) for pid in relays)
    freedom = len(rows) * (len(relays) - 1)
    chance = chance_of(squares, freedom)
    print(f"{sum(r.total() for r in rows)} {what}: {squares:.0f} on {freedom}, chance {chance:.2g}")
    assert chance > CHANCE


def test_no_relay_is_both_a_pin_and_a_visible_hop(seen):
    pins = {hop.path[-1] for hop in seen.hops if len(hop.path) <= 2}
    visible = {hop.path[-1] for hop in seen.hops if len(hop.path) > 2}
    ends = [hop for hop in seen.hops if hop.role]
    own = sum(hop.path[-1] == hop.path[0] for hop in ends)
    print(f"{len(pins)} pins, {len(visible)} visible; {own} of {len(ends)} ended at their guard")
    assert {hop.role for hop in ends} == {"look", "intro", "ride", "meet"}
    assert sum(hop.role == "meet" for hop in ends) >= 2 * VISITS
    assert not pins & visible


@pytest.mark.parametrize("place", ["middles", "rendezvous points", "middles that were used"])
def test_visible_hops_go_by_weight_behind_every_guard_and_vanguard(seen, place):
    """Those that were used leave out any stem that was built and then thrown away."""
    rows = defaultdict(Counter)
    for hop in seen.hops:
        shape = (len(hop.path), hop.role, hop.origin in HOSTS)
        if {
            "middles": shape[:2] == (3, ""),
            "rendezvous points": shape == (3, "meet", False),
            "middles that were used": shape == (4, "meet", True),
        }[place]:
            rows[hop.origin, *hop.path[:2]][hop.path[2]] += 1
    assert_by_weight(place, rows.values(), seen.visible)


def test_a_visitor_who_stalls_changes_no_vanguards_share(seen):
    for host in HOSTS:
        stems = [hop for hop in seen.hops if hop.origin == host and len(hop.path) == 3]
        # Each guard has its own shares, and a busy machine may bring a standby into use.
        ((guard, _),) = Counter(hop.path[0] for hop in stems).most_common(1)
        calm, stalled = (
            Counter(hop.path[1] for hop in stems if (hop.phase, hop.path[0]) == (phase, guard))
            for phase in ("calm", "stalled")
        )
        print(*([counts[pid] for pid in calm + stalled] for counts in (calm, stalled)))
        assert calm and stalled
        both = calm + stalled
        squares = sum(
            (counts[pid] - due) ** 2 / due
            for counts in (calm, stalled)
            for pid in both
            if (due := both[pid] * counts.total() / both.total())
        )
        # A guard that is also a vanguard leaves three, of which the quickest is always taken.
        assert len(both) == 1 or chance_of(squares, len(both) - 1) > CHANCE
