"""Strangers can neither find nor steer a node's pins, and a node keeps to its guards."""

import itertools
import re
import subprocess
import time
from contextlib import suppress
from collections import Counter
from types import SimpleNamespace

import pytest
from harness import Lab, SocksError, eventually, read_all
from harness.clocks import jumping
from harness.founded import Founded, Place
from harness.machines import Internet
from harness.rogues import Rogues

PORT = 9400


def hello(lab):
    return {80: lab.backend(lambda stream: stream.sendall(b"hello"))}


def test_a_new_relay_is_used_only_a_fixed_time_after_its_entry(lab):
    """If it were used as the entry came, the moment would show which relay had brought that."""

    def place():
        return Place(["--advertise", f"127.0.0.1:{lab.port()}"])

    network = Founded(lab, place(), [place() for _ in range(12)], settling="12s", probation="1h")
    address = lab.host(network, hello(lab)).address
    client = lab.client(network)
    not_yet_listed = time.time()
    newcomer = network.start_relay(place())
    users = (str(number) for number in range(10**6))

    def visit_uses_it():
        with client.connect(address, 80, next(users)) as stream:
            assert read_all(stream) == b"hello"
        return newcomer.status().get("handshakes")

    eventually(visit_uses_it)
    assert time.time() - not_yet_listed > 10


def test_a_service_that_never_stays_is_offered_three_rendezvous_points(lab):
    rogues = Rogues(lab, relays=24, spy=True)
    host = lab.host(rogues.network, hello(lab), "--pin-third-hop")
    address, client = host.address, lab.client(rogues.network)
    # Only this host extends from a fourth hop. It joins, never hears so, and refuses the point.
    where = {"link": 3, "outward": False, "cell": 0}
    rogues.order("tamper", {"deed": "flip", "always": True, **where})
    rogues.events()
    meetings = []

    def has_joined_many():
        meetings.extend(e for e in rogues.events() if e.get("subject", "").startswith("meet"))
        cookies = [event["subject"] for event in meetings]
        joined = {e["subject"]: e["pid"] for e in meetings if cookies.count(e["subject"]) > 1}
        return len(joined) >= 7 and joined

    with suppress(SocksError), client.connect(address) as stream:
        stream.sendall(b"anyone there?")
        eventually(has_joined_many)
    assert len(set(has_joined_many().values())) <= 3


def test_a_host_with_an_old_key_says_when_it_has_drawn_new_guards(lab, network):
    host = lab.host(network, hello(lab))

    assert host.address and "warning" not in host.status()
    for lost in ("roster", "guards"):
        host.stop()
        (host.state / lost).unlink()
        host.start()
        assert host.address
        for said in (host.status().get("warning", ""), host.log.read_text()):
            assert ("had no guards" in said) == (lost == "guards")


class World:
    """A network with each node on a machine of its own, and a router that sees every packet."""

    def __init__(self, lab):
        self.lab = lab
        self.internet = Internet(lab)
        machine, self.authority, v6 = self.internet.machine()
        both = [f"--advertise={ip}:{PORT}" for ip in (self.authority, v6)]
        authority = Place(both, {"prefix": machine.prefix})
        self.machines = [self.internet.machine() for _ in range(24)]
        self.network = Founded(lab, authority, [self.place(n) for n in range(24)])
        self.relays = [v4 for _, v4, _ in self.machines]

    def place(self, number):
        machine, v4, _ = self.machines[number]
        return Place([f"--advertise={v4}:{PORT}"], {"prefix": machine.prefix})

    def give_a_third_ipv6(self):
        """Of each colour, so that no luck is needed for there to be a guard."""
        colours = [self.network.listing(relay)["colour"] for relay in self.network.relays]
        for number in sorted(range(24), key=colours.__getitem__)[::3]:
            relay = self.network.relays[number]
            relay.stop()
            relay.command.append(f"--advertise={self.machines[number][2]}:{PORT}")
            relay.start()
            eventually(lambda: relay.status().get("healthy"))

    def origin(self, kind, env=None, **versions):
        machine, ip, _ = self.internet.machine(**versions)
        if kind == "client":
            daemon = self.lab.client(self.network, prefix=machine.prefix, env=env)
        else:
            site = self.lab.site({"/": b"hello"}, unix=True)
            daemon = self.lab.host(self.network, {80: site}, prefix=machine.prefix)
        return SimpleNamespace(daemon=daemon, machine=machine, ip=ip)

    def rules(self, *lines):
        """Replaces what the router does with the packets that it forwards."""
        dialled = "set dialled { type ipv4_addr; flags dynamic; }"
        body = "".join(f"{line}; " for line in lines)
        chain = f"chain pass {{ type filter hook forward priority 0; {body}}}"
        self.nft("-f", "-", input=f"flush ruleset\ntable ip t {{ {dialled}; {chain}; }}\n")

    def dialled(self):
        return set(re.findall(r"11\.\d+\.0\.2", self.nft("list", "set", "ip", "t", "dialled")))

    def nft(self, *words, **options):
        return subprocess.check_output(
            [*self.internet.router.prefix, "nft", *words], text=True, **options
        )

    def stored_guards(self, origin):
        """The addresses of its six guards, which come first in its file."""
        content = (origin.daemon.state / "guards").read_bytes()
        ids = [bytes.fromhex(relay.status()["id"]) for relay in self.network.relays]
        places = sorted(
            (content.find(each), ip) for each, ip in zip(ids, self.relays) if each in content
        )
        return [ip for _, ip in places[:6]]


