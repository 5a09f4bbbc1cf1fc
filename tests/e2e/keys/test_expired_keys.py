"""Standing by does not hide that a host's signing keys have run out."""

import time

from harness.replicas import service_of
from keys.test_key_limits import new_vault
from replica.test_standby import host_with, sign


def test_a_host_whose_standby_serves_says_that_its_keys_have_run_out(lab):
    network = lab.network("--period", "15s", relays=12, authorities=1)
    (vault, address), old, renewed = new_vault(lab), lab.folder("keys"), lab.folder("keys")
    sign(vault, network, renewed, "30m")
    sign(vault, network, old, "25s")
    forgotten = host_with(lab, network, old, b"1")
    standby = host_with(lab, network, renewed, b"2", "--standby")
    time.sleep(max(0, service_of(forgotten)["signing_keys_expire"] - time.time()))
    assert standby.address == address
    for _ in range(8):
        time.sleep(1)
        status = forgotten.status()
        assert "signing key" in status.get("trouble", "") + status.get("warning", "")
