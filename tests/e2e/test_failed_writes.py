"""What a command reported is what is in force, though one of its writes failed."""

import json
import resource
import subprocess

import pytest
from harness import eventually, run
from test_client_lists import faulty_syncs
from test_recovery import STRANGER, recovery, seen_by

SOURCE = "127.0.0.77"


def failing(call, path):
    """A prefix under which that system call fails on that path."""
    strace = ["strace", "-qq", "-f", "-o", "/dev/null"]
    if subprocess.run([*strace, "true"]).returncode != 0:
        pytest.skip("tracing is not allowed")
    # LeakSanitizer cannot work in a traced process.
    return [*strace, "-E", "LSAN_OPTIONS=detect_leaks=0", "-P", path, f"--inject={call}:error=EIO"]


@pytest.mark.parametrize("kind", ["service", "client"])
def test_a_key_is_not_printed_until_its_folder_is_synced(lab, kind):
    address = run("service", "key", "--state", lab.folder("other"), "tips").stdout.strip()
    state = lab.folder("state")
    (state / "keys").mkdir()
    words = [kind, "key", "--state", state, "tips" if kind == "service" else address]
    for _ in range(2):
        assert not run(*words, prefix=failing("fsync", state / "keys"), status=1).stdout
    assert run(*words).stdout


def test_an_init_that_failed_half_way_can_be_repeated(lab):
    state = lab.folder("state")
    words = ["authority", "init", "--state", state, "--advertise", "127.0.0.1:9400"]
    run(*words, prefix=failing("fsync", state / "votes.draft"), status=1)
    run(*words)
    assert (state / "votes").exists()


def test_a_vote_that_failed_is_not_cast_by_a_restart(lab):
    network = lab.network(relays=12, authorities=1)
    [authority] = network.authorities()
    with faulty_syncs(authority.pid, "error=EIO", "-P", authority.state):
        run("authority", "vote", "--state", authority.state, "bar", STRANGER, status=1)
        network.kill(authority)
    network.start(authority)
    eventually(lambda: authority.status().get("healthy"))
    run("authority", "vote", "--state", authority.state, "bar", "cd" * 32)
    eventually(lambda: "cd" * 32 in json.dumps(seen_by(authority)["barred"]), "the second vote")
    assert STRANGER not in json.dumps(seen_by(authority)["barred"])


def test_a_recovery_is_not_signed_if_its_file_cannot_be_written(lab):
    network = lab.network(relays=12, authorities=1)
    [authority] = network.authorities()
    network.stop(authority)
    authority.empty_state()
    network.start(authority)
    file = lab.folder("stick") / "recovery.bin"
    eventually(lambda: recovery("draft", authority, file, status=None).returncode == 0)
    epoch = seen_by(authority)["epoch"]
    words = ["recovery", "sign", "--state", authority.state, file]
    run(*words, prefix=failing("fsync", f"{file}.draft"), status=1)
    assert seen_by(authority)["epoch"] == epoch
    assert "is recovered" in run(*words).stdout


def test_a_client_that_cannot_store_new_guards_names_its_disk(lab):
    network = lab.network(relays=32, authorities=1)
    [authority] = network.authorities()
    client = lab.client(network, "--source", SOURCE)
    resource.prlimit(client.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    def trouble_after_barring():
        for name in network.neighbours(SOURCE):
            relay = network.node(name).status()["id"]
            run("authority", "vote", "--state", authority.state, "bar", relay, status=None)
        return "cannot write" in client.status().get("trouble", "")

    eventually(trouble_after_barring, "the client to name its disk")
