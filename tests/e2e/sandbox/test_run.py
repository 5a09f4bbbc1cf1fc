"""`lanternhouse run`, and who may use a client's keys and forwards."""

import os
import queue
import select
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import textwrap
import time
from pathlib import Path

import pytest
from harness import (
    BINARY, PATIENCE, Host, SocksError, echo, eventually, read_all, read_exactly, run
)
from harness.program import ROOT

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")


def python(script, *arguments):
    return ["/usr/bin/python3", "-uc", textwrap.dedent(script), *map(str, arguments)]


def inside(client, *program, **options):
    return run("run", "--state", client.state, "--", *program, **options)


def start(lab, client, *words, **options):
    command = [str(word) for word in (BINARY, "run", "--state", client.state, *words)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = lab.enter_context(subprocess.Popen(command, text=True, **pipes, **options))
    lab.callback(process.kill)
    return process


@pytest.fixture
def open_folder(lab):
    """One that every user can enter, with a copy of the program."""
    folder = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    folder.chmod(0o777)
    shutil.copy(BINARY, folder)
    return folder


def test_programs_reach_a_service_with_no_proxy_setting(lab, network, client):
    page = os.urandom(3 << 20).hex()
    address = lab.host(network, {80: lab.site({"/": page.encode()})}).address
    assert inside(client, "curl", "-sS", f"http://www.{address.upper()}/").stdout == page
    # It is linked statically, so nothing can be slipped into it.
    busybox = ROOT / "build/servers/bin/busybox"
    assert inside(client, busybox, "wget", "-qO-", f"http://{address}/").stdout == page


def test_a_program_gets_its_arguments_as_they_were_given(client):
    words = ['[{"id":1}]', "[1,2]", "[]", "[ -d / ]", "", "--", "++", "{}", "%%", "--help"]
    assert inside(client, "printf", "%s\n", *words).stdout.split("\n")[:-1] == words


def test_what_follows_the_programs_name_is_the_programs(client):
    words = ["--user", "nobody", "--config", "a.toml", "--json", "-h", "--", "--state=", "a="]
    seen = run("run", "--state", client.state, "printf", "%s\n", *words)
    assert seen.stdout.splitlines() == words


def test_host_is_passed_on_only_if_it_names_no_machine(client):
    for value in ("x.lantern", "x.lantern:22", "0.0.0.0", "tips1", "tips1.lantern.example"):
        seen = inside(client, "sh", "-c", "printf %s. $HOST", prefix=["env", f"HOST={value}"])
        assert seen.stdout == ("." if "tips1" in value else f"{value}.")


def test_nothing_else_resolves_or_connects(lab, client):
    backend = lab.backend(echo)
    script = """
        import errno, socket, sys
        def outcome(action):
            try:
                action()
            except socket.gaierror:
                return "unknown"
            except OSError as error:
                return errno.errorcode[error.errno]
        def datagram(to):
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(b"x", to)
        for name in ("example.org", "a" * 56 + ".lantern"):
            print(outcome(lambda: socket.getaddrinfo(name, 80)))
        for to in (("127.0.0.1", int(sys.argv[1])), ("192.0.2.1", 80), ("2001:db8::1", 80)):
            print(outcome(lambda: socket.create_connection(to)))
        print(outcome(lambda: datagram(("192.0.2.1", 123))))
        print(outcome(lambda: socket.create_connection(("10.192.0.9", 80)).recv(1)))
        print(socket.gethostname(), *(name for _, name in socket.if_nameindex() if "0" not in name))
    """
    lines = inside(client, *python(script, backend.target.split(":")[1])).stdout.splitlines()
    assert lines[:4] == ["unknown", "unknown", "ECONNREFUSED", "ENETUNREACH"]
    assert lines[4] in ("ENETUNREACH", "EADDRNOTAVAIL", "EAFNOSUPPORT")
    assert lines[5:] == ["ENETUNREACH", "ECONNRESET", "localhost lo"]
    assert not backend.connections


@needs_root
def test_daemons_in_run_are_hidden_and_root_cannot_leave(lab, client):
    folder = Path(lab.enter_context(tempfile.TemporaryDirectory(dir="/run")))
    (folder / "resolver").touch()
    inside(client, "test", "-d", folder, "-a", "!", "-e", folder / "resolver")
    run("run", "--state", client.state, "--keep", folder, "--", "test", "-e", folder / "resolver")
    resolver = inside(client, "cat", "/etc/resolv.conf").stdout
    assert resolver == "nameserver 127.0.0.1\n" * 3 + "options timeout:6 attempts:5\n"
    assert "hosts: files dns\n" in inside(client, "cat", "/etc/nsswitch.conf").stdout
    outside = f"--net=/proc/{os.getpid()}/ns/net"
    for words in (["nsenter", outside, "true"], ["umount", "-l", "/run"]):
        assert inside(client, *words, status=None).returncode != 0
    assert (folder / "resolver").exists()


@needs_root
def test_root_cannot_leave_by_capabilities_that_it_inherits(client):
    """Some container engines, and a unit's AmbientCapabilities, start a program so."""
    heir = ["setpriv", "--inh-caps=+sys_admin,+sys_ptrace,+net_admin", BINARY, "run"]
    words = [*heir, "--state", client.state, "--", "umount", "-l", "/run"]
    assert "umount:" in subprocess.run(words, capture_output=True, text=True).stderr


@needs_root
def test_it_needs_no_root(lab, network, open_folder):
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    shutil.copy(network.file, open_folder)
    (open_folder / "network.toml").chmod(0o644)
    own = [*NOBODY, "sh", "-c", 'shift; exec "$0" "$@"', str(open_folder / "lanternhouse")]
    flags = ["--network", open_folder / "network.toml", "--socks=off", "--http=off"]
    client = lab.daemon("client", *flags, folder=open_folder, prefix=own)
    eventually(lambda: "ready" in client.lines(), "the client")
    script = f"id -u; curl -sS http://{address}/"
    done = inside(client, "sh", "-c", script, prefix=own, cwd=open_folder)
    assert done.stdout == "65534\nhello"


@needs_root
def test_it_refuses_to_start_what_it_cannot_confine(client, tmp_path):
    limit = "echo 0 > /proc/sys/user/max_net_namespaces"
    no_nft = "mount --bind /bin/false /usr/sbin/nft"
    for harm in (limit, no_nft):
        prefix = ["unshare", "-Urm", "sh", "-c", harm + '; exec "$@"', "sh"]
        done = inside(client, "touch", tmp_path / "ran", prefix=prefix, status=1)
        assert "cannot be confined" in done.stderr and not (tmp_path / "ran").exists()


def test_it_ends_as_its_program_does(lab, client, tmp_path):
    done = inside(client, "sh", "-c", "cat; pwd; exit 7", input="in ", cwd=tmp_path, status=7)
    assert done.stdout == f"in {tmp_path}\n"
    inside(client, "no-such-program", status=127)
    # A job in a shell's background inherits an ignored SIGINT.
    sleeper = ["env", "--default-signal", "sh", "-c", "echo; exec sleep 1000"]
    for number in (signal.SIGTERM, signal.SIGINT):
        process = start(lab, client, "--", *sleeper)
        process.stdout.readline()
        process.send_signal(number)
        assert process.wait(PATIENCE) == 128 + number
    assert "no client is running" in run("run", "--state", tmp_path, "true", status=1).stderr
    for publish in ("25", "0=unix:x", "25=192.0.2.1:25"):
        run("run", "--state", client.state, "--publish", publish, "true", status=2)


def test_what_a_program_sent_last_arrives(lab, network, client):
    heard = queue.Queue()
    address = lab.host(network, {7: lab.backend(lambda s: heard.put(read_all(s)))}).address
    script = "import socket, sys; socket.create_connection((sys.argv[1], 7)).sendall(b'x' * 10**6)"
    inside(client, *python(script, address))
    assert heard.get(timeout=PATIENCE) == b"x" * 10**6


def test_a_broken_stream_is_a_reset_and_a_new_client_is_used(lab, network):
    address = lab.host(network, {7: lab.backend(echo)}).address
    client = lab.client(network)
    script = """
        import socket, sys
        for port in (8, 7, 7):
            stream = socket.create_connection((sys.argv[1], port))
            try:
                stream.sendall(b"hello")
                while got := stream.recv(5):
                    print(got.decode())
            except ConnectionResetError:
                print("reset")
            if port == 7:
                input()
    """
    process = start(lab, client, "--", *python(script, address))
    assert [process.stdout.readline() for _ in range(2)] == ["reset\n", "hello\n"]
    client.kill()
    assert process.stdout.readline() == "reset\n"
    print(file=process.stdin, flush=True)
    client.start()
    assert process.stdout.readline() == "hello\n"


SERVER = """
    import socket, threading
    def serve(stream, peer):
        stream.sendall(peer.ljust(16).encode())
        try:
            while stream.recv(100):
                pass
            print("end")
        except ConnectionResetError:
            print("reset")
        stream.close()
    listener = socket.create_server(("", 22))
    print("listening")
    while True:
        stream, (peer, _) = listener.accept()
        threading.Thread(target=serve, args=(stream, peer)).start()
"""


@pytest.mark.parametrize("unix", [False, True])
def test_a_published_port_has_visitors_who_are_not_local(lab, network, client, open_folder, unix):
    outside = f"unix:{open_folder}/socket" if unix else f"127.0.0.1:{lab.port()}"
    go = open_folder / "go"
    wait = f'while [ ! -e {go} ]; do sleep 0.1; done; exec "$@"'
    publish = ["--publish", f"22={outside}"]
    server = start(lab, client, *publish, "--", "sh", "-c", wait, "sh", *python(SERVER))
    host = lab.host(network, {22: outside})
    target = f"{host.address}:22"
    assert client.ask("check", target)["error"] == "refused"
    go.touch()
    assert server.stdout.readline() == "listening\n"

    def visit(user):
        stream = lab.enter_context(eventually(lambda: try_connect(client, host.address, 22, user)))
        return stream, read_exactly(stream, 16).decode().strip()

    (first, source), (_, same), (_, other) = visit("a"), visit("a"), visit("b")
    for address in (source, same, other):
        assert address.startswith("100.") and 64 <= int(address.split(".")[1]) < 128
    assert source != other and (unix or source == same)
    first.shutdown(socket.SHUT_WR)
    assert server.stdout.readline() == "end\n"
    host.kill()
    assert server.stdout.readline().strip() in ("reset", "resetreset")


def try_connect(client, *arguments):
    try:
        return client.connect(*arguments)
    except SocksError:
        return None


def test_each_session_has_its_own_address_at_a_loopback_backend(lab, network, client):
    backend = lab.backend(lambda stream: stream.sendall(stream.getpeername()[0].encode()))
    address = lab.host(network, {7: backend}).address
    sources = [read_all(client.connect(address, 7, user)) for user in "aabcd"]
    assert sources[0] == sources[1] and len(set(sources)) == 4
    assert not any(source.startswith(b"127.0.") for source in sources)


@needs_root
def test_each_user_has_a_session_of_their_own(lab, network, client):
    def tell_source(stream):
        stream.recv(1000)
        stream.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + stream.getpeername()[0].encode())

    url = f"http://{lab.host(network, {80: lab.backend(tell_source)}).address}/"
    curl = ["curl", "-qsf", "--noproxy", "", "--proxy", f"socks5h://127.0.0.1:{client.socks_port}"]
    sources = [subprocess.check_output(["setpriv", f"--reuid={n}", *curl, url]) for n in "1120"]
    assert sources[0] == sources[1] and len(set(sources)) == 3


