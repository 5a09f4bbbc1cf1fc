"""The advice to one who restores a backup, or sets up a standby by the guide."""

import shutil

from harness import eventually
from harness.drops import start
from harness.replicas import service_of
from keys.test_key_limits import new_vault
from replica.test_standby import host_with, sign


def test_a_drop_that_is_given_its_backup_is_not_told_of_a_new_address(lab, network):
    inbox = lab.folder("inbox")
    words = ["receive", inbox, "--keep-address"]
    (lost, address), (fresh, _) = (start(lab, network, inbox, *words) for _ in range(2))
    for drop in (lost, fresh):
        drop.stop()
    shutil.rmtree(fresh.state / "keys")
    shutil.copytree(lost.state / "keys", fresh.state / "keys")
    fresh.start()
    eventually(lambda: not fresh.running() or fresh.status().get("healthy"))
    if not fresh.running():
        fresh.wait()
        (fresh.state / "addresses/receive").unlink()
        fresh.start()
    assert address in eventually(fresh.lines, "the URL")[0]
    assert "a new address" not in fresh.log.read_text()


def test_a_standby_is_not_told_to_restore_another_hosts_guards(lab, network):
    (vault, address), keys = new_vault(lab), lab.folder("keys")
    sign(vault, network, keys, "2d")
    assert host_with(lab, network, keys, b"1").address == address
    standby = host_with(lab, network, keys, b"2", "--standby")
    eventually(lambda: service_of(standby).get("standing_by"))
    status = standby.status()
    assert "'guards'" not in status.get("note", "") + status.get("warning", "")
    assert "had no guards" not in standby.log.read_text()
