"""What no node can know, or keep secret, about keys and names."""

import os
import re
import shutil

from harness import Host, echo, eventually, known_issue, promised, run, wrong_by
from harness.replicas import Origin, visit
from replica.test_standby import host_with, sign


def new_vault(lab):
    vault = lab.folder("vault")
    return vault, run("service", "key", "default", "--state", vault).stdout.strip()


def test_a_vault_whose_clock_was_once_decades_fast_can_still_retire(lab, network):
    vault, _ = new_vault(lab)
    sign(vault, network, lab.folder("keys"), "2d", env=os.environ | wrong_by(30 * 365 * 86400))
    flags = ["--network", network.file, "--out", lab.folder("keys") / "default.signing"]
    assert "is retired" in run("service", "retire", "default", "--state", vault, *flags).stdout


@known_issue
def test_a_restored_vault_knows_when_stolen_keys_end(lab, network):
    vault, _ = new_vault(lab)
    sign(vault, network, lab.folder("keys"), "2d")
    backup = (vault / "keys/default.ledger").read_bytes()
    renewed = sign(vault, network, lab.folder("keys"), "9d").stdout
    (vault / "keys/default.ledger").write_bytes(backup)
    said = sign(vault, network, lab.folder("keys"), "2d", "--supersede").stdout
    real, told = re.search(r"until (\S+)", renewed)[1], re.search(r"until about (\S+)", said)[1]
    with promised():
        assert told >= real


@known_issue
def test_a_plain_check_fails_at_a_host_with_superseded_keys(lab, network, client):
    (vault, address), stolen = new_vault(lab), lab.folder("keys")
    sign(vault, network, stolen, "2d")
    assert host_with(lab, network, stolen, b"1").address == address
    eventually(lambda: "error" not in client.ask("check", address))
    sign(vault, network, lab.folder("keys"), "2d", "--supersede")
    with promised():
        assert client.ask("check", address).get("error") == "other_keys"


def test_a_revocation_at_a_copy_of_keys_holds_at_the_host_that_they_came_from(lab, network, client):
    backend = Origin(lab, "a").backend
    original = lab.host(network, {80: backend}, "--private")
    key = run("client", "key", original.address, "--state", client.state).stdout.strip()
    run("service", "allow", "default", "alice", key, "--state", original.state)
    original.stop()
    folder = lab.folder("spare")
    shutil.copytree(original.state / "keys", folder / "state/keys")
    # Neither sees the other's descriptor, as if it had expired.
    apart = lab.network(relays=12, authorities=1)
    words = ["serve", "--network", apart.file, f"--port=80={backend.target}", "--private"]
    spare = lab.own(Host(folder, words))
    address = spare.address
    revoke = run("service", "revoke", "default", "alice", "--state", spare.state, status=None)
    original.start()
    assert original.address == address
    served = visit(client, address).by
    assert revoke.returncode != 0 or not served
    gone = original.status()["services"][0]["instance"][:8]
    words = ["service", "revoke", "default", "alice", "--forget-silent", "--state", spare.state]
    assert f"forgotten: host {gone}" in run(*words).stdout


@known_issue
def test_the_draft_of_a_key_that_release_030_left_is_removed(lab):
    vault, _ = new_vault(lab)
    draft = vault / "keys/default.key.x7Qk2Z"
    os.link(vault / "keys/default.key", draft)
    run("service", "key", "default", "--state", vault)
    with promised():
        assert not draft.exists()


@known_issue
def test_a_host_that_has_lost_its_state_folder_takes_no_new_address(lab, network):
    host = lab.host(network, {80: lab.backend(echo)})
    assert host.address
    host.stop()
    shutil.rmtree(host.state)
    host.start()
    eventually(lambda: host.status().get("healthy"))
    with promised():
        assert not (host.state / "keys/default.key").exists()


@known_issue
def test_a_clients_disk_does_not_show_an_address_that_has_a_name(lab, network):
    _, address = new_vault(lab)
    client = lab.client(network)
    run("name", "add", "tips", address, "--state", client.state)
    client.stop()
    reader = lab.client(network)
    reader.stop()
    (reader.state / "keys").mkdir(mode=0o700, exist_ok=True)
    shutil.copy(client.state / "keys/names", reader.state / "keys")
    reader.start()
    reader.wait_until_ready()
    shown = run("name", "list", "--state", reader.state).stdout
    with promised():
        assert address not in shown