@pytest.fixture(scope="module")
def shared_world(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("world")) as lab:
        yield World(lab)


@pytest.fixture
def world(shared_world, lab):
    shared_world.lab = lab
    yield shared_world
    shared_world.rules()


def visits(client, address):
    return "error" not in client.daemon.ask("check", f"{address}:80")


def ip_set(ips):
    return "{ " + ", ".join(ips) + " }"


@pytest.mark.parametrize("victim", ["host", "client"])
def test_visits_go_on_when_a_guard_answers_but_reaches_no_relay(world, victim):
    ends = {kind: world.origin(kind) for kind in ("host", "client")}
    address, client = ends["host"].daemon.address, ends["client"]
    assert visits(client, address)
    guards = world.stored_guards(ends[victim])
    cut = ip_set([guards[0], guards[3]])
    stored = (ends[victim].daemon.state / "guards").read_bytes()

    relays = ip_set(world.relays)
    world.rules(f"ip saddr {cut} ip daddr {relays} drop", f"ip saddr {relays} ip daddr {cut} drop")
    began = time.monotonic()
    eventually(lambda: visits(client, address), "a visit", seconds=40)
    print(f"the first visit after the cut ended in {time.monotonic() - began:.1f} s")
    assert all(visits(client, address) for _ in range(10))
    assert "reaches no vanguard" in ends[victim].daemon.log.read_text()
    assert (ends[victim].daemon.state / "guards").read_bytes() == stored

    world.rules()
    eventually(lambda: "reaches a vanguard again" in ends[victim].daemon.log.read_text())


def test_a_host_dials_only_its_guards_through_an_outage_and_without_its_roster(world):
    host = world.origin("host")
    address, client = host.daemon.address, world.origin("client")
    guards = world.stored_guards(host)
    record = f"ip saddr {host.ip} tcp flags syn add @dialled {{ ip daddr }}"
    world.rules(record, f"ip saddr {host.ip} drop", f"ip daddr {host.ip} drop")
    time.sleep(40)
    assert set(guards) >= world.dialled() != set()

    world.rules(record)
    eventually(lambda: visits(client, address))
    host.daemon.stop()
    (host.daemon.state / "roster").unlink()
    host.daemon.start()
    assert host.daemon.address and visits(client, address)
    assert set(guards) >= world.dialled() != set()


def test_machines_with_only_ipv6_work_and_a_move_there_draws_no_more_than_it_must(world):
    world.give_a_third_ipv6()
    hosts = [world.origin("host", v4=False) for _ in range(8)]
    client = world.origin("client", v4=False)
    for host in hosts:
        assert visits(client, eventually(lambda: host.daemon.lines(), seconds=60)[0].split()[1])
        host.daemon.stop()

    # A host would first wait for hours, so clients move.
    address = world.origin("host").daemon.address
    clock = world.lab.folder("clock") / "offset"
    env = jumping(clock) | {"FAKETIME_NO_CACHE": "1"}
    has_v6 = {ip for line, ip in lines_of(world, world.relays) if len(line["addresses"]) == 2}

    def draws_needed(client):
        guards = world.stored_guards(client)
        return sum(not has_v6 & set(colour) for colour in (guards[:3], guards[3:]))

    # One that has a guard of each colour with IPv6, and one that has not.
    chosen = {}
    while len(chosen) < 2:
        client = world.origin("client", env)
        if chosen.setdefault(draws_needed(client) > 0, client) is not client:
            client.daemon.stop()
    clients = list(chosen.values())
    needs = [draws_needed(client) for client in clients]
    before = [pins_of(world, client) for client in clients]
    for client in clients:
        client.machine.shell("ip -4 address flush dev eth0")
    offsets = itertools.count(10, 10)

    def wait_a_minute():
        # In steps too short to pass for a sleep. A request wakes each client to its timers.
        for _ in range(6):
            clock.with_suffix(".new").write_text(f"+{next(offsets)}")
            clock.with_suffix(".new").replace(clock)
            for client in clients:
                client.daemon.status()

    wait_a_minute()
    eventually(lambda: visits(chosen[False], address), "a visit through the old guards")
    assert [pins_of(world, client) for client in clients] == before

    for _ in range(7):
        wait_a_minute()
    for client, pins, needed in zip(clients, before, needs):
        eventually(lambda: visits(client, address) or wait_a_minute())
        eventually(lambda: all(client.daemon.status()["ready_stems"].values()), "both colours")
        after = pins_of(world, client)
        assert after >= pins and after.total() == pins.total() + needed


def pins_of(world, origin):
    content = (origin.daemon.state / "guards").read_bytes()
    ids = [bytes.fromhex(relay.status()["id"]) for relay in world.network.relays]
    return Counter({each: content.count(each) for each in ids})


def lines_of(world, ips):
    return [(world.network.listing(world.network.relays[world.relays.index(ip)]), ip) for ip in ips]
