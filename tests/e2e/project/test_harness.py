"""The lab's own checks can fail."""

import os
import signal

import pytest

from harness import Lab, eventually


def test_a_sanitizer_report_in_a_log_fails(tmp_path):
    with pytest.raises(AssertionError, match="crashed"), Lab(tmp_path) as lab:
        with lab.network(relays=12, authorities=1).relays()[0].log.open("a") as log:
            log.write("==1==ERROR: AddressSanitizer: planted\n")


def test_a_node_that_dies_fails(tmp_path):
    with pytest.raises(AssertionError, match="ended by themselves"), Lab(tmp_path) as lab:
        network = lab.network(relays=12, authorities=1)
        os.kill(network.relays()[0].pid, signal.SIGKILL)
        eventually(lambda: not network.relays()[0].up)


def test_a_daemon_that_dies_fails(tmp_path, network):
    with pytest.raises(AssertionError, match="ended with -9"), Lab(tmp_path) as lab:
        lab.client(network).signal(signal.SIGKILL)
