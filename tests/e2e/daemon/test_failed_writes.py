"""What a command reported is what is in force, though one of its writes failed."""

import itertools
import json
import re
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import BINARY, eventually, run
from harness.drops import through_fuse
from acl.test_client_lists import faulty_syncs
from authority.test_recovery import STRANGER, recovery, seen_by

SOURCE = "127.0.0.77"


def failing(call, path, fault="error=EIO"):
    """A prefix under which that system call fails on that path, or with None on any."""
    strace = ["strace", "-qq", "-f", "-o", "/dev/null"]
    if subprocess.run([*strace, "true"]).returncode != 0:
        pytest.skip("tracing is not allowed")
    # LeakSanitizer cannot work in a traced process.
    only = ["-P", path] if path else []
    return [*strace, "-E", "LSAN_OPTIONS=detect_leaks=0", *only, f"--inject={call}:{fault}"]


def files_in(folder):
    return sorted(each.name for each in folder.iterdir())


@pytest.mark.parametrize("kind", ["service", "client"])
def test_a_key_is_not_printed_until_its_folder_is_synced(lab, kind):
    address = run("service", "key", "--state", lab.folder("other"), "tips").stdout.strip()
    state = lab.folder("state")
    (state / "keys").mkdir()
    words = [kind, "key", "--state", state, "tips" if kind == "service" else address]
    for _ in range(2):
        assert not run(*words, prefix=failing("fsync", state / "keys"), status=1).stdout
    assert run(*words).stdout


def test_a_host_gives_no_address_until_its_keys_folder_is_synced(lab, network):
    state = lab.folder("state")
    (state / "keys").mkdir()
    words = ["serve", "--network", network.file, "--state", state, "--port", "80=127.0.0.1:1"]
    for _ in range(2):
        failed = run(*words, prefix=failing("fsync", state / "keys"), status=1)
        assert "cannot sync" in failed.stderr and not failed.stdout


def test_an_init_that_failed_half_way_can_be_repeated(lab):
    state = lab.folder("state")
    words = ["authority", "init", "--state", state, "--advertise", "127.0.0.1:9400"]
    run(*words, prefix=failing("fsync", state / "votes.draft"), status=1)
    run(*words)
    assert (state / "votes").exists()


def test_an_init_that_is_killed_at_any_sync_can_be_repeated(lab):
    for number in itertools.count(1):
        state = lab.folder("state")
        words = ["authority", "init", "--state", state, "--advertise", "127.0.0.1:9400"]
        killing = failing("fsync", None, f"signal=KILL:when={number}")
        if run(*words, prefix=killing, status=None).returncode == 0:
            break
        [key] = re.findall("[0-9a-f]{64}", run(*words).stdout)
        assert bytes.fromhex(key) in (state / "votes").read_bytes()
        assert files_in(state / "keys") == ["authority.key"]
    assert number > 4


def test_init_keeps_the_votes_of_a_key_that_is_misplaced(lab):
    network = lab.network(relays=12, authorities=1)
    [authority] = network.authorities()
    network.stop(authority)
    votes = (authority.state / "votes").read_bytes()
    (authority.state / "keys/authority.key").unlink()
    words = ["authority", "init", "--state", authority.state, "--advertise", "127.0.0.1:9400"]
    assert "has had a key" in run(*words, status=2).stderr
    assert (authority.state / "votes").read_bytes() == votes
    (authority.state / "votes").unlink()
    run(*words)


@pytest.fixture(params=["disk", "stick"])
def medium(lab, request):
    return lab.folder("disk") if request.param == "disk" else through_fuse(lab, lab.folder("real"))


def killed_at_each(call):
    """Prefixes that kill a command at its first such call, then at its second, and so on."""
    return (failing(call, None, f"signal=KILL:when={number}") for number in itertools.count(1))


@pytest.mark.parametrize("call", ["linkat", "unlinkat"])
def test_a_killed_writer_of_a_key_leaves_no_secret_once_it_is_repeated(lab, call):
    state = through_fuse(lab, lab.folder("state"))
    (state / "keys").mkdir()
    (state / "keys/tips.key.backup").touch()
    words = ["service", "key", "--state", state, "tips"]
    run(*words, prefix=failing(call, None, "signal=KILL"), status=-signal.SIGKILL)
    assert set(files_in(state / "keys")) - {"tips.key", "tips.key.backup"}
    run(*words)
    # FUSE hides a file that is removed while open, until it hears of the close.
    eventually(lambda: files_in(state / "keys") == ["tips.key", "tips.key.backup"])


