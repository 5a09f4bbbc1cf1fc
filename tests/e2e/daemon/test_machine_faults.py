"""Daemons whose own machine lets them down: slow or full disks, stuck readers, narrow paths."""

import fcntl
import os
import resource
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, ask, echo, eventually, read_exactly, run
from harness.machines import Machine
from guides.test_guide_founding import World


def ping(stream):
    began = time.monotonic()
    stream.sendall(b"ping")
    assert read_exactly(stream, 4) == b"ping"
    return time.monotonic() - began


def full_pipe(lab):
    """The end to write to. Nobody ever reads the other."""
    reader, writer = os.pipe()
    lab.callback(os.close, reader)
    lab.callback(os.close, writer)
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    return writer


def test_daemons_serve_and_stop_while_nobody_reads_their_output(lab, network):
    def start(*words):
        state, stuck = lab.folder(words[0]), full_pipe(lab)
        command = [BINARY, *words, "--network", network.file, "--state", state]
        process = subprocess.Popen([str(word) for word in command], stdout=stuck, stderr=stuck)
        lab.callback(process.wait)
        lab.callback(process.kill)
        eventually(lambda: ask("status", state).get("healthy"), "health", PATIENCE / 2)
        return process, state

    port = lab.port()
    host, state = start("serve", "--port", f"80={lab.site({'/': b'hello'}).target}")
    client, _ = start("client", "--socks", f"127.0.0.1:{port}", "--http", "off")
    url = f"http://{ask('status', state)['services'][0]['address']}/"
    curl = ["curl", "-q", "-sS", "--noproxy", "", "--socks5-hostname", f"127.0.0.1:{port}", url]
    assert subprocess.check_output(curl, timeout=PATIENCE) == b"hello"
    for process in (host, client):
        process.terminate()
        assert process.wait(PATIENCE) == 0


def test_a_host_that_cannot_use_its_disk_is_unwell_and_goes_on(lab, network, client):
    host = lab.host(network, {7: lab.backend(echo)})

    def check():
        return run("status", "--check", "--state", host.state, status=None)

    assert host.address
    eventually(lambda: check().returncode == 0)
    # Its log is cut short too, which must not stop it.
    resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    eventually(lambda: not host.status()["healthy"], "the host to notice", PATIENCE / 4)
    assert check().returncode == 1 and "cannot use its disk" in check().stdout
    with client.connect(host.address, 7) as stream:
        ping(stream)
    resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    eventually(lambda: check().returncode == 0)


def test_a_relay_outlives_a_store_that_is_truncated_under_it(lab):
    network = lab.network(relays=12)
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    client = lab.client(network)
    seat = network.node(client.ask("fetch", host.address)["directories"][0])
    os.truncate(seat.state / "descriptors.lmdb", 0)
    host.ask("publish")
    assert network.node(seat.name).pid == seat.pid
    eventually(lambda: "descriptor store" in seat.status().get("trouble", ""))
    assert client.get(host.address) == b"hello"
    network.stop(seat)
    network.start(seat)
    eventually(lambda: seat.status()["healthy"])


@pytest.mark.parametrize(
    "words",
    [
        "client --source 192.0.2.1",
        "serve --source 192.0.2.1 --port 80=unix:a --framed",
        "relay --listen relay.invalid:9400",
    ],
)
def test_what_may_only_be_late_at_boot_gets_the_status_that_systemd_restarts(lab, network, words):
    alone = Machine(lab)
    flags = ["--network", network.file, "--state", lab.folder("state")]
    complaint = run(*words.split(), *flags, prefix=alone.prefix, status=1).stderr
    assert "cannot resolve" in complaint or "does not have that address" in complaint


def test_a_file_system_error_fails_one_request_and_not_the_host(lab, network):
    host = lab.host(network, {80: "unix:a"})
    assert host.address
    for ending in (".clients", ".signing", ".key"):
        loop = host.state / "keys" / f"wiki{ending}"
        loop.symlink_to(loop.name)
        words = ["service", "add", "wiki", "--state", host.state, "--port=80=unix:a", "--framed"]
        failed = run(*words, status=None)
        assert failed.returncode != 0 and loop.name in failed.stderr
        loop.unlink()
    assert host.running()


