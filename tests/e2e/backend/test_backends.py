"""Backends that move, restart, stall, or are written as servers print their own addresses."""

import itertools
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest
from harness import Host, SocksError, echo, eventually, read_all
from harness.clocks import jumping
from harness.machines import Machine
from replica.test_standby import answerer, saying, service

users = (f"backend-user{number}" for number in itertools.count())


class Afar:
    """A server that says one word, at an address where the host cannot watch it."""

    def __init__(self, lab, machine, ip, word):
        machine.shell(f"ip address add {ip}/32 dev lo")
        self._machine, self._ip, self._word = machine, ip, word
        self.start()
        lab.callback(self.stop)

    def start(self):
        self._listener = socket.create_server((self._ip, 8080))
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def stop(self):
        with self._listener, suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._thread.join()

    def fall_silent(self):
        chain = f"type filter hook input priority 0; ip daddr {self._ip} tcp dport 8080 drop;"
        self._machine.shell(f"nft 'table ip silence {{ chain in {{ {chain} }}; }}'")

    def _serve(self):
        with suppress(OSError):
            while True:
                with self._listener.accept()[0] as stream, suppress(OSError):
                    stream.sendall(self._word)


@pytest.fixture
def machine(lab):
    made = Machine(lab)
    lab.enter_context(made.entered())
    return made


def test_a_backend_whose_old_address_is_silent_is_found_at_its_new_one(lab, machine):
    network = lab.network(relays=12, authorities=1)
    old, _ = Afar(lab, machine, "10.9.0.1", b"1"), Afar(lab, machine, "10.9.0.2", b"2")
    hosts = lab.folder("etc") / "hosts"
    hosts.write_text("10.9.0.1 app.test\n")
    own_names = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    host, client = lab.host(network, {80: "app.test:8080"}, prefix=own_names), lab.client(network)
    assert answerer(client, host.address, next(users)) == b"1"
    old.fall_silent()
    hosts.write_text("10.9.0.2 app.test\n")
    assert answerer(client, host.address, next(users)) == b"2"


def test_a_backend_that_stays_silent_is_reported_down(lab, machine):
    network = lab.network(relays=12, authorities=1)
    Afar(lab, machine, "10.9.0.1", b"1").fall_silent()
    clock = lab.folder("clock") / "offset"
    host = lab.host(network, {80: "10.9.0.1:8080"}, env=jumping(clock))
    for ahead in range(15, 300, 15):
        if service(host)["ports_down"]:
            break
        clock.write_text(f"+{ahead}")
        time.sleep(1.2)
    assert service(host)["ports_down"] == [80]


def test_a_distant_backend_is_served_as_soon_as_it_is_back(lab, machine):
    network = lab.network(relays=12, authorities=1)
    backend = Afar(lab, machine, "10.9.0.1", b"1")
    host, client = lab.host(network, {80: "10.9.0.1:8080"}), lab.client(network)
    for _ in range(3):
        assert answerer(client, host.address, next(users)) == b"1"
        backend.stop()
        assert answerer(client, host.address, next(users)) is None
        with pytest.raises(SocksError, match="05"):
            client.connect(host.address, user=next(users))
        backend.start()


def test_a_wildcard_backend_sees_each_session_at_an_address_of_its_own(lab, network, client):
    backend = lab.backend(lambda stream: stream.sendall(stream.getpeername()[0].encode()))
    host = lab.host(network, {80: backend.target.replace("127.0.0.1", "0.0.0.0")})
    seen = set()
    for _ in range(3):
        with client.connect(host.address, user=next(users)) as stream:
            seen.add(read_all(stream))
    assert len(seen) == 3 and not any(ip.startswith(b"127.0.") for ip in seen)
    assert "will look local" in host.log.read_text()


def test_a_host_outlives_its_users_limit_on_processes(lab, network, client):
    if os.geteuid() != 0:
        pytest.skip("running a host as another user needs root")
    folder = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    shutil.copy(network.file, folder)
    shutil.chown(folder, user := 50000 + os.getpid() % 10000)
    shutil.chown(folder / network.file.name, user)
    # It keeps the right to read the build, wherever that is.
    rights = [f"--{kind}-caps=+dac_read_search" for kind in ("inh", "ambient")]
    as_user = ["setpriv", f"--reuid={user}", *rights]
    ports = [f"--port=80={lab.backend(echo).target}", f"--port=81=localhost:{lab.port()}"]
    arguments = ["serve", "--network", folder / network.file.name, *ports]
    host = lab.own(Host(folder, arguments, as_user, {"LSAN_OPTIONS": "detect_leaks=0"}))
    address = host.address
    subprocess.run([*as_user, "prlimit", f"--pid={host.pid}", "--nproc=1"], check=True)
    # Port 81's name is looked up every two seconds, on a thread of its own.
    time.sleep(5)
    assert host.running() and service(host)["ports_down"] == [81]
    with client.connect(address) as stream:
        stream.sendall(b"1")
        assert stream.recv(1) == b"1"


def test_a_stalled_port_turns_away_its_own_visitors_alone(lab, network, client):
    stalled = lab.enter_context(socket.create_server(("127.0.0.1", lab.port()), backlog=0))
    host = lab.host(network, {80: saying(lab, b"1"), 81: f"127.0.0.1:{stalled.getsockname()[1]}"})

    def is_busy():
        return client.ask("check", f"{host.address}:81").get("error") == "busy"

    for _ in range(2):
        lab.enter_context(client.connect(host.address, 81, user=next(users)))
    time.sleep(2)
    # By the host's sealed word. A verdict of busy would cut its points' credit for every port.
    eventually(lambda: is_busy() and service(host)["refused"], seconds=60)
    assert service(host)["busy"]
    assert answerer(client, host.address, next(users)) == b"1"
