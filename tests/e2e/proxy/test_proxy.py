"""The client as applications meet it: SOCKS5, the HTTP proxy, `fetch` and `check`."""

import http.client
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from harness.backends import echo
from harness.clocks import wrong_by
from harness.known import known_issue, promised
from harness.program import PATIENCE, eventually, run
from harness.socks import SocksError, read_all, read_exactly

BIG = os.urandom(3 << 20)
PAGES = {"/": b"hello", "/big": BIG}
HELLO, ECHO, STUBBORN, CLOSED = 80, 7, 81, 9
KEPT_ALIVE = b"HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nContent-Length: 4\r\n\r\nmine"
# The SOCKS reply, the same with --extended-errors, and the HTTP status.
ERRORS = {
    "not_found": (0x04, 0xF0, 404),
    "bad_descriptor": (0x01, 0xF1, 502),
    "offline": (0x04, 0xF2, 502),
    "rendezvous_failed": (0x01, 0xF3, 502),
    "key_missing": (0x02, 0xF4, 403),
    "key_rejected": (0x02, 0xF5, 403),
    "bad_address": (0x02, 0xF6, 400),
    "timeout": (0x03, 0xF7, 504),
    "busy": (0x06, 0xF8, 503),
    "no_quorum": (0x03, 0x03, 504),
    "refused": (0x05, 0x05, 502),
}
overheard = []


def stubborn(stream):
    """Keeps its connection whatever it is asked, notes what it hears, and answers twice."""
    while data := stream.recv(1 << 16):
        overheard.append(data)
        stream.sendall(2 * KEPT_ALIVE)


@pytest.fixture(scope="module")
def address(shared_lab, network):
    ports = {
        HELLO: shared_lab.site(PAGES),
        ECHO: shared_lab.backend(echo),
        STUBBORN: shared_lab.backend(stubborn),
    }
    return shared_lab.host(network, ports).address


@pytest.fixture(scope="module")
def unused_address(shared_lab):
    """A service that is published only on another network."""
    return shared_lab.host(shared_lab.network(authorities=1), {80: "unix:/nonexistent"}).address


def dial(port):
    return socket.create_connection(("127.0.0.1", port), PATIENCE)


def socks_opening(name, port):
    return b"\5\1\0\5\1\0\3" + bytes([len(name)]) + name.encode() + port.to_bytes(2, "big")


def mistyped(address):
    return ("a" if address[0] != "a" else "b") + address[1:]


def counts(client):
    return client.status()["since_start"]


def assert_fails(client, name, port, error):
    """The same failure through SOCKS, a plain request, CONNECT and `check`."""
    standard, extended, status = ERRORS[error]
    code = extended if "--extended-errors" in client.command else standard

    def through_socks():
        with pytest.raises(SocksError) as caught:
            client.connect(name, port)
        assert caught.value.code == code

    def through_http(method, target):
        with dial(client.http_port) as stream:
            stream.sendall(f"{method} {target} HTTP/1.1\r\n\r\n".encode())
            response = read_all(stream).decode()
        assert response.startswith(f"HTTP/1.1 {status} ")
        assert f"Lanternhouse-Error: {error}\r\n" in response

    def through_check():
        answer = client.ask("check", f"{name}:{port}")
        assert answer["error"] == error and answer["message"] and answer["advice"]

    with ThreadPoolExecutor() as pool:
        ways = [
            pool.submit(through_socks),
            pool.submit(through_http, "GET", f"http://{name}:{port}/"),
            pool.submit(through_http, "CONNECT", f"{name}:{port}"),
            pool.submit(through_check),
        ]
    for way in ways:
        way.result()


@pytest.mark.parametrize("way", ["socks", "plain", "connect"])
def test_curl_downloads_and_uploads(client, address, way, tmp_path):
    options = ["--fail", "--proxytunnel"] if way == "connect" else ["--fail"]
    http = way != "socks"
    assert client.curl(f"http://www.{address.upper()}/big", *options, http=http).stdout == BIG
    (tmp_path / "file").write_bytes(BIG)
    put = client.curl(f"http://{address}/{way}", *options, "-T", tmp_path / "file", http=http)
    assert put.returncode == 0 and PAGES[f"/{way}"] == BIG