def start_forward(lab, client, *words):
    folder = lab.folder("connect")
    (folder / "state").symlink_to(client.state)
    eventually(lab.daemon("connect", *words, folder=folder).lines, "the forward to listen")


def test_forwards_wait_for_a_client_and_outlive_it(lab, network):
    target = lab.host(network, {7: lab.backend(echo)}).address + ":7"
    own, by_command = lab.port(), lab.port()
    config = lab.folder("config") / "client.toml"
    config.write_text(f'forward = ["127.0.0.1:{own} = {target}"]')
    client = lab.client(network, "--config", config)
    client.stop()
    words = [target, "--listen", f"127.0.0.1:{by_command}"]
    start_forward(lab, client, *words)
    for _ in range(2):
        early = lab.enter_context(socket.create_connection(("127.0.0.1", by_command), PATIENCE))
        early.sendall(b"early")
        client.start()
        assert read_exactly(early, 5) == b"early"
        with socket.create_connection(("127.0.0.1", own), PATIENCE) as stream:
            stream.sendall(b"own")
            assert read_exactly(stream, 3) == b"own"
        client.kill()
        with pytest.raises(ConnectionResetError):
            read_all(early)


@needs_root
def test_only_those_whom_the_owner_allows_use_its_keys(lab, network, open_folder):
    config = lab.folder("config") / "host.toml"
    site = lab.site({"/": b"secret"}).target
    config.write_text(f'[[service]]\nname = "default"\nprivate = true\nports.80 = "{site}"')
    folder = lab.folder("host")
    host = lab.own(Host(folder, ["serve", "--network", network.file, "--config", config]))
    target = f"{host.address}:80"
    forward, by_command = lab.port(), lab.port()
    client = lab.client(network, "--forward", f"127.0.0.1:{forward}={target}")
    key = run("client", "key", "--state", client.state, host.address).stdout.split()[-1]
    run("service", "allow", "--state", host.state, "default", "owner", key)
    start_forward(lab, client, target, f"--listen=127.0.0.1:{by_command}")

    def pages(*prefix):
        url = f"http://{host.address}/"
        ways = [
            ["--proxy", f"socks5h://127.0.0.1:{client.socks_port}", url],
            ["--proxy", f"http://127.0.0.1:{client.http_port}", url],
            [f"http://127.0.0.1:{forward}/"],
            [f"http://127.0.0.1:{by_command}/"],
        ]
        curl = [*prefix, "curl", "-qsf", "--noproxy", ""]
        return [subprocess.run([*curl, *way], capture_output=True).stdout for way in ways]

    eventually(lambda: pages() == [b"secret"] * 4, "the owner's visits")
    assert pages(*NOBODY) == [b""] * 4
    client.stop()
    client.command += ["--keys-for", "nobody"]
    client.start()
    client.wait_until_ready()
    assert pages(*NOBODY) == [b"secret"] * 4
    assert pages("setpriv", "--reuid=1") == [b""] * 4

    # A Unix socket that its owner has opened to others gives them no more.
    client.stop()
    socks = open_folder / "socks"
    flags = ["--network", network.file, f"--socks=unix:{socks}", "--framed", "--http=off"]
    eventually(lab.daemon("client", *flags, folder=client.state.parent).lines, "the client")
    socks.chmod(0o666)
    curl = ["curl", "-qsf", "--noproxy", "", "-x", f"socks5h://localhost{socks}", host.address]
    eventually(lambda: subprocess.run(curl, capture_output=True).stdout == b"secret")
    refused = subprocess.run([*NOBODY, *curl], capture_output=True)
    assert (refused.returncode, refused.stdout) == (97, b"")


