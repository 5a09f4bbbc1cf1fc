"""Relays that run short of descriptors or bandwidth, and readers that stall."""

import itertools
import os
import resource
import socket
import time
from contextlib import ExitStack, suppress

import pytest
from harness import echo, eventually, read_all, read_exactly
from harness.machines import Machine


def ping(stream):
    stream.sendall(b"ping")
    assert read_exactly(stream, 4) == b"ping"


def test_relays_that_run_out_of_descriptors_carry_on_and_recover(lab):
    limit = 96
    network = lab.network(
        relays=12, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    )
    host = lab.host(network, {7: lab.backend(echo)})
    client = lab.client(network)
    with client.connect(host.address, 7) as chat:
        ping(chat)
        for relay in network.relays():
            before = relay.status()["links"]
            with ExitStack() as strangers:
                for _ in range(2 * limit):
                    address = ("127.0.0.1", relay.port)
                    strangers.enter_context(socket.create_connection(address))
                # It has taken all that it can, and still answers its operator and its circuits.
                eventually(lambda: relay.status()["links"] > max(before, limit // 2))
                assert len(os.listdir(f"/proc/{relay.pid}/fd")) < limit
                ping(chat)
    with client.connect(host.address, 7, "newcomer") as stream:
        ping(stream)
    eventually(lambda: all(relay.status()["healthy"] for relay in network.relays()))


def test_a_guard_that_has_no_file_for_another_user_says_so(lab):
    network = lab.network(
        relays=12, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (58, 58))
    )

    def another_user_fills_one():
        lab.daemon("client", "--network", network.file, "--socks", "off", "--http", "off")
        return any("open files" in (it.status().get("trouble") or "") for it in network.relays())

    assert any(another_user_fills_one() for _ in range(60))


def newcomer_gets_past(lab, network_file, crowd, newcomer):
    """Whether a relay answers `newcomer`, once it has turned away one of `crowd` or taken 800."""
    machine = Machine(lab)
    lab.enter_context(machine.entered())
    machine.shell(
        "ip route add local 11.0.0.0/8 dev lo",
        "ip route add local 3fff::/20 dev lo",
        "echo 1 > /proc/sys/net/ipv6/ip_nonlocal_bind",
    )
    host, port = ("::1" if ":" in newcomer else "127.0.0.1"), lab.port()
    listen = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    flags = ["--network", network_file, "--listen", listen, "--advertise", f"127.0.0.1:{port}"]
    relay = lab.daemon("relay", *flags, prefix=["prlimit", "--nofile=192"])
    eventually(lambda: "links" in relay.status(), "the relay to listen")

    def call(source):
        return socket.create_connection((host, port), source_address=(source, 0))

    def is_answered(source):
        # A false greeting gets one byte.
        with call(source) as stream, suppress(ConnectionError):
            stream.sendall(b"\x04" + bytes(1344))
            return stream.recv(1) != b""

    for source in itertools.islice(crowd, 800):
        if not is_answered(source):
            break
        lab.enter_context(call(source))
    return is_answered(newcomer)


@pytest.mark.parametrize(
    "crowd, newcomer", [("11.0.0.{few}", "11.0.0.9"), ("3fff:0:0:{many}::1", "3fff:0:1::1")]
)
def test_a_few_sites_cannot_use_up_a_relays_open_files(lab, network, crowd, newcomer):
    sources = (crowd.format(few=1 + n % 4, many=n) for n in itertools.count())
    assert newcomer_gets_past(lab, network.file, sources, newcomer)


def test_very_many_addresses_cannot_use_up_a_relays_open_files(lab, network):
    sources = (f"11.{n // 256}.{n % 256}.1" for n in itertools.count())
    assert newcomer_gets_past(lab, network.file, sources, "11.200.0.1")


def test_bandwidth_holds(lab):
    rate, content = 300_000, os.urandom(1_200_000)
    network = lab.network(relays=12)
    # Each relay again, by hand, since `testnet` sets no limit.
    for relay in network.relays():
        network.stop(relay)
        flags = ["--network", network.file, "--listen", relay.listen, "--bandwidth", rate]
        same_state = ["sh", "-c", 'ln -s "$0" "$(eval echo \\${$#})" && exec "$@"', relay.state]
        lab.daemon("relay", *flags, prefix=same_state)
    host = lab.host(network, {80: lab.backend(lambda stream: stream.sendall(content))})
    client = lab.client(network)
    address = host.address
    began = time.monotonic()
    with client.connect(address) as stream:
        assert read_all(stream) == content
    seconds = time.monotonic() - began
    print(f"{len(content) / seconds:.0f} bytes a second through relays limited to {rate}")
    assert seconds > len(content) / rate


def test_stalled_readers_stop_their_own_writers_and_nobody_else(lab):
    network = lab.network(relays=12)
    written = {}

    def flood(stream):
        with suppress(OSError):
            while True:
                written[stream] = written.get(stream, 0) + stream.send(bytes(1 << 16))

    host = lab.host(network, {7: lab.backend(echo), 80: lab.backend(flood)})
    client = lab.client(network)
    with client.connect(host.address, 7, "0") as chat, ExitStack() as readers:
        stalled = [client.connect(host.address, 80, str(n)) for n in range(10)]
        for stream in stalled:
            readers.enter_context(stream)

        def writers_have_stopped():
            before = dict(written)
            time.sleep(1)
            ping(chat)
            return len(before) == len(stalled) and before == written

        eventually(writers_have_stopped)
        # What is unread waits at the two ends, and not in the relays.
        eventually(lambda: all(r.status()["queued_bytes"] < 100_000 for r in network.relays()))
        assert not any(read_exactly(stalled[0], 20_000_000))