@pytest.mark.parametrize("size", [0, 5, 100_000])
def test_bytes_and_a_half_close_sent_before_the_reply_are_kept(client, address, size):
    with dial(client.socks_port) as stream:
        stream.sendall(socks_opening(address, ECHO) + BIG[:size])
        stream.shutdown(socket.SHUT_WR)
        assert read_all(stream) == b"\5\0\5\0\0\1" + bytes(6) + BIG[:size]


def test_an_error_arrives_behind_bytes_that_were_never_read(client, address):
    with dial(client.socks_port) as stream:
        stream.sendall(socks_opening(address, CLOSED) + BIG)
        assert read_all(stream) == b"\5\0\5\5\0\1" + bytes(6)


def test_a_kept_connection_carries_one_request_and_one_response(client, address):
    first = f"GET http://{address}:{STUBBORN}/ HTTP/1.1\r\nProxy-Authorization: Basic eDp5\r\n\r\n"
    second = f"GET http://{address}/ HTTP/1.1\r\nCookie: private\r\n\r\n"
    with dial(client.http_port) as stream:
        stream.sendall((first + second).encode())
        response = read_all(stream)
    assert response == b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\nConnection: close\r\n\r\nmine"
    assert b"".join(overheard).decode() == (
        f"GET / HTTP/1.1\r\nHost: {address}:{STUBBORN}\r\nConnection: close\r\n\r\n"
    )


def test_each_request_of_a_kept_connection_goes_to_its_own_service(lab, network, client, address):
    heard = []

    def answer_twice(stream):
        while data := stream.recv(1 << 16):
            heard.append(data)
            stream.sendall(2 * KEPT_ALIVE)

    hostile = lab.host(network, {80: lab.backend(answer_twice)}).address
    browser = http.client.HTTPConnection("127.0.0.1", client.http_port, PATIENCE)
    browser.connect()
    browser.auto_open = False
    with closing(browser):
        for name, page in 2 * [(hostile, b"mine"), (address, b"hello")]:
            headers = {"Proxy-Connection": "keep-alive", "Cookie": name}
            browser.request("GET", f"http://{name}/", headers=headers)
            assert browser.getresponse().read() == page
        browser.request("GET", f"http://{address}:{CLOSED}/")
        assert browser.getresponse().getheader("Lanternhouse-Error") == "refused"
    assert heard and address.encode() not in b"".join(heard)


def test_a_post_that_is_lost_on_a_kept_connection_is_not_sent_again(lab, network):
    posts = []

    def serve(stream):
        if stream.recv(1 << 16).startswith(b"POST"):
            return posts.append(1)
        lab.enter_context(stream.dup())
        stream.sendall(KEPT_ALIVE)

    url = f"http://{lab.host(network, {80: lab.backend(serve)}).address}/"
    own = lab.client(network)
    proxy = "--proxy", f"127.0.0.1:{own.http_port}", "--noproxy", ""
    curl = ["curl", "-qs", *proxy, url, "--next", *proxy, "-i", "-d", "pay=1", url]
    output = subprocess.run(curl, capture_output=True, timeout=PATIENCE).stdout
    assert output.startswith(b"mineHTTP/1.1 502 ") and len(posts) == 1
    assert b"Lanternhouse-Error: in_doubt" in output
    eventually(lambda: own.status()["streams"] == 0, "the end of a stream that was left open")


def test_other_names_are_refused_and_never_dialled(lab, client):
    backend = lab.site(PAGES)
    for host in ("127.0.0.1", "localhost"):
        url = f"http://{host}:{backend.target.split(':')[1]}/"
        assert client.curl(url).returncode != 0
        assert b"not_lantern" in client.curl(url, http=True).stdout
        assert b"403" in client.curl(url, "--proxytunnel", http=True).stderr
    assert not backend.connections


def test_credentials_share_nothing_and_one_identity_shares_a_visit(lab, network, address):
    client = lab.client(network)

    def chat(user):
        with client.connect(address, ECHO, user) as stream:
            stream.sendall(b"hi")
            assert read_exactly(stream, 2) == b"hi"

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(chat, 4 * [None, "ann", "bob"]))
    client.curl(f"http://{address}/", "--proxy-user", "cy:x", http=True)
    client.curl(f"http://{address}/", "--user-agent", "Mozilla/5.0", http=True)
    assert counts(client)["visits"] == client.status()["cached_descriptors"] == 4
    assert counts(client)["lookups"] >= 4


