"""An address from RESOLVE, or from `run`, leads to the service that it was given for or nowhere."""

import ipaddress
import itertools
import resource
import socket

import pytest
from harness import PATIENCE, SocksError, eventually, read_all, read_exactly, run
from harness.enclosed import Talk, inside, python
from harness.scenarios import needs_namespaces


@pytest.fixture(scope="module")
def services(shared_lab, network):
    lab = shared_lab
    first, second = lab.backend(lambda s: s.sendall(b"a")), lab.backend(lambda s: s.sendall(b"b"))
    host = lab.host_many(network, {"a": {80: first}, "b": {80: second}})
    return host.address_of("a"), host.address_of("b")


def resolve(client, name):
    with socket.create_connection(("127.0.0.1", client.socks_port), PATIENCE) as stream:
        stream.sendall(b"\5\1\0\5\xf0\0\3" + bytes([len(name)]) + name.encode() + b"\0\0")
        reply = read_exactly(stream, 12)
    if reply[3]:
        raise SocksError(reply[3])
    return socket.inet_ntoa(reply[6:10])


def test_an_address_leads_nowhere_after_a_restart_or_at_another_client(lab, network, services):
    first, second = services
    client, other = lab.client(network), lab.client(network)
    address = resolve(client, first)
    assert read_all(client.connect(address)) == b"a"
    client.kill()
    client.start()
    client.wait_until_ready()
    for proxy in (client, other):
        assert read_all(proxy.connect(resolve(proxy, second))) == b"b"
        with pytest.raises(SocksError):
            proxy.connect(address)


def test_no_run_gives_an_address_that_another_or_the_proxy_gave(client, services):
    script = "import socket, sys; print(socket.gethostbyname(sys.argv[1]))"
    given = [inside(client, "--", *python(script, name)).strip() for name in services * 2]
    given += [resolve(client, name) for name in services]
    assert len(set(given)) == len(given)


def test_a_look_up_inside_run_waits_for_a_client(lab, network, services):
    client = lab.client(network)
    patient = ["env", "RES_OPTIONS=timeout:30 attempts:5"]
    script = "import socket; print(); print(socket.gethostbyname(input()))"
    program = Talk(lab, client, "--", *patient, *python(script))
    program.hear()
    client.kill()
    print(services[0], file=program.process.stdin, flush=True)
    client.start()
    assert program.hear().startswith("10.")


def test_a_number_that_cannot_be_stored_is_not_given(lab, network, services):
    client = lab.client(network)
    (client.state / "address-numbers").mkdir()
    with pytest.raises(SocksError):
        resolve(client, services[0])
    (client.state / "address-numbers").rmdir()
    assert read_all(client.connect(resolve(client, services[0]))) == b"a"


def test_a_client_that_cannot_store_a_number_is_unhealthy_until_it_can(lab, network, services):
    client = lab.client(network)
    (client.state / "address-numbers").mkdir()
    with pytest.raises(SocksError):
        resolve(client, services[0])
    assert "no new name resolves" in client.status()["trouble"]
    (client.state / "address-numbers").rmdir()
    eventually(lambda: client.status()["healthy"])


@needs_namespaces
def test_a_full_disk_stops_no_lookup_and_repeats_no_address(lab, network, services):
    client = lab.client(network)
    given = []
    for is_full in (False, True, True, False):
        if is_full:
            resource.prlimit(client.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        found = run("run", "--state", client.state, "getent", "ahostsv4", services[0], cwd="/")
        given.append(int(ipaddress.ip_address(found.stdout.split()[0])))
        client.kill()
        client.start()
        client.wait_until_ready()
    # Each start goes on from the last one's 260 numbers, and skips up to 1,023.
    assert all(258 <= (b - a) % (2**22 - 2) < 1300 for a, b in itertools.pairwise(given))


@needs_namespaces
def test_a_full_disk_leaves_no_old_count_to_go_back_to(lab, network, services):
    client = lab.client(network)
    file = client.state / "address-numbers"
    for is_full in (False, True, False):
        if is_full:
            resource.prlimit(client.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        run("run", "--state", client.state, "getent", "ahostsv4", services[0], cwd="/")
        client.kill()
        labels = {it.name.split("-")[-1] for it in client.state.glob("address-numbers-*")}
        assert len(labels | ({file.read_bytes().hex()} if file.exists() else set())) == 1
        client.start()
        client.wait_until_ready()
