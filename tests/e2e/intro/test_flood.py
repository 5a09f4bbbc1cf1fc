"""A service under the load tool. Rates and waits belong to the rig, and are not judged here."""

import json
import socket
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from harness.backends import echo
from harness.program import BINARY, PATIENCE, assert_no_crash, eventually
from harness.socks import SocksError
from proxy.test_proxy import assert_fails


class Flood:
    """The tool, once it has begun to send."""

    def __init__(self, lab, network_file, address, *flags):
        command = [BINARY.parent / "tools" / "flood", "--network", network_file, *flags, address]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self.process = lab.enter_context(subprocess.Popen(command, **pipes))
        lab.callback(self.process.kill)
        self.first_line = self.process.stderr.readline()

    def ledger(self):
        output, errors = self.process.communicate(timeout=PATIENCE)
        assert_no_crash(errors, "flood")
        ledger = json.loads(output)
        assert self.process.returncode == (0 if ledger["balanced"] else 1)
        outcomes = ["served", "busy", "gone", "unheard", "refused", "lost", "overloaded", "silent"]
        assert ledger["sent"] == sum(ledger[outcome] for outcome in outcomes)
        return ledger


def test_the_tool_and_the_host_count_the_same(lab, network):
    backend = lab.backend(echo)
    host = lab.host(network, {80: backend})
    pulses = ["--rate=40", "--duration=2s", "--pulse-ms=500", "--rest-ms=500"]
    ledger = Flood(lab, network.file, host.address, *pulses).ledger()
    assert ledger["balanced"] and ledger["sent"] == 40
    assert ledger["served"] == host.status()["services"][0]["joined"] > 0
    assert not backend.connections


def jam(lab, client, address):
    """Keeps streams waiting for the backend, on a session that began while there was room."""
    streams = [client.connect(address, user="jam")]
    done = threading.Event()

    def open_more():
        while not done.wait(0.2):
            with suppress(OSError, SocksError):
                streams.append(client.connect(address, user="jam"))

    thread = threading.Thread(target=open_more)
    thread.start()
    lab.callback(lambda: (done.set(), thread.join(), [stream.close() for stream in streams]))


@pytest.mark.quiet
def test_a_full_service_is_busy_until_it_freezes(lab, network):
    never_accepts = lab.enter_context(socket.create_server(("127.0.0.1", lab.port()), backlog=0))
    host = lab.host(network, {80: "127.0.0.1:%d" % never_accepts.getsockname()[1]})
    address, client = host.address, lab.client(network)
    jam(lab, client, address)

    def flood(*flags):
        return Flood(lab, network.file, address, "--rate=20", "--clients=1", *flags)

    eventually(lambda: flood("--duration=1s").ledger()["served"] == 0, "the backend to fill")
    during = flood("--duration=6s", "--solvers=1")
    eventually(lambda: "overloaded" in host.status().get("trouble", ""), "status to say so")
    assert_fails(client, address, 80, "busy")
    ledger = during.ledger()
    assert ledger["balanced"] and ledger["busy"] == ledger["sent"] > ledger["paid"] > 0
    time.sleep(5)
    status = host.status()
    assert "overloaded" not in status.get("trouble", "") and status["services"][0]["busy"] > 0

    # A point is more patient for 10 s after a late answer, as the flood may have had.
    time.sleep(5)
    host.pause()
    # For a second, a point takes the host's last word as proof that it is alive.
    time.sleep(2)
    during = flood("--duration=6s")
    assert_fails(client, address, 80, "timeout")
    ledger = during.ledger()
    assert not ledger["balanced"] and ledger["unheard"] == ledger["sent"] > 0
    assert ledger["repeated"]["unheard"] >= ledger["sent"] and ledger["repeated"]["gone"] == 0
    host.kill()


def test_the_tool_refuses_a_network_that_is_not_for_tests(lab, network):
    """Only the exemption is taken away, so that the file still names nothing but loopback."""
    address = lab.host(network, {80: lab.backend(echo)}).address
    other = lab.folder("other") / "network.toml"
    other.write_text(network.file.read_text().replace("addresses = true", "addresses = false"))
    flood = Flood(lab, other, address)
    assert flood.process.wait(PATIENCE) == 2 and "test network" in flood.first_line
