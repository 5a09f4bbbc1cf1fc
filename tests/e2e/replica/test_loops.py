"""A host with several event loops. bench/crowd.py measures what they gain."""

import shutil
import signal
import subprocess

import pytest
from harness import echo, eventually, read_exactly, run
from harness.replicas import Replicas, service_of, serving, visit
from harness.valves import Valve

LOOPS = "--shared", "--loops=3"


def all_serve(host):
    eventually(lambda: serving(host) == 3, "each loop to serve")


def echoes(stream):
    stream.sendall(b"still here")
    return read_exactly(stream, 10) == b"still here"


def many_streams(lab, client, address):
    """So many that each loop is all but sure to have one."""
    return [lab.enter_context(client.connect(address, user=f"u{n}")) for n in range(30)]


def test_status_counts_the_visits_of_every_loop_and_a_restart_loses_none(lab, network, client):
    site = Replicas(lab, network)
    old = site.start("old", *LOOPS, "--drain=60s")
    assert old.address == site.address
    all_serve(old)
    assert {visit(client, site.address).by for _ in range(30)} == {"old"}
    assert service_of(old)["joined"] >= 30
    with site.visited(client) as crowd:
        new = site.replace(old, "new", *LOOPS)
        assert old.wait() == 0
        crowd.wait_for("new")
    assert crowd.failures() == []
    eventually(lambda: serving(new) >= 3)


def test_streams_on_every_loop_outlast_a_reload_and_a_drain(lab, network, client):
    host = lab.host_many(network, {"site": {80: lab.backend(echo)}}, *LOOPS, "--drain=10m")
    address = host.address_of("site")
    all_serve(host)
    streams = many_streams(lab, client, address)
    assert host.ask("reload") == {"reloaded": True}
    assert all(echoes(stream) for stream in streams)
    host.signal(signal.SIGTERM)
    eventually(lambda: "stopping" in host.status().get("trouble", ""))
    for stream in streams:
        assert echoes(stream)
        stream.close()
    assert host.wait() == 0


def test_streams_on_every_loop_outlast_a_reload_that_unshares(lab, network, client):
    config, port = lab.folder("config") / "host.toml", f'ports.80 = "{lab.backend(echo).target}"'

    def share(value):
        config.write_text(f'[[service]]\nname = "site"\n{port}\nshared = {value}\n')

    share("true")
    host = lab.host(network, {}, "--config", config, *LOOPS)
    address = host.address_of("site")
    all_serve(host)
    streams = many_streams(lab, client, address)
    for value in "false", "true":
        share(value)
        assert host.ask("reload") == {"reloaded": True}
        eventually(lambda: serving(host) == 1)
        with client.connect(address, user=value) as later:
            assert all(echoes(stream) for stream in [*streams, later])
    for stream in streams:
        stream.close()
    all_serve(host)


def test_no_loop_serves_strangers_once_a_reload_has_made_the_service_private(lab, network, client):
    host = lab.host_many(network, {"site": {80: lab.backend(echo)}}, *LOOPS)
    address, config = host.address_of("site"), host.state.parent / "host.toml"
    all_serve(host)
    streams = many_streams(lab, client, address)
    config.write_text(config.read_text() + "private = true\n")
    assert host.ask("reload") == {"reloaded": True}
    for stream in streams:
        with pytest.raises(ConnectionError):
            echoes(stream)


def test_no_loop_serves_once_a_reload_has_brought_later_keys(lab, network, client):
    valve = Valve(lab)
    host = lab.host_many(network, {"site": {80: lab.backend(echo)}}, *LOOPS, *valve.flags)
    address = host.address_of("site")
    all_serve(host)
    many_streams(lab, client, address)
    valve.hold()
    run("service", "retire", "site", "--state", host.state)
    assert host.ask("reload") == {"reloaded": True}
    assert service_of(host)["sessions"] == 0


def test_loops_dial_only_the_stored_guards_and_nobody_while_asleep(lab, network):
    host = lab.host(network, {80: lab.backend(echo)}, *LOOPS)
    relays = {relay.listen: bytes.fromhex(relay.id) for relay in network.nodes()}

    def peers():
        lines = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
        ends = [line.split()[3] for line in lines.splitlines() if f"pid={host.pid}," in line]
        return [relays[end] for end in ends if end in relays]

    # A first start also asks a stranger for the roster.
    assert host.address
    host.stop()
    host.start()
    assert host.address
    links = eventually(lambda: len(found := peers()) >= 6 and found, "two guards for each loop")
    assert all(peer in (host.state / "guards").read_bytes() for peer in links)
    run("sleep", "--state", host.state)
    assert peers() == []


def test_loops_do_not_give_way_to_each_other_when_their_backend_stops(lab, network):
    backend = lab.site({})
    host = lab.host(network, {80: backend}, *LOOPS)
    for _ in range(2):
        for change, state in (backend.stop, "unwell"), (backend.start, "well"):
            all_serve(host)
            change()
            eventually(lambda: {it["state"] for it in service_of(host)["instances"]} == {state})
    assert "another host" not in host.log.read_text()


def test_loops_need_shared(network, tmp_path):
    flags = "--network", network.file, "--state", tmp_path, "--port=80=127.0.0.1:1", "--loops=2"
    assert "give --shared too" in run("serve", *flags, status=2).stderr


def test_no_loop_serves_once_the_first_has_seen_later_keys(lab, network, client):
    site = Replicas(lab, network)
    host = site.start("a", *LOOPS)
    all_serve(host)
    many_streams(lab, client, site.address)
    owner = site.start("b")
    eventually(lambda: service_of(owner)["standing_by"])
    (owner.state / "keys/default.key").unlink()
    shutil.copy(site.supersede(), owner.state / "keys")
    run("reload", "--state", owner.state)

    def is_superseded():
        run("publish", "--state", host.state, status=None)
        return service_of(host).get("superseded")

    eventually(is_superseded)
    assert service_of(host)["sessions"] == 0