def test_a_killed_writer_of_a_key_leaves_nothing_where_a_file_needs_no_name(lab):
    state = lab.folder("state")
    (state / "keys").mkdir()
    words = ["service", "key", "--state", state, "tips"]
    run(*words, prefix=failing("linkat,renameat2", None, "signal=KILL"), status=-signal.SIGKILL)
    assert not files_in(state / "keys")


def test_a_killed_signer_leaves_no_signing_keys_under_another_name(lab, network, medium):
    vault, out = lab.folder("vault"), medium / "tips.signing"
    run("service", "key", "--state", vault, "tips")
    flags = ["--for", "2d", "--state", vault, "--network", network.file, "--out", out]
    for kills, killing in enumerate(killed_at_each("fsync")):
        out.unlink(missing_ok=True)
        status = run("service", "sign", "tips", *flags, prefix=killing, status=None).returncode
        assert files_in(medium) in ([], [out.name])
        if status != -signal.SIGKILL:
            break
    assert kills > 1 and status == 0
    keys = out.read_bytes()
    assert "never overwritten" in run("service", "sign", "tips", *flags, status=2).stderr
    assert out.read_bytes() == keys


def test_signers_that_run_at_once_lose_no_generation(lab, network):
    vault = lab.folder("vault")
    run("service", "key", "--state", vault, "tips")
    flags = ["--supersede", "--for", "2d", "--state", vault, "--network", network.file]
    slow = failing("fsync", None, "delay_enter=100ms")

    def generation(number):
        said = run("service", "sign", "tips", *flags, "--out", vault / str(number), prefix=slow)
        return re.search(r"generation (\d+)", said.stdout)[1]

    with ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(generation, range(4))) == list("1234")


def as_on_exfat(*faults):
    refusing = [*failing("renameat2", None, "error=EINVAL"), "--inject=linkat:error=EPERM"]
    return [*refusing, *(f"--inject={fault}" for fault in faults)]


def test_a_key_is_stored_on_a_file_system_with_no_links_and_no_flags_in_a_rename(medium):
    # Each then finds the name free or the file empty, unless it is kept out until that is whole.
    exfat = as_on_exfat("write:delay_enter=300ms")
    run("service", "key", "--state", medium, "first", prefix=exfat)
    words = ["service", "key", "--state", medium, "tips"]

    def address(number):
        time.sleep(0.15 * number)
        return run(*words, prefix=exfat).stdout

    with ThreadPoolExecutor(6) as pool:
        printed = set(pool.map(address, range(6)))
    assert printed == {run(*words).stdout}
    eventually(lambda: files_in(medium / "keys") == ["first.key", "tips.key"])


@pytest.mark.parametrize("call", ["write", "fsync"])
def test_with_no_links_a_killed_writer_leaves_no_damaged_key(lab, call):
    for number in itertools.count(1):
        words = ["service", "key", "--state", state := lab.folder("state"), "tips"]
        killing = as_on_exfat(f"{call}:signal=KILL:when={number}")
        status = run(*words, prefix=killing, status=None).returncode
        assert run(*words, prefix=as_on_exfat()).stdout == run(*words).stdout
        assert files_in(state / "keys") == ["tips.key"]
        if status == 0:
            break
    assert number > 3


def test_with_no_links_a_new_key_replaces_no_file_of_another_program(lab):
    """That program comes before each call that makes a file's name, or gives one its content."""
    for call, number in itertools.product(["renameat", "write", "fsync"], range(1, 6)):
        state, trace = lab.folder("state"), lab.folder("trace") / "calls"
        (state / "keys").mkdir()
        trace.touch()
        pause = as_on_exfat(f"{call}:delay_enter=600s:when={number}")
        words = [*pause, "-o", trace, BINARY, "service", "key", "--state", state, "tips"]
        is_theirs = False
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as tracer:
            try:
                eventually(
                    lambda: trace.read_text().count(f" {call}(") >= number
                    or tracer.poll() is not None
                )
                with suppress(FileExistsError), open(state / "keys/tips.key", "xb") as file:
                    is_theirs = file.write(b"theirs") > 0
            finally:
                # The call then goes on.
                tracer.kill()
            tracer.stdout.read()
        assert ((state / "keys/tips.key").read_bytes() == b"theirs") == is_theirs, (call, number)