def test_a_burst_waits_for_room_in_a_published_servers_backlog(lab, client):
    server = """
import socket, time
listener = socket.create_server(("127.0.0.1", 25), backlog=1)
print("listening")
while True:
    with listener.accept()[0] as stream:
        time.sleep(0.02)
        stream.sendall(b"220")
"""
    place = ("127.0.0.1", lab.port())
    program = start(lab, client, "--publish", f"25=127.0.0.1:{place[1]}", "--", *python(server))
    assert program.stdout.readline() == "listening\n"
    first = lab.enter_context(socket.socket())
    eventually(lambda: first.connect_ex(place) == 0, "the published port")
    visitors = [lab.enter_context(socket.create_connection(place, PATIENCE)) for _ in range(60)]
    assert [read_all(visitor) for visitor in visitors] == [b"220"] * 60


def test_a_crowd_does_not_starve_a_visitor_whose_accept_was_deferred(lab, client):
    server = """
import socket, time
listener = socket.create_server(("127.0.0.1", 25), backlog=1)
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 600)
print("listening")
input()
while True:
    with listener.accept()[0] as stream:
        stream.sendall(stream.recv(1))
    time.sleep(0.5)
"""
    place = ("127.0.0.1", lab.port())
    program = start(lab, client, "--publish", f"25=127.0.0.1:{place[1]}", "--", *python(server))
    assert program.stdout.readline() == "listening\n"
    late = [lab.enter_context(socket.socket()) for _ in range(2)]
    for visitor in late:
        eventually(lambda: visitor.connect_ex(place) == 0, "the published port")
    crowd = [lab.enter_context(socket.create_connection(place, PATIENCE)) for _ in range(60)]
    for group in (crowd, late):
        for visitor in group:
            visitor.sendall(b"?")
        time.sleep(0.5)  # For `run` to pass it on.
    print(file=program.stdin, flush=True)
    for visitor in late:
        assert select.select([visitor, crowd[-1]], [], [], PATIENCE)[0] == [visitor]
        assert visitor.recv(1) == b"?"


