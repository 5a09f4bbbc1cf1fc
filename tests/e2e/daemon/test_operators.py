"""What the people who run relays, authorities and hosts can see and set."""

import json
import shutil
import socket
import time
from urllib.request import urlopen

from harness import echo, eventually, run
from prometheus_client.parser import text_string_to_metric_families


def metrics(port):
    page = urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    families = text_string_to_metric_families(page)
    return {sample.name: sample.value for family in families for sample in family.samples}


def network_status(node):
    return json.loads(run("network", "status", "--json", "--state", node.state).stdout)


def logs(daemon, words):
    eventually(lambda: words in daemon.log.read_text(), f"'{words}' in the log")


def home_name(lab):
    """A hosts file with one name, and the prefix under which a command goes by it."""
    hosts = lab.folder("etc") / "hosts"
    hosts.write_text("127.0.0.2 home.test\n")
    script = f'mount --bind {hosts} /etc/hosts; exec "$@"'
    return hosts, ["unshare", "-Urm", "sh", "-ec", script, "-"]


def test_a_relay_listens_where_its_name_has_moved(lab):
    network, port = lab.network(relays=12, authorities=1), lab.port()
    hosts, own_hosts = home_name(lab)
    flags = [f"--listen=home.test:{port}", "--network", network.file]
    relay = lab.daemon("relay", *flags, prefix=own_hosts)
    eventually(lambda: relay.status().get("id"))
    for address in ("127.0.0.3", "127.0.0.2"):
        hosts.write_text(f"{address} home.test\n")
        logs(relay, f"has moved to {address}")
        socket.create_connection((address, port)).close()


def test_a_relay_that_advertises_another_port_listens_where_its_name_has_moved(lab):
    network, port = lab.network(relays=12, authorities=1), lab.port(2)
    hosts, own_hosts = home_name(lab)
    flags = [f"--listen=home.test:{port}", f"--advertise=home.test:{port + 1}"]
    relay = lab.daemon("relay", *flags, "--network", network.file, prefix=own_hosts)
    eventually(lambda: relay.status().get("id"))
    socket.create_connection(("127.0.0.2", port)).close()
    hosts.write_text("127.0.0.3 home.test\n")
    logs(relay, "has moved to 127.0.0.3")
    with socket.socket() as caller:
        assert caller.connect_ex(("127.0.0.3", port)) == 0