def test_credentials_that_await_a_challenge_share_nothing(lab, network, address):
    client = lab.client(network)
    url = f"http://{address}/"
    for user in ("ann", "bob"):
        login = ["--proxy-anyauth", "--proxy-user", f"{user}:x"]
        assert client.curl(url, url, *login, http=True).stdout == b"hello" * 2
    assert client.status()["cached_descriptors"] == 2
    for user in ("ann:x@", "bob:x@", ""):
        git = ["git", "-c", f"http.proxy=http://{user}127.0.0.1:{client.http_port}"]
        subprocess.run([*git, "ls-remote", url], capture_output=True, timeout=PATIENCE)
    assert client.status()["cached_descriptors"] == 5


@known_issue
def test_another_programs_credentials_that_await_a_challenge_share_nothing(lab, network, address):
    client = lab.client(network)
    for user in ("ann", "bob"):
        login = ["--user-agent", "other/1", "--proxy-anyauth", "--proxy-user", f"{user}:x"]
        assert client.curl(f"http://{address}/", *login, http=True).stdout == b"hello"
    with promised():
        assert client.status()["cached_descriptors"] == 2


def test_throwaway_credentials_do_not_push_out_a_used_session(lab, network, address):
    client = lab.client(network)
    assert client.get(address) == b"hello"
    for number in range(70):
        with client.connect(address, ECHO, f"user{number}") as stream:
            stream.shutdown(socket.SHUT_WR)
            assert read_all(stream) == b""
    eventually(lambda: client.status()["active_sessions"] == 0)
    assert client.status()["idle_sessions"] == 33
    assert client.get(address) == b"hello"
    assert counts(client)["visits"] == 71


@pytest.mark.parametrize("flags", [(), ("--extended-errors",)], ids=["standard", "extended"])
def test_errors_that_need_no_fault(lab, network, address, unused_address, flags):
    client = lab.client(network, *flags)
    assert_fails(client, mistyped(address), HELLO, "bad_address")
    assert_fails(client, unused_address, HELLO, "not_found")
    assert_fails(client, address, CLOSED, "refused")
    assert client.ask("fetch", unused_address)["error"] == "not_found"


JAVA = """
import java.net.*;
class Visit {
  public static void main(String[] words) throws Exception {
    var proxy = new InetSocketAddress("127.0.0.1", Integer.parseInt(words[0]));
    try (var socket = new Socket(new Proxy(Proxy.Type.SOCKS, proxy))) {
      socket.connect(InetSocketAddress.createUnresolved(words[1], 80));
      System.out.print("connected");
    } catch (SocketException error) {
      System.out.print(error.getMessage());
    }
  }
}"""


@pytest.mark.skipif(not shutil.which("javac"), reason="no JDK is installed")
def test_java_sees_an_error(client, address, unused_address, tmp_path):
    """Its library takes any reply that it does not know for success."""
    (tmp_path / "Visit.java").write_text(JAVA)
    command = ["java", tmp_path / "Visit.java", str(client.socks_port)]
    assert subprocess.check_output([*command, address]) == b"connected"
    assert subprocess.check_output([*command, unused_address]) == b"SOCKS: Host unreachable"


def test_a_response_ends_cleanly_only_if_it_is_whole(lab, network, client):
    cut = [
        b"",
        b"HTTP/1.1 200 OK\r\nContent-Le",
        b"HTTP/1.1 100 Continue\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhal",
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n",
    ]
    whole = b"HTTP/1.1 200 OK\r\nConnection: a\r\nA: 1\r\nLanternhouse-Error: busy\r\n\r\nall"

    def serve(stream):
        stream.sendall([*cut, whole][int(stream.recv(1 << 16).split()[1][1:])])

    name = lab.host(network, {80: lab.backend(serve)}).address

    def fetch(number, half_close):
        with dial(client.http_port) as stream:
            stream.sendall(f"GET http://{name}/{number} HTTP/1.1\r\n\r\n".encode())
            first = stream.recv(1) if half_close else b""
            if half_close:
                with suppress(OSError):
                    stream.shutdown(socket.SHUT_WR)
            return first + read_all(stream)

    for half_close in (False, True):
        for number in range(len(cut)):
            with pytest.raises(ConnectionResetError):
                fetch(number, half_close)
        assert fetch(len(cut), half_close) == b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nall"


