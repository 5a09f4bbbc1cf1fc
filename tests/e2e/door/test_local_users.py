"""Each local user gets their own keys and sessions, by every way into a client."""

import json
import os
import queue
import socket
import subprocess
import time

import pytest
from harness import PATIENCE, eventually, read_all, run
from harness.enclosed import Talk, as_user, client_of, inside, needs_root, open_folder, python
from harness.guides import Guide
from harness.known import known_issue, promised
from harness.machines import Internet

OWNER, ANN, BOB = 4001, 4002, 4003
OUTCOME = """
    import os, socket, sys
    for user in sys.argv[3:]:
        os.seteuid(int(user))
        try:
            stream = socket.create_connection((sys.argv[1], int(sys.argv[2])))
            print(stream.makefile().read())
        except ConnectionResetError:
            print("reset")
        os.seteuid(os.getuid())
"""


def private_service(lab, network, client, handler, prefix=()):
    host = lab.host(network, {80: lab.backend(handler)}, "--private")
    key = run("client", "key", "--state", client.state, host.address, prefix=prefix).stdout
    run("service", "allow", "--state", host.state, "default", "owner", key.split()[-1])
    eventually(lambda: "error" not in client.ask("check", host.address), "the private service")
    return host.address


def forward(lab, client, target, prefix=(), folder=None):
    folder, port = folder or lab.folder("connect"), lab.port()
    (folder / "state").symlink_to(client.state)
    listen = f"--listen=127.0.0.1:{port}"
    daemon = lab.daemon("connect", target, listen, folder=folder, prefix=prefix)
    eventually(daemon.lines, "the forward to listen")
    return daemon, port


def send_and_close(port, text, prefix=()):
    subprocess.check_call([*prefix, "bash", "-c", f"echo {text} > /dev/tcp/127.0.0.1/{port}"])


def tell_source(stream):
    stream.sendall(stream.getpeername()[0].encode())


def kernel_names_the_user_of_a_closed_socket():
    """Older ones show every closed socket as root's."""
    script = """
        import socket
        with socket.create_server(("127.0.0.1", 0)) as listener:
            with socket.create_connection(listener.getsockname()) as stream:
                stream.setblocking(False)
                own = "%04X" % stream.getsockname()[1]
                stream.send(bytes(1 << 25))
            rows = [line.split() for line in open("/proc/net/tcp")]
            print(*(row[7] for row in rows if row[1].endswith(own) and row[3] == "04"))
    """
    return subprocess.check_output([*as_user(ANN), *python(script)], text=True).strip() == str(ANN)


@needs_root
def test_a_forward_knows_who_wrote_and_closed_at_once(lab, network):
    if not kernel_names_the_user_of_a_closed_socket():
        pytest.skip("this kernel forgets who closed a socket, which is a known issue")
    client, prefix = client_of(lab, network, OWNER)
    heard = queue.Queue()
    address = private_service(lab, network, client, lambda s: heard.put(read_all(s)), prefix)
    daemon, port = forward(lab, client, f"{address}:80")
    daemon.pause()
    for user in (ANN, OWNER, 0) * 3:
        send_and_close(port, user, as_user(user))
    daemon.resume()

    def refused():
        return daemon.log.read_text().count("key_missing")

    eventually(lambda: heard.qsize() + refused() == 9, "each message's outcome")
    assert sorted(map(int, heard.queue)) == [0] * 3 + [OWNER] * 3


@needs_root
def test_no_two_users_share_a_session(lab, network):
    heard = queue.Queue()
    backend = lab.backend(lambda s: heard.put((s.getpeername()[0], read_all(s))))
    address = lab.host(network, {80: backend}).address
    client, _ = client_of(lab, network, OWNER)
    daemon, port = forward(lab, client, f"{address}:80")
    daemon.pause()
    for user in (0, OWNER, ANN, BOB):
        send_and_close(port, user, as_user(user))
    daemon.resume()
    assert len({heard.get(timeout=PATIENCE)[0] for _ in range(4)}) == 4

    address = lab.host(network, {80: lab.backend(tell_source)}).address
    curl = ["curl", "-qs", "--http0.9", "--noproxy", "", f"http://{address}/"]
    curl += ["--proxy", f"socks5h://127.0.0.1:{client.socks_port}"]
    seen = [subprocess.run([*as_user(n), *curl], capture_output=True).stdout for n in (0, OWNER)]
    assert all(seen) and seen[0] != seen[1]
    sources = inside(client, "--", *python(OUTCOME, address, 80, 0, OWNER, ANN, BOB, ANN)).split()
    assert len(set(sources)) == 4 and sources[2] == sources[4]


