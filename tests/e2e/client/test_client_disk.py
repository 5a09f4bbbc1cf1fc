"""A client whose disk hangs goes on with its streams, and makes new visits."""

import os
import shutil
import signal
import socket
import subprocess

import pytest
from harness import PATIENCE, Client, echo, eventually, read_exactly, run


def echoes(stream):
    stream.sendall(b"ping")
    return read_exactly(stream, 4) == b"ping"


@pytest.mark.skipif(
    not (shutil.which("bindfs") and os.path.exists("/dev/fuse")), reason="it needs bindfs"
)
def test_visits_and_streams_go_on_while_the_disk_hangs(lab, network):
    backend = lab.backend(echo)
    public, private = lab.host(network, {7: backend}), lab.host(network, {7: backend}, "--private")
    real, folder = lab.folder("real"), lab.folder("client")
    state = folder / "state"
    state.mkdir()
    disk = lab.enter_context(subprocess.Popen(["bindfs", "-f", real, state]))
    lab.callback(disk.terminate)
    eventually(lambda: os.path.ismount(state), "the disk")
    key = run("client", "key", "--state", state, private.address).stdout.strip()
    run("service", "allow", "--state", private.state, "default", "owner", key)
    client = lab.own(Client(folder, ["client", "--network", network.file], lab.port(2)))
    client.wait_until_ready()
    stream = lab.enter_context(client.connect(public.address, 7))

    disk.send_signal(signal.SIGSTOP)
    lab.callback(disk.send_signal, signal.SIGCONT)
    resolver = lab.enter_context(socket.create_connection(("127.0.0.1", client.socks_port)))
    resolver.settimeout(PATIENCE)
    resolver.sendall(b"\5\1\0\5\xf0\0\3\x40" + public.address.encode() + b"\0\0")
    assert read_exactly(resolver, 2) == b"\5\0"
    for host in (public, private):
        assert echoes(lab.enter_context(client.connect(host.address, 7, "another")))
    assert echoes(stream)
