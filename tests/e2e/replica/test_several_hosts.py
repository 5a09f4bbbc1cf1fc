"""What visitors get while hosts of one address stop, restart, fail and share. bench/hosts.py times
the same events."""

import json
import signal
import socket
from collections import Counter

import pytest
from harness import SocksError, echo, eventually, read_all, read_exactly, run
from harness.replicas import Replicas, service_of, serving, visit
from prometheus_client.parser import text_string_to_metric_families


@pytest.fixture
def site(lab, network):
    return Replicas(lab, network)


def pair(site, *flags):
    """A host that serves from backend a, and a standby for it with backend b."""
    first = site.start("a", *flags)
    assert first.address == site.address
    standby = site.start("b", "--standby", *flags)
    eventually(lambda: standby.status().get("healthy") and len(service_of(first)["instances"]) == 2)
    return first, standby


def sharing(site, names, *flags):
    hosts = [site.start(name, "--shared", *flags) for name in names]
    for host in hosts:
        assert host.address == site.address
        eventually(lambda: serving(host) == len(names), "each host to know of the others")
    return hosts


def test_no_visit_fails_when_a_host_with_a_standby_stops_and_returns(site, client):
    first, _ = pair(site)
    with site.visited(client) as crowd:
        for _ in range(2):
            crowd.wait_for("a")
            first.stop()
            crowd.wait_for("b")
            first.start()
        crowd.wait_for("a")
    assert crowd.failures() == []


@pytest.mark.parametrize("flags", [[], ["--shared"]], ids=["alone", "shared"])
def test_no_visit_fails_while_a_lone_host_is_replaced(site, client, flags):
    host = site.start("0", "--drain=60s", *flags)
    assert host.address == site.address
    with site.visited(client) as crowd:
        for name in "1234":
            old, host = host, site.replace(host, name, "--drain=60s", *flags)
            assert old.wait() == 0
            crowd.wait_for(name)
    assert crowd.failures() == []


def test_no_visit_fails_when_a_replacement_fails(lab, site, client):
    host = site.start("old")
    assert host.address == site.address
    with site.visited(client) as crowd:
        broken = site.replace(host, "new", f"--port=81=127.0.0.1:{lab.port()}")
        eventually(lambda: "the backend of port 81 is down" in broken.log.read_text())
        crowd.wait_for("old")
        broken.kill()
        crowd.wait_for("old")
    assert {it.by for it in crowd.visits} == {"old"}


def test_a_replaced_host_and_its_replaced_standby_keep_their_places(site, client):
    first, standby = pair(site)
    with site.visited(client) as crowd:
        site.replace(standby, "b", "--standby")
        assert standby.wait() == 0
        site.replace(first, "a")
        assert first.wait() == 0
        crowd.wait_for("a")
    assert {it.by for it in crowd.visits} == {"a"}


def test_a_replacement_takes_over_only_if_that_is_newly_asked(site):
    first = site.start("a")
    assert first.address == site.address
    second = site.start("b", "--take-over")
    assert second.address == site.address
    again = site.replace(first, "a", "--take-over")
    assert first.wait() == 0 and again.address == site.address
    eventually(lambda: service_of(second)["standing_by"])
    restarted = site.replace(second, "b", "--take-over")
    assert second.wait() == 0
    eventually(lambda: service_of(restarted)["standing_by"] and service_of(again)["reachable"])


@pytest.mark.parametrize("fault", ["dies", "hangs"])
def test_the_standby_serves_while_the_first_hosts_backend(site, client, fault):
    first, standby = pair(site, *["--health=80=/health"] * (fault == "hangs"))
    origin = site.origins["a"]
    with site.visited(client) as crowd:
        crowd.wait_for("a")
        origin.backend.stop() if fault == "dies" else origin.hang()
        eventually(lambda: service_of(standby)["reachable"] and service_of(first)["standing_by"])
        assert not first.status()["healthy"] and "port 80" in first.status()["trouble"]
        moved = crowd.mark()
        assert visit(client, site.address).by == "b"
        origin.backend.start() if fault == "dies" else origin.wake()
        eventually(lambda: service_of(standby)["standing_by"] and first.status()["healthy"])
        crowd.wait_for("a")
    assert crowd.failures(since=moved) == []


def test_a_host_does_not_yield_to_one_that_is_no_better(site, client):
    first, standby = pair(site, "--health=80=/health")
    for name, host in (("b", standby), ("a", first)):
        site.origins[name].health = 500
        eventually(lambda: "unwell" in service_of(host))
    eventually(lambda: {it["state"] for it in service_of(standby)["instances"]} == {"unwell"})
    assert {visit(client, site.address).by for _ in range(10)} == {"a"}


