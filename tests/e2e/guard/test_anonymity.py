"""What relays can see and keep, and where a client's traffic goes.

Each client and host dials from a loopback address of its own. $LH_VISITS sets the length of the
longest test.
"""

import base64
import os
import re
import socket
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import SocksError, eventually, read_all, run
from harness.rogues import Rogues

VISITS = int(os.environ.get("LH_VISITS", 240))


@pytest.fixture(params=[[], ["--separate-hello=false"]], ids=["by default", "riding"])
def hello(request):
    """The flags for each way of introducing."""
    return request.param


def client_ip(number):
    return f"127.201.77.{number + 101}"


def host_ip(number):
    return f"127.202.88.{number + 101}"


def start_hosts(lab, network, count, *flags):
    backend = lab.backend(lambda stream: stream.sendall(b"hello"))
    hosts = [lab.host(network, {80: backend}, *flags, "--source", host_ip(n)) for n in range(count)]
    return [host.address for host in hosts]


def visit(client, address, user=None):
    with client.connect(address, 80, user) as stream:
        assert read_all(stream) == b"hello"


class Trace:
    """The records of all the relays, put together, which show where every circuit came from."""

    def __init__(self, events):
        before = {e["next"]: e["hop"] for e in events if "next" in e}
        arrivals = {e["hop"]: e for e in events if "from" in e}
        # For each lookup, introduction point and rendezvous: (origin, the relay next to it).
        self.ends = defaultdict(set)
        for event in events:
            if event.get("subject"):
                hop = event["hop"]
                while hop in before:
                    hop = before[hop]
                origin = arrivals[hop]["from"].rpartition(":")[0]
                assert origin.startswith("127.20"), f"lost the trail of {event}"
                self.ends[event["subject"]].add((origin, arrivals[hop]["pid"]))

    def meetings(self):
        return sum(name.startswith("meet") and len(ends) > 1 for name, ends in self.ends.items())

    def overlaps(self):
        """Each relay that carried a step of a client's visit, and any circuit of that host's."""
        guards = defaultdict(set)
        for origin, relay in set().union(*self.ends.values()):
            guards[origin].add(relay)
        return {
            (subject.split()[0], client, host, relay)
            for subject, ends in self.ends.items()
            for client, relay in ends
            for host, _ in ends
            if client.startswith("127.201.") and host.startswith("127.202.")
            if relay in guards[host]
        }


def stop_riding(client, addresses):
    """With a key for a service, a client introduces itself at a listed point and not at a seat."""
    for address in addresses:
        run("client", "key", "--state", client.state, address)


