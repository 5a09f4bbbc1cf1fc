"""Several hosts with one key, signing keys in place of the key, and the list of clients."""

import itertools
import shutil
import signal
import socket
from contextlib import suppress

import pytest
from harness import Host, SocksError, echo, eventually, read_exactly, run, wrong_by


def saying(lab, word):
    return lab.backend(lambda stream: (stream.sendall(word), echo(stream)), unix=True)


def host_with(lab, network, keys, word, *flags, **more):
    """A host that starts with a copy of those key files, and whose backend says one letter."""
    folder = lab.folder("host")
    shutil.copytree(keys, folder / "state/keys")
    port = f"--port=80={saying(lab, word).target}"
    words = ["serve", "--network", network.file, port, "--framed", *flags]
    return lab.own(Host(folder, words, **more))


def service(host):
    return eventually(lambda: host.status().get("services"))[0]


def answerer(client, address, user):
    try:
        with client.connect(address, user=user) as stream:
            return stream.recv(1)
    except (SocksError, ConnectionResetError):
        return None


@pytest.fixture
def vault(tmp_path):
    return tmp_path / "vault"


@pytest.fixture
def address(vault):
    return run("service", "key", "default", "--state", vault).stdout.strip()


def sign(vault, network, folder, span, *more, **options):
    flags = ["--network", network.file, "--for", span, "--out", folder / "default.signing"]
    return run("service", "sign", "default", "--state", vault, *flags, *more, **options)


def test_a_standby_replaces_a_frozen_private_host_and_gives_way_again(
    lab, network, client, vault, address
):
    keys = lab.folder("keys")
    sign(vault, network, keys, "90d")
    public = run("client", "key", address, "--state", client.state).stdout.strip()
    # As an editor on Windows would save it.
    (keys / "default.clients").write_bytes(f'\ufeffAlice = "{public.upper()}"\r\n'.encode())
    first = host_with(lab, network, keys, b"1", "--private")
    assert first.address == address
    standby = host_with(lab, network, keys, b"2", "--private", "--standby")
    eventually(lambda: standby.status().get("healthy"))
    assert service(standby)["standing_by"] and not service(standby)["reachable"]
    assert "stands by" in standby.ask("publish")["message"]
    assert answerer(client, address, "before") == b"1"

    first.pause()
    assert standby.address == address
    stream = client.connect(address, user="during")
    assert stream.recv(1) == b"2"

    first.resume()
    eventually(lambda: not service(standby)["introduction_points"], "the standby to give way")
    eventually(lambda: first.status()["healthy"] and standby.status()["healthy"])
    assert answerer(client, address, "after") == b"1"
    stream.sendall(b"still here")
    assert read_exactly(stream, 10) == b"still here"


def test_two_live_hosts_settle_on_one(lab, network, client, vault, address):
    hosts = {word: host_with(lab, network, vault / "keys", word) for word in (b"1", b"2")}

    def loser():
        seen = {word: service(host) for word, host in hosts.items()}
        gone = [word for word in seen if seen[word]["standing_by"]]
        return gone and not seen[gone[0]]["introduction_points"] and gone[0]

    outbid = hosts.pop(eventually(loser))
    ((word, winner),) = hosts.items()
    eventually(lambda: "another host" in outbid.status().get("trouble", ""))
    assert not service(outbid)["reachable"] and not service(outbid)["acknowledged_by"]
    eventually(lambda: winner.status()["healthy"])
    # Once it has listed the other.
    knocks = service(winner)["refused"]
    eventually(lambda: service(winner)["refused"] >= knocks + 2)
    revision = client.ask("fetch", address)["revision"]
    # Each knock is refused, and so counted: this is longer than a takeover takes.
    knocks = service(winner)["refused"]
    eventually(lambda: service(winner)["refused"] >= knocks + 7)
    assert client.ask("fetch", address)["revision"] == revision
    assert answerer(client, address, "settled") == word


def test_a_copy_of_a_running_host_stands_by_unless_it_takes_over(lab, network, client, vault):
    address = run("service", "key", "default", "--state", vault).stdout.strip()
    first = host_with(lab, network, vault / "keys", b"1")
    assert first.address == address
    eventually(lambda: first.status()["healthy"] and service(first)["revision"])

    copy = host_with(lab, network, vault / "keys", b"2")
    users = map(str, itertools.count())
    while not service(copy)["standing_by"] and not service(first)["standing_by"]:
        assert answerer(client, address, next(users)) == b"1"
    # The first lists it, and it publishes nothing itself.
    eventually(lambda: len(service(first)["instances"]) == 2)
    assert {answerer(client, address, next(users)) for _ in range(20)} == {b"1"}
    assert service(copy)["revision"] == 0 and service(copy)["joined"] == 0
    assert "stands by" in copy.status()["trouble"] and not copy.lines()
    eventually(lambda: "--take-over" in copy.log.read_text())
    copy.stop()

    # There and back again.
    loser = first
    for word in (b"3", b"4"):
        winner = host_with(lab, network, vault / "keys", word, "--take-over")
        eventually(lambda: service(loser)["standing_by"])
        eventually(lambda: not service(loser)["introduction_points"])
        eventually(lambda: winner.status()["healthy"])
        assert answerer(client, address, next(users)) == word
        loser = winner
    assert service(first)["standing_by"]


