"""A visit's error rests on evidence that is newer than the connection."""

import select
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import echo, eventually
from harness.clocks import jumping
from harness.home_line import HomeLine
from client.test_outages import OFFLINE, echoes, visit


def test_a_connection_made_after_the_host_is_back_is_served(lab, network):
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address, users = host.address, [f"user{i}" for i in range(60)]
    host.kill()
    with ThreadPoolExecutor(2 * len(users)) as pool:
        # Their verdicts fall due from 10 to 13 s on, and the host returns among them.
        for user in users:
            pool.submit(visit, client, address, user)
            time.sleep(0.05)
        time.sleep(8)
        host.start()
        assert host.address
        assert set(pool.map(lambda user: visit(client, address, user), users)) == {"served"}


def test_a_returning_visitor_is_served_by_the_host_that_replaced_a_silent_one(lab):
    line = HomeLine(lab)
    network = lab.network(authorities=1)
    first = lab.host(network, {80: lab.site({"/": b"first"}, unix=True)}, prefix=line.prefix)
    client, url = lab.client(network), f"http://{first.address}/"
    login = "--proxy-user", "ann:x"
    assert client.curl(url, *login, http=True).stdout == b"first"
    eventually(lambda: client.status()["idle_sessions"] == 1, "the session to rest")
    # A stream's last acknowledgements would find the loss out.
    time.sleep(2)
    left = time.monotonic()
    line.cut()
    first.kill()
    folder = lab.folder("second")
    shutil.copytree(first.state / "keys", folder / "state/keys")
    port = f"--port=80={lab.site({'/': b'second'}).target}"
    second = lab.daemon("serve", "--network", network.file, port, "--take-over", folder=folder)
    eventually(lambda: second.lines() and time.monotonic() > left + 12, "the take-over")
    assert client.curl(url, *login, http=True).stdout == b"second"


def test_a_connection_on_an_open_session_has_its_error_by_30_seconds(lab):
    network, clock = lab.network(relays=12, authorities=1), lab.folder("clock") / "offset"
    host = lab.host(network, {80: lab.backend(echo)})
    client = lab.client(network, env=jumping(clock) | {"FAKETIME_NO_CACHE": "1"})
    lab.enter_context(client.connect(host.address))
    network.pause(*network.nodes())
    with ThreadPoolExecutor() as pool, ExitStack() as paused:
        paused.callback(network.resume, *network.nodes())
        outcome = pool.submit(visit, client, host.address)
        eventually(lambda: client.status()["streams"] == 2, "the Open")
        clock.write_text("+30")
        # Each answer takes a turn of its loop, which runs the timers that are due.
        client.status()
        client.status()
    assert outcome.result() != "served"


def test_a_connection_that_outlasts_the_visit_it_joined_keeps_its_own_time(lab, network):
    host, clock = lab.host(network, {80: lab.backend(echo)}), lab.folder("clock") / "offset"
    client = lab.client(network, env=jumping(clock) | {"FAKETIME_NO_CACHE": "1"})
    request = f"CONNECT {host.address}:80 HTTP/1.1\r\n\r\n".encode()
    host.pause()

    def call():
        stream = lab.enter_context(socket.create_connection(("127.0.0.1", client.http_port)))
        stream.sendall(request)
        return stream

    call()
    eventually(lambda: client.status()["since_start"]["lookups"] > 1, "the points to give up")
    late = call()
    client.status()
    client.status()
    # The visit is over, and the next one would take 7.9 s more.
    clock.write_text("+20")
    answered = select.select([late], [], [], 7)[0]
    host.kill()
    assert answered and not late.recv(100).startswith(b"HTTP/1.1 200")


def test_a_visit_to_a_dead_host_asks_each_point_once(lab, network):
    host, client = lab.host(network, {80: lab.backend(echo)}), lab.client(network)
    address = host.address
    host.kill()
    assert visit(client, address) == OFFLINE
    assert 3 <= client.status()["since_start"]["attempts"] <= 5


def test_a_draining_host_is_offline(lab, network):
    host = lab.host(network, {80: lab.backend(echo)}, "--drain", "60s")
    client = lab.client(network)
    assert echoes(lab.enter_context(client.connect(host.address)))
    host.signal(signal.SIGTERM)
    eventually(lambda: not host.status()["services"][0]["reachable"], "the drain")
    assert client.ask("check", host.address)["error"] == "offline"
    host.kill()