def test_no_relay_is_next_to_both_ends_of_a_visit(lab, hello):
    rogues = Rogues(lab, relays=12, spy=True)
    addresses = start_hosts(lab, rogues.network, max(4, VISITS // 500), *hello)
    count = max(6, VISITS // 250)
    clients = [lab.client(rogues.network, *hello, "--source", client_ip(n)) for n in range(count)]

    def one(number):
        # Credentials of its own make it a whole visit: lookup, introduction and rendezvous.
        visit(clients[number % count], addresses[number // count % len(addresses)], str(number))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(one, range(VISITS)))
    trace = Trace(rogues.events())
    print(f"traced {trace.meetings()} meetings of {count} clients and {len(addresses)} hosts")
    assert trace.meetings() >= VISITS
    assert not trace.overlaps()


def test_two_visits_by_one_client_share_nothing_past_the_guard(lab, hello):
    rogues = Rogues(lab, relays=12, spy=True)
    addresses = start_hosts(lab, rogues.network, 4, *hello)
    client = lab.client(rogues.network, *hello, "--source", client_ip(0))
    events = []
    # The visits that each hop, trunk and key on the client's paths has served.
    served = defaultdict(set)
    for number in range(24):
        visit(client, addresses[number % 4], str(number))
        new = rogues.events()
        events += new
        before = {e["next"]: e["hop"] for e in events if "next" in e}
        arrivals = {e["hop"]: e for e in events if "from" in e}
        for event in new:
            path = [event["hop"]] if event.get("subject") else []
            while path and path[0] in before:
                path.insert(0, before[path[0]])
            if path and arrivals[path[0]]["from"].startswith(client_ip(0)):
                for position, hop in enumerate(path):
                    for kind in {"hop", "trunk", "key"} & set(arrivals[hop]):
                        served[position, kind, arrivals[hop][kind]].add(number)
    shared = {(position, kind) for (position, kind, _), visits in served.items() if len(visits) > 1}
    # The guard's trunk shows that sharing would be seen.
    assert shared == {(0, "trunk")}
    assert sum(key[:2] == (1, "trunk") for key in served) >= 24
    keys = [e["key"] for e in events if "key" in e]
    assert len(set(keys)) == len(keys)


def test_that_check_fails_when_clients_ignore_colours(lab):
    rogues = Rogues(lab, relays=12, spy=True)
    # So that both ways of introducing are seen.
    ride = "--separate-hello=false"
    addresses = start_hosts(lab, rogues.network, 4, ride)
    rogues.order("colour-blind")
    events = []
    # A client has a host's guard about one time in six, so 80 pass unseen once in two million.
    for number in range(80):
        client = lab.client(
            rogues.network, ride, "--source", client_ip(number), **rogues.as_rogue()
        )
        for turn in range(48):
            if turn == 24:
                stop_riding(client, addresses)
            visit(client, addresses[turn % 4], str(turn))
        client.stop()
        events += rogues.events()
        if {step for step, *_ in Trace(events).overlaps()} == {"look", "intro", "ride", "meet"}:
            return
    pytest.fail("no overlap was found")


def spellings(raw):
    return [raw, raw.hex().encode(), raw.hex().upper().encode(), base64.b64encode(raw)[:-4]]


def ip_forms(ip):
    raw = socket.inet_aton(ip)
    return [ip.encode(), raw, raw[::-1], raw.hex().encode(), raw.hex().upper().encode()]


def address_forms(address):
    name = address.removesuffix(".lantern")
    key = base64.b32decode(name.upper())[:32]
    return [name[:20].encode(), name[:20].upper().encode(), *spellings(key)]


def files_holding(forms, folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return [path for path in files if any(map(path.read_bytes().__contains__, forms))]


def test_no_log_or_disk_holds_an_origin_or_an_address(lab):
    network = lab.network("--log-level", "debug", relays=12)
    backend = lab.backend(lambda stream: stream.sendall(b"hello"))
    host = lab.host(network, {80: backend}, "--source", host_ip(0))
    client = lab.client(network, "--source", client_ip(0))
    address = host.address
    for number in range(20):
        visit(client, address, str(number))
    # Errors are where addresses get logged: bad greetings, and origins that vanish.
    for node in network.nodes():
        for junk in (b"", b"GET / HTTP/1.1\r\n\r\n", b"\x04" + bytes(1344)):
            with socket.create_connection(("127.0.0.1", node.port), 60, (client_ip(0), 0)) as s:
                s.sendall(junk)
    host.kill()
    with pytest.raises(SocksError):
        visit(client, address, "late")
    client.kill()
    for node in network.nodes():
        (network.folder / f"{node.name}.status").write_text(str(node.status()))
    network.down()

    forms = [*ip_forms(client_ip(0)), *ip_forms(host_ip(0)), *address_forms(address)]
    assert files_holding(forms, network.folder) == []
    # The search finds what is there: the host printed its address, and the roster holds 127.0.0.1.
    assert files_holding(address_forms(address), host.state.parent)
    assert files_holding([socket.inet_aton("127.0.0.1")], network.relays()[0].state)


def destinations(trace):
    """Every address that was dialled or sent to, from strace's output."""
    calls = re.findall(r"\b(?:connect|sendto|sendmsg|sendmmsg)\(.*sa_family.*", trace)
    inet = r'htons\((\d+)\), sin_addr=inet_addr\("([\d.]+)"'
    return {f"{m[2]}:{m[1]}" if (m := re.search(inet, call)) else call for call in calls}


def test_a_client_resolves_nothing_and_dials_only_the_network(lab, network, tmp_path):
    bait = lab.backend(lambda stream: stream.sendall(b"bait"))
    port = int(bait.target.rpartition(":")[2])
    (address,) = start_hosts(lab, network, 1)
    log = tmp_path / "trace"
    strace = ["strace", "-D", "-f", "-e", "trace=%network,openat,write,close", "-o", str(log)]
    # LeakSanitizer cannot run under a tracer.
    client = lab.client(network, prefix=strace, env={"LSAN_OPTIONS": "detect_leaks=0"})

    visit(client, address)
    # Each of these that means anything at all means the bait.
    for name in ("localhost", "127.0.0.1", "[::ffff:127.0.0.1]", "2130706433", "x.lantern"):
        with pytest.raises(SocksError):
            client.connect(name, port)
        # curl sends an IP address to a SOCKS proxy as a number, and not as a name.
        for options, http in (([], False), ([], True), (["--proxytunnel"], True)):
            assert client.curl(f"http://{name}:{port}/", "--fail", *options, http=http).returncode
    client.stop()

    eventually(lambda: re.search(rf"(?m)^{client.pid} +\+\+\+ exited", log.read_text()))
    trace = log.read_text()
    assert destinations(trace)
    assert destinations(trace) <= {node.listen for node in network.nodes()}
    # A datagram socket that is connected and at once closed asks for a route, and sends nothing.
    calls = "".join(re.findall(rf"(?m)^{client.pid} +(.*\n)", trace))
    calls = re.sub(r" <unfinished ...>\n<... \w+ resumed>", "", calls)
    asks_for_route = (
        r"socket\(\S+ SOCK_DGRAM.* = (\d+)\nconnect\(\1, .*\n"
        r"(?:getsock(?:opt|name).*\n)?close\(\1\)"
    )
    # And this kind reaches only the kernel, which tells of callers' users and of new routes.
    asks_kernel = re.findall(r"socket\(AF_NETLINK, \S+ NETLINK_(?:SOCK_DIAG|ROUTE)\)", calls)
    assert trace.count("SOCK_DGRAM") == len(re.findall(asks_for_route, calls) + asks_kernel)
    assert not re.search(r"SOCK_RAW|/etc/(resolv.conf|hosts|nsswitch)", trace)
    assert not bait.connections


@pytest.mark.parametrize(
    "source, cause, status", [("127.0.0.1:9", "no port", 2), ("192.0.2.1", "not have", 1)]
)
def test_a_bad_source_is_named(network, tmp_path, source, cause, status):
    flags = ["--network", network.file, "--state", tmp_path / "state", "--source", source]
    assert cause in run("client", *flags, status=status).stderr