@pytest.mark.parametrize("end", [Host.stop, Host.kill])
def test_a_lone_host_that_restarts_does_not_stand_by(lab, network, client, vault, address, end):
    host = host_with(lab, network, vault / "keys", b"1")
    assert host.address == address
    end(host)
    host.start()
    assert answerer(client, host.address, f"after {end.__name__}") == b"1"
    assert "taking over" not in host.log.read_text()


def test_publish_says_why_a_host_is_not_publishing(lab, network, client, vault, address):
    host = host_with(lab, network, vault / "keys", b"1", "--drain", "10m")
    stream = lab.enter_context(client.connect(host.address))
    assert stream.recv(1) == b"1"
    host.signal(signal.SIGTERM)
    eventually(lambda: "stopping" in service(host).get("trouble", ""))
    answer = host.ask("publish")
    assert answer["error"] == "failed" and "stopping" in answer["message"]


def test_a_standby_does_not_wait_for_a_draining_host(lab, network, client, vault, address):
    first = host_with(lab, network, vault / "keys", b"1", "--drain", "10m")
    stream = lab.enter_context(client.connect(first.address))
    assert stream.recv(1) == b"1"
    standby = host_with(lab, network, vault / "keys", b"2", "--standby")
    eventually(lambda: standby.status().get("healthy"))
    first.signal(signal.SIGTERM)
    assert answerer(client, standby.address, "new") == b"2"
    stream.sendall(b"still here")
    assert read_exactly(stream, 10) == b"still here"


def test_signing_keys_warn_run_out_and_are_renewed(lab, network, client, vault, address):
    def made_ago(days):
        folder = lab.folder("keys")
        sign(vault, network, folder, "90d", env=wrong_by(-days * 86400))
        return folder

    def install(folder):
        shutil.copy(folder / "default.signing", host.state / "keys")
        host.signal(signal.SIGHUP)

    host = host_with(lab, network, made_ago(100), b"1")
    eventually(lambda: "no signing key" in service(host).get("trouble", ""))
    assert "ran out" in host.log.read_text() and not host.lines()

    install(made_ago(65))
    assert answerer(client, host.address, "old") == b"1"
    eventually(lambda: "signing keys run out" in host.status().get("trouble", ""))
    assert "run out" in host.log.read_text()

    install(fresh := made_ago(0))
    eventually(lambda: host.status()["healthy"])
    assert "never overwritten" in sign(vault, network, fresh, "9d", status=2).stderr
    assert run("service", "key", "default", "--state", host.state).stdout.strip() == address
    assert [file.name for file in host.state.glob("keys/*")] == ["default.signing"]


def test_a_host_whose_signing_keys_run_out_gives_way_first(lab, vault, address):
    network = lab.network("--period", "30s")
    client, short, long = lab.client(network), lab.folder("keys"), lab.folder("keys")
    sign(vault, network, long, "1h")
    standby = host_with(lab, network, long, b"2", "--standby")
    sign(vault, network, short, "75s")
    first = host_with(lab, network, short, b"1")
    assert answerer(client, first.address, "regular") == b"1"
    eventually(lambda: service(first)["standing_by"] and service(standby)["reachable"])
    assert answerer(client, address, "regular") == b"2"


def test_a_copy_of_a_whole_state_folder_is_another_host(lab, network, vault, address):
    first = host_with(lab, network, vault / "keys", b"1")
    assert first.address
    folder = lab.folder("copy")
    # A running host could rename a draft after it has been listed.
    first.pause()
    shutil.copytree(first.state, folder / "state", ignore=shutil.ignore_patterns("*.sock"))
    first.resume()
    words = ["serve", "--network", network.file, "--port=80=unix:a", "--framed"]
    copy, before = lab.own(Host(folder, words)), service(first)["instance"]
    assert service(copy)["instance"][:8] != before[:8]
    first.stop()
    first.start()
    assert service(first)["instance"][:8] == before[:8] and service(first)["instance"] != before


