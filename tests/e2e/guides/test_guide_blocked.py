"""docs/guides/blocked.md, behind a router that drops packets and records who was dialled."""

import os
import re
import shlex
import signal
import subprocess
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import Lab, eventually, run
from harness.apps import python_check
from harness.founded import Founded, Place
from harness.guides import Guide
from harness.machines import Internet

PAGE = os.urandom(300_000)


class World:
    """Each node is on a machine of its own. Two guards of each colour listen on port 443."""

    def __init__(self, lab):
        self.internet, self.folder = Internet(lab), lab.folder("world")
        machines = [self.internet.machine() for _ in range(19)]
        places = [Place([f"--advertise={ip}:9400"], {"prefix": m.prefix}) for m, ip, _ in machines]
        self.network = network = Founded(lab, places[0], places[1:])
        self.authority, *ips = self.listed = [ip for _, ip, _ in machines]
        self.relays = dict(zip(ips, network.relays))
        self.lines = {ip: network.listing(relay) for ip, relay in self.relays.items()}
        self.guards = {
            colour: [ip for ip in ips if self.lines[ip]["colour"] == colour]
            for colour in ("amber", "blue")
        }
        self.on_443 = {ip for some in self.guards.values() for ip in some[:2]}
        for ip in self.on_443:
            relay = self.relays[ip]
            relay.stop()
            relay.command = [word.replace(":9400", ":443") for word in relay.command]
            relay.start()
        self.file = self.folder / "public.toml"
        eventually(lambda: self.list_fallbacks().count(":443") == 4, "the relays to move")

    def list_fallbacks(self):
        words = {"network.toml": self.network.file, "./authority": self.network.authority.state}
        Guide("blocked.md", self.folder, words).run("For founders")
        return self.file.read_text()

    def nft(self, *words, **options):
        command = [*self.internet.router.prefix, "nft", *words]
        return subprocess.check_output(command, text=True, **options)

    def censored(self, *drops):
        """A machine whose packets are dropped if they match, and a list of what it has dialled."""
        machine, ip, _ = self.internet.machine()
        table = "t" + ip.replace(".", "_")
        rules = ["tcp flags syn add @dialled { ip daddr }", *(f"{each} drop" for each in drops)]
        body = "".join(f"ip saddr {ip} {rule}; " for rule in rules)
        chain = f"chain pass {{ type filter hook forward priority 0; {body}}}"
        dialled = "set dialled { type ipv4_addr; flags dynamic; }"
        self.nft("-f", "-", input=f"table ip {table} {{ {dialled}; {chain}; }}\n")
        listing = ["list", "set", "ip", table, "dialled"]
        return machine, lambda: set(re.findall(r"11\.\d+\.0\.2", self.nft(*listing)))

    def blocking_all(self):
        return self.censored("ip daddr { " + ", ".join(self.listed) + " }")

    def pins(self, daemon):
        content = (daemon.state / "guards").read_bytes()
        return {ip: content.count(bytes.fromhex(line["id"])) for ip, line in self.lines.items()}


@pytest.fixture(scope="module")
def world(shared_lab):
    with Lab(shared_lab.folder("blocked")) as lab:
        yield World(lab)


def config(lab, section, **words):
    names = {"PROXY": "socks5://USER:PASSWORD@proxy.example.org:1080"}
    replaced = {names.get(name, name): value for name, value in words.items()}
    return ["--config", Guide("blocked.md", lab.folder("config"), replaced).write(section)]


def both_ends(lab, world, machine, *flags):
    site = lab.site({"/": PAGE}, unix=True)
    host = lab.host(world, {80: site}, *flags, prefix=machine.prefix)
    client = lab.client(world, *flags, prefix=machine.prefix)
    ends = SimpleNamespace(host=host, client=client, machine=machine)
    assert visits(ends)
    return ends


def visits(ends):
    with ends.machine.entered():
        return ends.client.curl(f"http://{ends.host.address}/").stdout == PAGE


