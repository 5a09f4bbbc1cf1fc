"""A service under the load tool. Rates and waits belong to bench/flood, and are not judged here."""

import json
import subprocess

from harness.backends import echo
from harness.program import BINARY, PATIENCE, assert_no_crash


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
        outcomes = ["served", "busy", "gone", "refused", "lost", "silent"]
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


def test_the_tool_refuses_a_network_that_is_not_for_tests(lab, network):
    """Only the exemption is taken away, so that the file still names nothing but loopback."""
    address = lab.host(network, {80: lab.backend(echo)}).address
    other = lab.folder("other") / "network.toml"
    other.write_text(network.file.read_text().replace("addresses = true", "addresses = false"))
    flood = Flood(lab, other, address)
    assert flood.process.wait(PATIENCE) == 2 and "test network" in flood.first_line