def test_a_key_is_stored_where_a_folder_cannot_be_synced(lab):
    state = lab.folder("state")
    (state / "keys").mkdir()
    words = ["service", "key", "--state", state, "tips"]
    printed = run(*words, prefix=failing("fsync", state / "keys", "error=EINVAL")).stdout
    assert printed == run(*words).stdout


def test_a_key_is_made_and_read_without_listing_the_others(lab, medium):
    address = run("service", "key", "--state", lab.folder("other"), "tips").stdout.strip()
    (medium / "keys").mkdir()
    words = ["client", "key", "--state", medium, address]
    no_listing = failing("getdents64", medium / "keys", "signal=KILL")
    printed = run(*words, prefix=no_listing).stdout
    (medium / "backup").hardlink_to(*medium.glob("keys/*.client"))
    assert run(*words, prefix=no_listing).stdout == printed


def assert_a_restart_casts_no_failed_vote(network, authority):
    network.start(authority)
    eventually(lambda: authority.status().get("healthy"))
    run("authority", "vote", "--state", authority.state, "bar", "cd" * 32)
    eventually(lambda: "cd" * 32 in json.dumps(seen_by(authority)["barred"]), "the second vote")
    barred = json.dumps(seen_by(authority)["barred"])
    assert STRANGER not in barred


@pytest.mark.parametrize("has_voted", [False, True])
def test_a_vote_that_could_not_be_written_back_is_not_cast_by_a_restart(lab, has_voted):
    network = lab.network(relays=12, authorities=1)
    [authority] = network.authorities()
    bar = ["authority", "vote", "--json", "--state", authority.state, "bar"]
    if has_voted:
        run(*bar, "ef" * 32)
        eventually(lambda: seen_by(authority)["barred"], "the first vote")
    # The new list is synced. Its folder is not, and nor is the old list.
    paths = ["-P", authority.state, "-P", authority.state / "motions.draft"]
    with faulty_syncs(authority.pid, "error=EIO:when=2+", *paths):
        assert json.loads(run(*bar, STRANGER, status=1).stdout)["error"] == "unknown"
        network.kill(authority)
    assert_a_restart_casts_no_failed_vote(network, authority)


def test_a_vote_that_failed_is_not_cast_by_a_restart(lab):
    network = lab.network(relays=12, authorities=1)
    [authority] = network.authorities()
    with faulty_syncs(authority.pid, "error=EIO", "-P", authority.state):
        run("authority", "vote", "--state", authority.state, "bar", STRANGER, status=1)
        network.kill(authority)
    assert_a_restart_casts_no_failed_vote(network, authority)


def drafted(lab, authorities):
    """An authority whose roster has stopped, and its draft of a recovery."""
    network = lab.network(relays=12, authorities=authorities)
    authority = network.authorities()[0]
    network.stop(*network.authorities())
    authority.empty_state()
    network.start(authority)
    file = lab.folder("stick") / "recovery.bin"
    eventually(lambda: recovery("draft", authority, file, status=None).returncode == 0)
    return network.node(authority.name), file


def test_a_recovery_is_not_signed_if_its_file_cannot_be_written(lab):
    authority, file = drafted(lab, 1)
    epoch = seen_by(authority)["epoch"]
    words = ["recovery", "sign", "--state", authority.state, file]
    run(*words, prefix=failing("fsync", f"{file}.draft"), status=1)
    assert seen_by(authority)["epoch"] == epoch
    assert "is recovered" in run(*words).stdout


@pytest.mark.parametrize("disk", ["stick", "state"])
@pytest.mark.parametrize("authorities", [1, 4])
def test_a_signature_is_reported_though_its_file_then_fails(lab, authorities, disk):
    authority, file = drafted(lab, authorities)
    epoch = seen_by(authority)["epoch"]
    words = ["recovery", "sign", "--state", authority.state, file]
    if disk == "stick":
        second_write = failing("fsync", f"{file}.draft", "error=EIO:when=2")
        done = run(*words, prefix=second_write, status=None)
    else:
        with faulty_syncs(authority.pid, "error=EIO", "-P", authority.state / "recovery.draft"):
            done = run(*words, status=None)
    if authorities == 1:
        assert done.returncode == 0 and "is recovered" in done.stdout
        assert seen_by(authority)["epoch"] == epoch + 1
    else:
        assert done.returncode == 1 and "this authority has signed" in done.stderr
        assert "1 of 3 signatures" in run(*words).stdout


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