def await_trouble(daemon, text):
    eventually(lambda: text in daemon.status().get("trouble", ""), f"status to say '{text}'")


def start_proxy(lab, world, scheme):
    """Returns its address, and its URL with the right password."""
    machine, ip, _ = world.internet.machine()
    command = ["microsocks", "-p", "1080", "-u", "me", "-P", "p@ss%"]
    password = "p@ss%25"
    if scheme == "http":
        file, password = lab.folder("proxy") / "conf", "secret"
        file.write_text("Port 1080\nListen 0.0.0.0\nBasicAuth me secret\n")
        command = ["tinyproxy", "-d", "-c", file]
    process = subprocess.Popen([*machine.prefix, *command], stdout=subprocess.DEVNULL)
    lab.callback(process.wait)
    lab.callback(process.kill)
    return SimpleNamespace(ip=ip, url=f"{scheme}://me:{password}@{ip}:1080", process=process)


def start_bridge(lab, world, colour, network=None):
    machine, ip, _ = world.internet.machine()
    guide = Guide("blocked.md", lab.folder("guide"), {"amber": colour, "bridge.example.org": ip})
    words = shlex.split(guide.take("Running a bridge"))[1:]
    bridge = lab.daemon(*words, "--network", (network or world).file, prefix=machine.prefix)
    bridge.ip, bridge.line = ip, eventually(bridge.lines, "the bridge's line")[0]
    return bridge


def transport_of(daemon):
    return int(Path(f"/proc/{daemon.pid}/task/{daemon.pid}/children").read_text())


def test_a_first_start_asks_fallback_relays_and_needs_no_authority(lab, world):
    old, new = (tomllib.loads(file.read_text()) for file in (world.network.file, world.file))
    fallbacks = new.pop("fallback")
    assert new == old
    pinnable = {*world.guards["amber"], *world.guards["blue"]}
    assert {each["addresses"][0].split(":")[0] for each in fallbacks} == pinnable

    machine, dialled = world.censored()
    both_ends(lab, world, machine)
    assert set() < dialled() <= pinnable

    world.network.authority.stop()
    lab.callback(world.network.authority.start)
    both_ends(lab, world, machine)
    without = lab.client(world.network, wait=False, prefix=machine.prefix)
    await_trouble(without, "no authority or relay has answered")


def test_only_port_443_is_open(lab, world):
    walled, _ = world.censored("tcp dport != 443")
    stuck = lab.client(world.network, wait=False, prefix=walled.prefix)
    await_trouble(stuck, "set reachable-ports")

    machine, dialled = world.censored("tcp dport != 443")
    ends = both_ends(lab, world, machine, *config(lab, "When only some ports are open"))
    assert set() < dialled() <= world.on_443

    # A site's scripts can read the page, so it names the settings but not which are set.
    with walled.entered():
        page = stuck.curl(f"http://{ends.host.address}/", http=True).stdout.decode()
    assert "reachable-ports" in page and "has answered" not in page


def test_a_change_of_ports_draws_no_more_guards_than_it_must(lab, world):
    machine, _ = world.censored()
    clients = [lab.client(world, prefix=machine.prefix) for _ in range(8)]
    for client in clients:
        client.stop()
        before = world.pins(client)
        content = (client.state / "guards").read_bytes()
        places = {ip: content.find(bytes.fromhex(line["id"])) for ip, line in world.lines.items()}
        guards = sorted((ip for ip in places if before[ip]), key=places.get)[:6]
        needed = sum(not world.on_443 & set(colour) for colour in (guards[:3], guards[3:]))
        for flag in ("443", "1-65535", "80, 443"):
            client.command = [*client.command[: client.command.index("--state") + 2]]
            client.command.append(f"--reachable-ports={flag}")
            client.start()
            client.wait_until_ready()
            client.stop()
            after = world.pins(client)
            assert all(after[ip] >= before[ip] for ip in before)
            assert sum(after.values()) == sum(before.values()) + needed