@needs_root
def test_inside_run_each_user_has_only_their_own_keys(lab, network):
    client, prefix = client_of(lab, network, OWNER, "--keys-for", ANN)
    address = private_service(lab, network, client, lambda s: s.sendall(b"secret"), prefix)
    got = inside(client, "--", *python(OUTCOME, address, 80, 0, OWNER, ANN, BOB))
    assert got.split() == ["secret", "secret", "secret", "reset"]
    got = inside(client, "--user", "nobody", "--", *python(OUTCOME, address, 80, 65534))
    assert got == "reset\n"
    assert inside(client, "--", *python(OUTCOME, address, 80, OWNER), prefix=prefix) == "secret\n"


@needs_root
def test_roots_forward_serves_the_clients_own_user(lab, network):
    client, prefix = client_of(lab, network, OWNER)
    address = private_service(lab, network, client, lambda s: s.sendall(b"secret"), prefix)
    _, port = forward(lab, client, f"{address}:80")
    got = subprocess.check_output(python(OUTCOME, "127.0.0.1", port, OWNER, ANN, 0), text=True)
    assert got.split() == ["secret", "reset", "secret"]


@needs_root
def test_the_servers_guides_forward_serves_the_user_that_it_names(lab, network):
    host = lab.host(network, {5432: lab.backend(lambda s: s.sendall(b"secret"))}, "--private")
    folder, port = lab.folder("guide"), lab.port()
    guide = Guide("servers.md", folder, {"15432": port, "PEER": host.address, "postgres": ANN})
    (folder / "client.toml").write_text(guide.take("Other servers"))
    client = lab.client(network, "--config", folder / "client.toml")
    key = run("client", "key", "--state", client.state, host.address).stdout
    run("service", "allow", "--state", host.state, "default", "replica", key.split()[-1])
    eventually(lambda: "error" not in client.ask("check", host.address), "the private service")
    got = subprocess.check_output(python(OUTCOME, "127.0.0.1", port, ANN, BOB), text=True)
    assert got.split() == ["secret", "reset"]


@needs_root
@pytest.mark.parametrize("streams", [True, False])
def test_a_door_is_closed_to_other_users(client, streams):
    """`run`, `connect` and `browse` each have the client open such a port."""
    script = """
        import socket, sys
        try:
            stream = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
            stream.sendall(b"\\7no host\\0P\\0\\3\\0\\r\\n\\r\\n")
            print(bool(stream.recv(1)))
        except OSError:
            print(False)
    """
    with client.control() as control:
        request = f'{{"command": "door", "streams": {str(streams).lower()}}}\n'
        control.sendall(request.encode())
        port = json.loads(control.makefile().readline())["listen"].split(":")[-1]
        words = python(script, port)
        answered = [subprocess.check_output([*as_user(n), *words], text=True) for n in (0, ANN)]
    assert answered == ["True\n", "False\n"]


@needs_root
@pytest.mark.parametrize("unix", [False, True])
def test_no_other_user_can_take_a_published_port(lab, client, unix):
    server = """
        import socket
        while True:
            with socket.create_server(("127.0.0.1", 25)) as listener:
                print("up")
                while True:
                    with listener.accept()[0] as stream:
                        stream.sendall(b"inside")
                        if stream.recv(1):
                            break
            print("down")
            input()
    """
    folder = open_folder(lab)
    folder.chmod(0o1777)
    place = str(folder / "socket") if unix else ("127.0.0.1", lab.port())
    family = socket.AF_UNIX if unix else socket.AF_INET
    outside = f"unix:{place}" if unix else f"127.0.0.1:{place[1]}"
    program = Talk(lab, client, "--publish", f"25={outside}", "--", *python(server))

    def visit(say=b""):
        with socket.socket(family) as stream:
            try:
                stream.connect(place)
                greeting = stream.recv(6)
                stream.sendall(say)
                stream.shutdown(socket.SHUT_WR)
                return greeting + read_all(stream)
            except (ConnectionRefusedError, FileNotFoundError):
                return b"refused"
            except OSError:
                return b"reset"

    for _ in range(2):
        assert program.hear() == "up"
        eventually(lambda: visit(b"x") == b"inside", "the published port")
        assert program.hear() == "down"
        eventually(lambda: visit() == b"refused", "the port to close")
        take = f"import socket; socket.create_server({place!r}, family={int(family)})"
        taken = subprocess.run([*as_user(ANN), *python(take)], capture_output=True, text=True)
        assert "Address already in use" in taken.stderr
        print(file=program.process.stdin, flush=True)