def test_an_error_page_says_nothing_of_this_machine(lab, network):
    """A site's scripts can read it. The machine's owner is told through `check`."""
    host = lab.host(network, {80: lab.site(PAGES)})
    name = host.address
    client = lab.client(network, env=wrong_by(-5 * 3600))
    assert "behind" in eventually(lambda: client.status().get("clock"))
    host.kill()
    with ThreadPoolExecutor() as pool:
        page = pool.submit(client.curl, f"http://{name}/", http=True)
        assert "clock is 5 hours" in client.ask("check", name)["message"]
    assert b"offline" in page.result().stdout and b"clock" not in page.result().stdout


# A silent host may only be slow, so it is not called offline while its points hold it.
@pytest.mark.parametrize("fault, error", [("kill", "offline"), ("pause", "timeout")])
def test_a_lost_host_is_offline_and_is_found_again(lab, network, fault, error):
    client = lab.client(network)
    host = lab.host(network, {80: lab.site(PAGES)})
    name = host.address
    assert client.ask("fetch", name)["revision"] >= 1
    getattr(host, fault)()
    assert_fails(client, name, 80, error)
    if fault == "pause":
        host.kill()
    host.start()
    assert host.address == name
    assert client.get(name) == b"hello"


def test_a_private_service_needs_the_right_key(lab, network):
    client = lab.client(network)
    host = lab.host_many(network, {"tips": {80: lab.site(PAGES)}})
    name = host.address_of("tips")
    config = host.state.parent / "host.toml"
    public = config.read_text()

    def restart_with(text):
        host.kill()
        config.write_text(text)
        host.start()
        assert host.address_of("tips") == name

    restart_with(public + "private = true\n")
    assert_fails(client, name, 80, "key_missing")
    key = run("client", "key", "--state", client.state, name.upper()).stdout.strip()
    assert run("client", "key", "--state", client.state, name).stdout.strip() == key
    assert_fails(client, name, 80, "key_rejected")
    restart_with(public + f'private = true\nclients = ["{key}"]\n')
    assert client.get(name) == b"hello"
    restart_with(public)
    assert client.get(name) == b"hello"


def test_errors_of_a_broken_network(lab):
    network = lab.network(relays=24)
    host = lab.host(network, {80: lab.site(PAGES)})
    client = lab.client(network)
    name = host.address
    seats = client.ask("fetch", name)["directories"]
    host.kill()
    network.kill(*map(network.node, seats))
    assert_fails(client, name, 80, "no_quorum")
    assert client.ask("fetch", name)["error"] == "no_quorum"

    network.down()
    stranded = lab.client(network, wait=False)
    assert eventually(lambda: stranded.status().get("trouble"))
    assert_fails(stranded, name, 80, "timeout")


def test_hanging_up_ends_the_visit(lab, network):
    client = lab.client(network)
    host = lab.host(network, {80: lab.site(PAGES)})
    name = host.address
    host.kill()
    with dial(client.socks_port) as stream:
        stream.sendall(socks_opening(name, 80))
        assert read_exactly(stream, 2) == b"\5\0"
        eventually(lambda: client.status()["visits_under_way"] == 1)
    # Left alone, the visit would go on for 10 s.
    eventually(lambda: client.status()["active_sessions"] == 0, seconds=5)


def test_a_request_may_come_before_the_client_is_ready(lab, network, address):
    client = lab.client(network, wait=False)
    assert eventually(lambda: client.curl(f"http://{address}/").stdout) == b"hello"
    assert client.lines() == ["ready"]


def test_fetch_follows_a_new_revision(lab, network, client):
    host = lab.host(network, {80: lab.site(PAGES)})
    before = client.ask("fetch", host.address)
    published = host.ask("publish")
    after = client.ask("fetch", f" http://{host.address}/page ")
    assert after["revision"] == published["revision"] > before["revision"]
    assert (after["period"], after["digest"]) == (published["period"], published["digest"])
    assert len(set(after["directories"])) == 3 * after["k"] - 2
    assert set(published["acknowledged_by"]) <= set(after["directories"])


def test_check_times_each_step_or_names_the_one_that_failed(client, address):
    steps = [step["step"] for step in client.ask("check", f"{address}:80")["steps"]]
    assert steps == ["lookup", "introduce", "rendezvous", "connect"]
    assert "reachable" in run("check", "--state", client.state, address).stdout
    failed = run("check", "--state", client.state, f"{address}:{CLOSED}", status=1)
    assert "connect" in failed.stdout and "Check the port" in failed.stderr
    assert "65535" in run("check", "--state", client.state, f"{address}:x", status=2).stderr