@pytest.mark.parametrize("scheme", ["socks5", "http"])
def test_with_a_proxy_nothing_is_dialled_directly(lab, world, scheme):
    proxy = start_proxy(lab, world, scheme)
    machine, dialled = world.censored()
    ends = both_ends(lab, world, machine, *config(lab, "Through a proxy", PROXY=proxy.url))

    wrong = proxy.url.replace("me:", "you:")
    refused = lab.client(world, "--upstream-proxy", wrong, wait=False, prefix=machine.prefix)
    await_trouble(refused, "wants another user name or password")
    proxy.process.kill()
    await_trouble(ends.host, "the upstream proxy cannot be reached")
    ends.client.stop()
    words = [ends.host.address, "--network", world.file, "--state", ends.client.state]
    said = run("browse", *words, status=1, prefix=machine.prefix).stderr
    assert "would dial directly" in said
    time.sleep(3)
    assert dialled() == {proxy.ip}


def test_bridges_get_past_a_firewall_that_drops_every_listed_address(lab, world):
    dead, amber, blue = [start_bridge(lab, world, colour) for colour in ("amber", "amber", "blue")]
    dead.stop()
    machine, dialled = world.blocking_all()
    lines = {"AMBER_LINE": f'{dead.line}", "{amber.line}', "BLUE_LINE": blue.line}
    flags = config(lab, "Through bridges", **lines)
    ends = both_ends(lab, world, machine, *flags)
    assert len(world.network.status()["relays"]) == len(world.relays)
    assert sum(world.pins(ends.host).values()) == 4, "it has vanguards, and has drawn no guard"

    # A transport that dies is started again, on either side, and a bridge's line lasts.
    for daemon in (ends.client, ends.host, blue):
        os.kill(transport_of(daemon), signal.SIGKILL)
    amber.stop()
    amber.start()
    assert eventually(amber.lines) == [amber.line]
    eventually(lambda: visits(ends), "a visit")

    # A bridge never stands in for one of the other colour.
    pair = ["--bridge", dead.line, "--bridge", blue.line]
    alone = lab.client(world, *pair, wait=False, prefix=machine.prefix)
    await_trouble(alone, "no amber guard answers")
    alone.stop()
    blue.stop()
    alone.start()
    await_trouble(alone, "no bridge answers")
    assert "other relays" not in alone.status()["trouble"]
    blue.start()
    eventually(blue.lines)
    assert dialled() == {dead.ip, amber.ip, blue.ip}

    proxy = start_proxy(lab, world, "socks5")
    machine, dialled = world.blocking_all()
    both_ends(lab, world, machine, *flags, "--upstream-proxy", proxy.url)
    assert dialled() == {proxy.ip}

    for given, why in (
        ([amber.line], "none is blue"),
        ([amber.line.replace("amber", "blue"), blue.line], "colour or id is mistyped"),
        ([amber.line, blue.line, blue.line], "given twice"),
    ):
        words = [f"--bridge={line}" for line in given]
        assert why in run("client", "--network", world.file, *words, status=2).stderr
    for program, why in (("missing-program", "cannot be run"), ("true", "has ended")):
        words = [*flags, "--state", lab.folder("state"), "--transport-program", program]
        assert why in run("client", "--network", world.file, *words, status=1).stderr