@needs_root
def test_keys_that_root_makes_in_a_users_folder_are_that_users(lab, network):
    client, _ = client_of(lab, network, OWNER)
    address = private_service(lab, network, client, lambda s: s.sendall(b"secret"))
    assert read_all(client.connect(address)) == b"secret"
    for words in (["service", "key", "tips"], ["authority", "init", "--advertise=192.0.2.1:9400"]):
        state = open_folder(lab) / "state"
        state.mkdir(0o700)
        os.chown(state, OWNER, OWNER)
        run(*words, "--state", state)
        assert {file.stat().st_uid for file in state.rglob("*")} == {OWNER}


@needs_root
def test_a_forward_says_at_its_start_if_it_cannot_name_a_closed_caller(lab, network, client):
    target = lab.host(network, {80: lab.backend(tell_source)}).address + ":80"

    def warns(*prefix):
        daemon, _ = forward(lab, client, target, prefix)
        daemon.stop()
        return "cannot tell who a caller was" in daemon.log.read_text()

    assert warns("setpriv", "--bounding-set=-chown")
    assert warns() != kernel_names_the_user_of_a_closed_socket()


@needs_root
@known_issue
@pytest.mark.parametrize("runner", ["root", "owner"])
def test_a_forward_knows_who_closed_where_the_kernel_does_not_say(lab, network, runner):
    """Root without CAP_CHOWN cannot try the kernel out, and so acts as on an older one.

    Some kernels let no ordinary user attach the filter that holds back a caller's end.
    """
    client, prefix = client_of(lab, network, OWNER)
    heard = queue.Queue()
    address = private_service(lab, network, client, lambda s: heard.put(read_all(s)), prefix)
    runs_as = prefix if runner == "owner" else ["setpriv", "--bounding-set=-chown"]
    daemon, port = forward(lab, client, f"{address}:80", runs_as, open_folder(lab))
    daemon.pause()
    for user in (ANN, OWNER):
        send_and_close(port, user, as_user(user))
    time.sleep(0.5)  # Until the kernel has acknowledged their ends.
    daemon.resume()

    def logged(text):
        return daemon.log.read_text().count(text)

    eventually(lambda: heard.qsize() + logged("key_missing") == 2, "each message's outcome")
    assert heard.queue or logged("before its user was known") == 2
    assert ANN not in map(int, heard.queue)
    with promised():
        assert list(map(int, heard.queue)) == [OWNER]


@needs_root
def test_a_socket_that_is_bound_to_the_loopback_device_keeps_its_user(lab, network, client):
    page = b"HTTP/1.0 200 OK\r\n\r\nsecret"
    address = private_service(lab, network, client, lambda s: s.recv(9999) and s.sendall(page))
    assert client.get(address, "/", "--interface", "lo") == b"secret"


@needs_root
@pytest.mark.parametrize("proxy", ["11.1.0.1:1080", "11.1.0.5:1080"])
def test_a_socket_that_is_bound_to_another_device_keeps_its_user(lab, proxy):
    internet = Internet(lab)
    internet.machine()
    internet.router.shell("ip address add 11.1.0.5/24 dev to1")
    lab.enter_context(internet.router.entered())
    network = lab.network(relays=12, authorities=1)
    client = lab.daemon("client", "--network", network.file, "--socks", proxy, "--http=off")
    eventually(lambda: "ready" in client.lines(), "the client to be ready")
    page = b"HTTP/1.0 200 OK\r\n\r\nsecret"
    address = private_service(lab, network, client, lambda s: s.recv(9999) and s.sendall(page))
    curl = ["curl", "-qs", "--noproxy", "", "-x", f"socks5h://{proxy}", "--interface", "to1"]
    for prefix, expected in (([], b"secret"), (as_user(ANN), b"")):
        assert subprocess.run([*prefix, *curl, address], capture_output=True).stdout == expected