def test_a_relay_at_home(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    hosts, own_hosts = home_name(lab)
    port, scrape = lab.port(), lab.port()
    flags = [f"--advertise=home.test:{port}", f"--metrics=127.0.0.1:{scrape}", "--quota=590GB"]
    flags += ["--contact= me at example ", "--network", network.file]
    relay = lab.daemon("relay", *flags, prefix=own_hosts)
    identity = eventually(lambda: relay.status().get("id"))

    def listing():
        return {each["id"]: each for each in network_status(authority)["relays"]}.get(identity, {})

    first = eventually(listing, "its listing")
    assert (first["addresses"], first["contact"]) == ([f"127.0.0.2:{port}"], "me at example")
    # In kB/s, each way, for 31 days, with a fifth for headers.
    assert 0.93 * 590e6 < first["weight"] * 2 * 31 * 86400 * 1.2 < 0.99 * 590e6
    hosts.write_text("127.0.0.3 home.test\n")
    eventually(lambda: listing()["addresses"] == [f"127.0.0.3:{port}"], "its new address")
    eventually(lambda: metrics(scrape)["lanternhouse_relay_listed"], "it to be listed")
    for way in ("sent", "received"):
        assert 1000 < metrics(scrape)[f"lanternhouse_relay_{way}_bytes_total"] < 10**8

    run("authority", "vote", "--state", authority.state, "bar", identity)
    logs(relay, "warning: the authorities have barred this relay")
    run("authority", "vote", "--state", authority.state, "unbar", identity)
    logs(relay, "no longer so: the authorities have barred")
    for wrong in ("--quota=1GB", "--contact=\x1b[2J", "--metrics=0.0.0.0:9"):
        run("relay", "--network", network.file, "--listen=127.0.0.1:9", wrong, status=2)


def test_a_relay_that_has_used_its_quota_comes_back_when_it_reloads_a_larger_one(lab):
    network = lab.network(relays=12, authorities=1)
    listed = network_status(network.authorities()[0])["relays"]
    node = network.node(next(each["id"] for each in listed if each["class"] == "visible"))
    network.stop(node)
    (node.state / "traffic").write_text(f"traffic 1\n{int(time.time()) // 86400} {10**11}\n")
    config = lab.folder("etc") / "relay.toml"
    config.write_text('quota = "100GB"')
    flags = ["--network", network.file, "--listen", node.listen, "--config", config]
    relay = lab.daemon("relay", *flags, state=node.state)
    eventually(lambda: "--quota" in relay.status().get("trouble", ""), "it to leave")

    def reload(text, status=0):
        config.write_text(text)
        return run("reload", "--state", relay.state, status=status).stderr

    assert "at least 60GB" in reload('quota = "1GB"', status=1)
    assert "'contact' has changed" in reload('quota = "9000GB"\ncontact = "me"', status=1)
    assert "--quota" in relay.status()["trouble"]

    with socket.create_server(("127.0.0.1", node.port)):
        reload('quota = "9000GB"\nbandwidth = "700kB/s"')
        assert str(node.port) in relay.status()["trouble"]
    eventually(lambda: relay.status()["weight"] == 700, "its new weight")
    eventually(lambda: relay.status()["used_as"].startswith("a directory"), "it to be back")
    assert relay.status()["quota_used_bytes"] >= 10**11
    reload("")
    eventually(lambda: relay.status()["declared"] == 0, "it to declare no limit")
    assert "quota_used_bytes" not in relay.status()


def test_any_node_shows_the_network(lab, network, client):
    host = lab.host(network, {80: lab.site({})})
    assert host.address
    relays = {node.id for node in network.relays()}
    for node in (client, host, network.relays()[0]):
        eventually(lambda: network_status(node)["usable"], "its roster")
        assert {each["id"] for each in network_status(node)["relays"]} >= relays
        text = run("network", "status", "--relays", "--state", node.state).stdout
        assert "needs 3 of 4" in text and network.authorities()[0].id in text
        assert "Restarting" not in text and "SILENT" not in text


def test_founders_see_each_others_votes_and_who_was_voted_out(lab):
    network = lab.network(relays=12, authorities=5)
    first, second, *others, last = network.authorities()
    network.stop(first)
    folder, scrape = lab.folder("first"), lab.port()
    shutil.copytree(first.state, folder / "state")
    flags = [f"--listen={first.listen}", f"--metrics=127.0.0.1:{scrape}"]
    watcher = lab.daemon("authority", "--network", network.file, *flags, folder=folder)
    eventually(lambda: watcher.status().get("healthy"), "it to vote")
    assert metrics(scrape)["lanternhouse_network_relays"] == 12

    def waiting():
        return {each["id"]: each["waiting"] for each in network_status(watcher)["authorities"]}

    run("authority", "vote", "--state", second.state, "remove", last.id)
    eventually(lambda: waiting()[second.id] == [f"remove {last.id}"], "its vote to be seen")
    text = run("network", "status", "--state", watcher.state).stdout
    assert f"has voted to: remove {last.id}" in text
    for authority in (watcher, *others):
        run("authority", "vote", "--state", authority.state, "remove", last.id)
    logs(watcher, f"authority {last.id} has been voted out")
    assert not any(waiting().values())


def test_a_host_logs_a_dead_backend_and_an_open_key_and_a_bad_reload_fails(lab, network):
    backend = lab.backend(echo)
    host = lab.host_many(network, {"tips": {7: backend}})
    host.address_of("tips")
    backend.stop()
    logs(host, "warning: service 'tips': the backend of port 7 is down")
    backend.start()
    logs(host, "no longer so: service 'tips': the backend of port 7 is down")

    run("reload", "--state", host.state)
    config = host.state.parent / "host.toml"
    good = config.read_text()
    config.write_text(good + "prots = 1\n")
    assert "prots" in run("reload", "--state", host.state, status=1).stderr
    config.write_text(good)

    assert "read a key" not in host.log.read_text()
    host.stop()
    (host.state / "keys/tips.key").chmod(0o644)
    host.start()
    logs(host, "other users may be able to read a key")


def test_a_trouble_that_counts_seconds_is_logged_once(lab):
    network = lab.network(relays=12, authorities=1)
    relay = network.relays()[0]
    network.pause(*network.authorities())
    eventually(lambda: not relay.status()["healthy"], "its roster to be stale", seconds=90)
    logs(relay, "warning: the newest roster is")
    network.resume(*network.authorities())
    logs(relay, "no longer so: the newest roster is")


def test_a_bridge_reloads_its_bandwidth_and_shows_the_network(lab, network):
    config = lab.folder("etc") / "bridge.toml"
    config.write_text('colour = "amber"')
    flags = ["--network", network.file, "--config", config, f"--advertise=127.0.0.1:{lab.port()}"]
    bridge = lab.daemon("bridge", *flags)
    eventually(lambda: bridge.status().get("healthy"), "the bridge to be well")
    assert network_status(bridge)["relays"]
    config.write_text('colour = "amber"\nbandwidth = "1kB/s"')
    assert "at least 10kB/s" in run("reload", "--state", bridge.state, status=1).stderr
    config.write_text('colour = "amber"\nbandwidth = "1MB/s"')
    run("reload", "--state", bridge.state)