def test_a_lost_key_is_never_silently_replaced(lab, network):
    host = lab.host(network, {80: "unix:a"})
    address = host.address
    host.stop()
    shutil.rmtree(host.state / "keys")
    host.start()
    assert host.wait() == 2
    assert address in host.log.read_text().splitlines()[-1]
    assert address in run("service", "key", "default", "--state", host.state, status=2).stderr
    (host.state / "addresses/default").unlink()
    host.start()
    assert host.address != address


def test_a_mistyped_key_or_a_damaged_list_of_clients_is_refused(lab, network, client):
    host = lab.host(network, {80: "unix:a"}, "--private")
    key = run("client", "key", host.address, "--state", client.state).stdout.strip()
    wrong = key[:9] + f"{int(key[9], 16) ^ 1:x}" + key[10:]
    allow = ["service", "allow", "--state", host.state, "default", "alice"]
    assert "mistyped" in run(*allow, wrong, status=2).stderr
    run(*allow, key)
    host.stop()
    file = host.state / "keys/default.clients"
    file.write_text(file.read_text().replace("alice", "alicd"))
    host.start()
    assert host.wait() == 2 and "the list is damaged" in host.log.read_text()


def test_keys_that_do_not_fit_stop_the_host(network, vault, address, tmp_path):
    def complaint(*flags, state=vault):
        words = ["serve", "--network", network.file, "--port=80=unix:a", "--framed"]
        words += ["--state", state]
        return run(*words, *flags, status=2).stderr

    assert "is a standby, but its key" in complaint("--standby", state=tmp_path / "empty")
    assert "loopback or private" in complaint("--metrics", "0.0.0.0:9452")
    (vault / "keys/default.clients").write_text("")
    assert "default.clients is empty" in complaint("--private")
    (vault / "keys/default.clients").write_text("# Nobody yet")
    assert "set private = true" in complaint()
    (vault / "keys/default.clients").write_text('\nalice = "12"')
    assert "default.clients:2" in complaint("--private")
    (vault / "keys/default.clients").unlink()
    sign(vault, network, vault / "keys", "9d")
    assert "off this machine" in complaint()


def test_later_keys_take_an_address_back_and_a_retirement_ends_it(
    lab, network, client, vault, address
):
    stolen, later = lab.folder("keys"), lab.folder("keys")
    assert "that file is new" in sign(vault, network, stolen, "9d").stdout
    seized = host_with(lab, network, stolen, b"1", "--take-over")
    assert seized.address == address
    sign(vault, network, later / "unmounted", "2d", "--supersede", status=1)
    said = sign(vault, network, later, "2d", "--supersede").stdout
    assert "generation 1" in said and "back it up again" in said and "may outlast" in said

    def check():
        return client.ask("check", address, "--keys", later / "default.signing")

    eventually(lambda: check().get("error") == "other_keys", "the seized host to answer")
    owner = host_with(lab, network, later, b"2")
    eventually(lambda: check().get("own_keys"), "the owner's host to answer")
    seized.kill()
    seized.start()
    eventually(lambda: "superseded" in seized.status().get("trouble", ""))
    assert service(seized)["superseded"] and service(owner)["generation"] == 1
    assert eventually(lambda: answerer(client, address, "reader")) == b"2"
    shutil.copy(stolen / "default.signing", owner.state / "keys")
    assert "are of generation 0" in owner.ask("reload")["message"]

    retire = ["service", "retire", "default", "--state", vault, "--moved-to"]
    assert "to be retired" in run(*retire, address, status=2).stderr
    assert "moved-to" in run(*retire, "<b>.lantern", status=2).stderr
    moved = run("service", "key", "other", "--state", vault).stdout.strip()
    run(*retire, moved)
    assert "retired" in sign(vault, network, lab.folder("keys"), "2d", status=2).stderr
    notice = host_with(lab, network, vault / "keys", b"3")
    eventually(lambda: check().get("moved_to") == moved, "the notice")
    assert service(notice)["retired"] and not service(notice)["reachable"]


def test_a_clients_log_does_not_name_where_a_service_has_moved(lab, network, vault, address):
    moved = run("service", "key", "other", "--state", vault).stdout.strip()
    run("service", "retire", "default", "--state", vault, "--moved-to", moved)
    notice = host_with(lab, network, vault / "keys", b"1")
    port = lab.port()
    client = lab.client(network, f"--forward=127.0.0.1:{port}={address}:80")
    eventually(lambda: notice.status().get("healthy"))

    def is_told():
        with suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)) as stream:
            stream.recv(1)
        return "retired:" in client.log.read_text()

    eventually(is_told)
    assert moved.removesuffix(".lantern") not in client.log.read_text()
    eventually(lambda: "published its retirement" in notice.log.read_text() or notice.lines())
    assert not notice.lines()