@pytest.mark.parametrize("address", ["127.0.0.1", "::1"])
def test_localhost_leads_to_either_loopback_address(client, address):
    script = """
        import socket, sys
        family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
        listener = socket.create_server((sys.argv[1], 25), family=family)
        print(socket.create_connection(("localhost", 25)).getpeername()[0])
    """
    assert inside(client, *python(script, address)).stdout.split() == [address]


def test_connect_inside_run_says_why_it_cannot_work(lab, network, client):
    target = lab.host(network, {7: lab.backend(lambda stream: None)}).address + ":7"
    state = ["--state", client.state]
    done = run("run", *state, "--", BINARY, "connect", *state, target, status=1, input="")
    assert "another network namespace" in done.stderr


def test_a_waiting_visitor_is_forgotten_only_if_it_was_cut(lab, client):
    server = """
import socket, time
listener = socket.create_server(("127.0.0.1", 25), backlog=0)
filler = socket.create_connection(("127.0.0.1", 25))
print("listening")
input()
time.sleep(2)  # For `run` to see the resets.
listener.accept()
print(listener.accept()[0].recv(99))
"""
    place = ("127.0.0.1", lab.port())
    program = start(lab, client, "--publish", f"25=127.0.0.1:{place[1]}", "--", *python(server))
    assert program.stdout.readline() == "listening\n"
    for message in (b"cut", b"whole"):
        with socket.socket() as host:
            eventually(lambda: host.connect_ex(place) == 0, "the published port")
            host.sendall(message)
            if message == b"whole":
                host.shutdown(socket.SHUT_WR)
            host.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert program.communicate("\n", PATIENCE)[0] == "b'whole'\n"


def test_publishing_on_the_one_ipv6_loopback_address_is_refused(tmp_path):
    words = ["run", "--state", tmp_path, "--publish=70=[::1]:7000", "--", "true"]
    assert "127.0.0.0/8" in run(*words, status=2).stderr
