"""Services mend themselves, and clients get past what they remember. See also test_hosting.py."""

import shutil
import time

import pytest
from harness import SocksError, eventually

PAGE = {"/": b"hello"}


def service(host):
    return host.status()["services"][0]


def error_of(client, address):
    with pytest.raises(SocksError) as failure:
        client.connect(address)
    return failure.value.code


def test_one_visit_gets_past_a_stale_cached_descriptor(lab, network):
    host = lab.host(network, {80: lab.site(PAGE)})
    client = lab.client(network)
    assert client.get(host.address) == b"hello"
    host.kill()
    host.start()
    address = host.address
    eventually(lambda: not any(client.status()[f"{kind}_sessions"] for kind in ("idle", "active")))
    assert client.get(address) == b"hello"


def test_frozen_introduction_points_are_replaced(lab):
    network = lab.network(relays=24)
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address
    lost = set(service(host)["introduction_points"])
    network.pause(*map(network.node, lost))

    def mended():
        now = service(host)
        return now["reachable"] and len(set(now["introduction_points"]) - lost) >= len(lost)

    eventually(mended)
    assert lab.client(network).get(address) == b"hello"


def test_a_host_keeps_trying_while_there_is_no_network(lab):
    network = lab.network()
    nodes = network.nodes()
    network.down()
    host = lab.host(network, {80: lab.site(PAGE)})
    eventually(lambda: "services" in host.status())
    time.sleep(10)
    status = host.status()
    assert not status["healthy"] and status["trouble"] and not service(host)["reachable"]
    assert host.lines() == []
    network.start(*nodes)
    assert lab.client(network).get(host.address) == b"hello"


def test_a_host_wakes_after_its_descriptors_have_expired(lab):
    network = lab.network("--period", "60s")
    host = lab.host(network, {80: lab.site(PAGE)})
    client = lab.client(network)
    address = host.address
    host.pause()
    eventually(lambda: client.ask("fetch", address).get("error") == "not_found", seconds=240)
    assert error_of(client, address) == 0x04
    host.resume()
    # Its very first answer must not be a claim left over from before the sleep.
    eventually(lambda: service(host)["reachable"])
    assert client.get(address) == b"hello"


def test_status_follows_an_outage_of_the_network(lab):
    network = lab.network()
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address
    relays = network.relays()
    network.pause(*relays)
    eventually(lambda: not service(host)["reachable"])
    assert not host.status()["healthy"]
    network.resume(*relays)
    eventually(lambda: all(relay.status()["healthy"] for relay in relays))
    eventually(lambda: service(host)["reachable"])
    assert lab.client(network).get(address) == b"hello"


def test_a_host_with_an_old_state_folder_outbids_its_later_self(lab, network, client, tmp_path):
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address
    host.kill()
    (host.state / "control.sock").unlink()
    shutil.copytree(host.state, tmp_path / "copy")
    host.start()
    assert host.address == address
    last = [host.ask("publish") for _ in range(5)][-1]
    host.kill()

    shutil.rmtree(host.state)
    shutil.copytree(tmp_path / "copy", host.state)
    host.start()
    assert host.address == address
    fetched = client.ask("fetch", address)
    assert (fetched["period"], fetched["revision"]) > (last["period"], last["revision"])
    assert client.get(address) == b"hello"


def test_a_full_directory_refuses_in_words_and_evicts_nothing(lab):
    network = lab.network(relays=12)
    relays = network.relays()
    network.stop(*relays)
    for relay in relays:
        place = ["--network", network.file, "--listen", relay.listen]
        folder = lab.folder("relay")
        shutil.move(relay.state, folder / "state")
        # Room for three. The tolls to fill a larger store take minutes on a slow machine.
        lab.daemon("relay", *place, "--storage", "3KiB", folder=folder)
    site = lab.site(PAGE)
    early = lab.host(network, {80: site})
    address = early.address
    eventually(lambda: "error" not in early.ask("publish"))
    early.kill()

    crowd = lab.host_many(network, {f"s{i}": {80: site} for i in range(40)})
    eventually(lambda: any("is full" in str(each) for each in crowd.status().get("services", [])))
    assert not crowd.status()["healthy"]
    assert "ask tolls of up to" in crowd.log.read_text()
    assert "revision" in lab.client(network).ask("fetch", address)