@pytest.mark.parametrize("thin_end", ["host", "client"])
def test_behind_bridges_a_download_on_a_thin_line_keeps_nobody_out(lab, world, thin_end):
    def serve(stream):
        if stream.recv(1) == b"p":
            return stream.sendall(b"p")
        while True:
            stream.sendall(bytes(1 << 16))

    bridges = [f"--bridge={start_bridge(lab, world, colour).line}" for colour in world.guards]
    home, ip, _ = world.internet.machine()
    away, _, _ = world.internet.machine()
    ends = {"host": ([], away), "client": ([], away), thin_end: (bridges, home)}
    (host_flags, hosts), (client_flags, clients) = ends["host"], ends["client"]
    towards_home = (world.internet.router, "to" + ip.split(".")[1])
    sender, device = (home, "eth0") if thin_end == "host" else towards_home
    # A socket reads this as it connects. One that batches more than the queue holds sends nothing.
    sender.shell(f"ip link set {device} gso_max_segs 1")
    host = lab.host(world, {80: lab.backend(serve, unix=True)}, *host_flags, prefix=hosts.prefix)
    client, address = lab.client(world, *client_flags, prefix=clients.prefix), host.address
    sender.shell(
        f"tc qdisc add dev {device} root handle 1: htb default 1",
        f"tc class add dev {device} parent 1: classid 1:1 htb rate 512kbit",
        f"tc qdisc add dev {device} parent 1:1 bfifo limit 30000",
    )
    received = [0]

    def download(stream):
        with suppress(OSError):
            stream.sendall(b"d")
            while part := stream.recv(1 << 16):
                received[0] += len(part)

    with clients.entered():
        stream = lab.enter_context(client.connect(address, 80, "download"))
        threading.Thread(target=download, args=[stream], daemon=True).start()
        eventually(lambda: received[0] > 500_000, "the download to be under way")
        # How much of the download each answer had to wait behind.
        overtaken = []
        for number in range(3):
            with client.connect(address, 80, str(number)) as visit:
                before = received[0]
                visit.sendall(b"p")
                assert visit.recv(1) == b"p"
                overtaken.append(received[0] - before)
    host.kill()
    assert min(overtaken) < 150_000, overtaken


@pytest.mark.parametrize(
    "flag, why",
    [
        ("--reachable-ports=443,x", "not a whole number"),
        ("--reachable-ports=9-1", "lower port"),
        ("--upstream-proxy=me:hush@127.0.0.1:1080", "give socks5://"),
        (f"--upstream-proxy=http://me:{'hush' * 64}@127.0.0.1:1080", "at most 255 bytes"),
        ("--upstream-proxy=http://me:hush@127.0.0.1", "HOST:PORT"),
        ("--bridge=obfs4 192.0.2.1:443", "give the line"),
        (f"--bridge=obfs4 192.0.2.1:443 {'A' * 40} cert=x iat-mode=0", "not a Lanternhouse bridge"),
    ],
)
def test_a_bad_setting_is_named_and_no_password_is_shown(network, flag, why):
    said = run("client", "--network", network.file, flag, status=2).stderr
    assert why in said and "hush" not in said


def test_an_application_goes_through_a_proxy_or_through_a_transport_that_it_runs(lab, world):
    proxy = start_proxy(lab, world, "socks5")
    machine, dialled = world.censored()
    python_check(lab.folder("app"), world.file, "indirect", proxy.url, prefix=machine.prefix)
    assert dialled() == {proxy.ip}

    bridges = [start_bridge(lab, world, colour) for colour in ("amber", "blue")]
    machine, dialled = world.blocking_all()
    folder = lab.folder("app")
    script = Guide("library.md", folder, {}).take("On a network that blocks it")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*machine.prefix, "sh", "-c", script], cwd=folder, **pipes) as transport:
        port = next(line for line in transport.stdout if line.startswith("CMETHOD ")).split()[3]
        route = ["", port, *(bridge.line for bridge in bridges)]
        python_check(folder, world.file, "indirect", *route, prefix=machine.prefix)
    assert dialled() == {bridge.ip for bridge in bridges}


def test_a_first_start_gets_past_bridges_that_have_no_roster(lab, world, network):
    """The first two serve a network that their machines cannot reach."""
    flags = [
        f"--bridge={start_bridge(lab, world, colour, served).line}"
        for served in (network, world)
        for colour in ("amber", "blue")
    ]
    machine, _ = world.blocking_all()
    both_ends(lab, world, machine, *flags)