def test_a_bare_port_is_on_loopback_and_a_bad_one_is_named(lab, network):
    port = lab.port(2)
    flags = ["--network", network.file]
    client = lab.daemon("client", *flags, "--socks", port, "--http", port + 1)
    eventually(lambda: "ready" in client.lines())
    for each in (port, port + 1):
        socket.create_connection(("127.0.0.1", each)).close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.2", each))
    for bad in ("nowhere", "70000"):
        assert bad in run("client", *flags, "--socks", bad, status=2).stderr


def test_visits_work_where_large_packets_vanish(lab):
    world = World(lab)
    site = lab.site({"/": (page := os.urandom(200_000))}, unix=True)
    (far, _, _), (near, _, _) = world.internet.machine(), world.internet.machine()
    # Packets must reach the filter one by one, as on a wire.
    for machine in (far, near, *(relay.machine for relay in world.relays)):
        machine.shell("ip link set eth0 gso_max_segs 1")
    world.internet.router.shell(
        "nft add table inet narrow",
        "nft add chain inet narrow forward '{ type filter hook forward priority 0; }'",
        "nft add rule inet narrow forward meta length gt 1420 drop",
    )
    # So that links between relays begin on the narrow path too.
    for relay in world.relays:
        relay.daemon.stop()
        relay.daemon.start()
    host = lab.host(world, {80: site}, prefix=far.prefix)
    client = lab.client(world, prefix=near.prefix)
    connect = [*near.prefix, BINARY, "connect", "--state", client.state, f"{host.address}:80"]
    request = b"GET / HTTP/1.0\r\n\r\n"
    assert subprocess.check_output(connect, input=request, timeout=PATIENCE).endswith(page)


def delay_syncs(lab, pids, seconds):
    """Returns the file in which strace lists the syncs that have ended."""
    trace = lab.folder("syncs") / "trace"
    slow = f"--inject=fsync,fdatasync:delay_enter={seconds}s"
    command = ["strace", "-qq", "-fy", "-o", trace, "--trace=fsync,fdatasync", slow]
    tracer = subprocess.Popen([*command, *(f"--attach={pid}" for pid in pids)])
    lab.callback(tracer.wait)
    lab.callback(tracer.terminate)
    status = Path(f"/proc/{pids[-1]}/status")
    eventually(lambda: "TracerPid:\t0" not in status.read_text() or tracer.poll() is not None)
    if tracer.poll() is not None:
        pytest.skip("tracing a daemon needs root")
    return trace


def test_streams_go_on_while_every_sync_takes_seconds(lab):
    seconds = 4
    network = lab.network("--period", "60s", relays=12)
    host = lab.host(network, {7: lab.backend(echo)})
    client = lab.client(network)
    stream = lab.enter_context(client.connect(host.address, 7))
    relays = network.relays()
    trace = delay_syncs(lab, [each.pid for each in (*relays, host, client)], seconds)

    words = ["service", "add", "wiki", "--state", host.state, "--port=80=unix:a", "--framed"]
    adding = lab.enter_context(subprocess.Popen([BINARY, *words]))
    lab.callback(adding.kill)
    wanted = [f"{each.state}/roster.draft" for each in (*relays, host)]
    # A new key has no name until it has been synced, and shows as # and a number.
    wanted += [f"{host.state}/keys/#"]
    key = host.state / "keys/wiki.key"
    waits = []

    def all_have_synced():
        waits.append(ping(stream))
        return key.exists() and all(name in trace.read_text() for name in wanted)

    eventually(all_have_synced)
    end = time.monotonic() + seconds
    eventually(lambda: all_have_synced() and time.monotonic() > end)
    # A file takes two syncs, so one written on a loop would hold a ping for twice `seconds`.
    assert max(waits) < 1.5 * seconds