def test_hosts_that_share_each_get_a_part_and_say_so(lab, site, client):
    port = lab.port()
    hosts = [*sharing(site, "a", f"--metrics=127.0.0.1:{port}"), site.start("b", "--shared")]
    eventually(lambda: hosts[1].lines() and serving(hosts[0]) == serving(hosts[1]) == 2)
    eventually(lambda: {visit(client, site.address).by for _ in range(4)} == {"a", "b"})
    # A fair coin leaves these bounds less than once in a million runs.
    shares = Counter(visit(client, site.address).by for _ in range(300))
    assert set(shares) == {"a", "b"} and 105 <= shares["a"] <= 195, shares

    ours, theirs = map(service_of, hosts)
    assert {it["instance"] for it in ours["instances"]} == {ours["instance"], theirs["instance"]}
    with socket.create_connection(("127.0.0.1", port)) as stream:
        stream.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        page = read_all(stream).decode().partition("\r\n\r\n")[2]
    families = {family.name: family.samples for family in text_string_to_metric_families(page)}
    counts = {it.labels["state"]: it.value for it in families["lanternhouse_service_instances"]}
    assert +Counter(counts) == {"serving": 2}
    assert families["lanternhouse_service_shared"][0].value == 1


def test_sharing_takes_the_word_of_both_and_can_be_reloaded(lab, site, client):
    config = lab.folder("config") / "host.toml"
    config.write_text("")
    first = site.start("a", "--config", config)
    assert first.address == site.address
    second = site.start("b", "--shared")

    def answer_alone():
        eventually(lambda: serving(first) == 1 and len(service_of(first)["instances"]) == 2)
        eventually(lambda: sum(service_of(it)["standing_by"] for it in (first, second)) == 1)
        return {visit(client, site.address).by for _ in range(20)}

    assert answer_alone() == {"a"}
    config.write_text("shared = true")
    assert first.ask("reload")["reloaded"]
    eventually(lambda: {visit(client, site.address).by for _ in range(4)} == {"a", "b"})
    config.write_text("shared = false")
    assert first.ask("reload")["reloaded"]
    assert answer_alone() in ({"a"}, {"b"})


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_no_first_visit_fails_once_one_of_three_is_lost(site, client, fault):
    hosts = sharing(site, "abc")
    with site.visited(client, new=4, returning=0) as crowd:
        eventually(lambda: {it.by for it in crowd.visits} >= set("abc"))
        hosts[0].signal(fault)
        lost = crowd.mark()
        eventually(lambda: sum(it.began > lost for it in crowd.visits) >= 40)
        # A request that it had already taken would otherwise wait for most of a minute.
        hosts[0].resume()
    hosts[0].kill()
    assert crowd.failures(since=lost) == []


def test_revoke_reaches_every_host_and_names_one_that_does_not_answer(lab, site, client):
    hosts = sharing(site, "abc", "--private", f"--port=7={lab.backend(echo).target}")
    key = run("client", "key", site.address, "--state", client.state).stdout.strip()

    def change(host, verb, *words):
        return run("service", verb, "default", *words, "--state", host.state).stdout

    other = run("client", "key", site.address, "--state", lab.folder("bob")).stdout.strip()
    for host in hosts:
        change(host, "allow", "alice", key)
        change(host, "allow", "bob", other)
    streams = [lab.enter_context(client.connect(site.address, 7, str(n))) for n in range(12)]
    for stream in streams:
        stream.sendall(b"x")
        assert read_exactly(stream, 1) == b"x"
    answer = json.loads(change(hosts[0], "revoke", "alice", "--json"))
    assert answer == {"revoked": "alice", "unconfirmed": []}
    for stream in streams:
        with pytest.raises(ConnectionResetError):
            stream.recv(1)
    with pytest.raises(SocksError):
        client.connect(site.address, 7, "later")

    away = service_of(hosts[2])["instance"]
    hosts[2].pause()
    failed = run("service", "revoke", "default", "bob", "--state", hosts[0].state, status=1)
    assert f"instance {away} has not answered" in failed.stderr
    hosts[2].resume()
    eventually(lambda: "clients" not in service_of(hosts[2]))


@pytest.mark.parametrize(
    "text",
    [
        'shared = true\nearly-data = true\nport = "80=[::1]:1"',
        'shared = true\n[[service]]\nname = "a"\nearly-data = true\nports.80 = "[::1]:1"',
        '[[service]]\nname = "a"\nshared = true\nearly-data = true\nports.80 = "[::1]:1"',
    ],
)
def test_a_shared_service_is_refused_early_data(network, tmp_path, text):
    (tmp_path / "host.toml").write_text(text)
    words = ["--network", network.file, "--state", tmp_path / "state"]
    refusal = run("serve", *words, "--config", tmp_path / "host.toml", status=2).stderr
    assert "host.toml:" in refusal and "a shared service takes no early data" in refusal
