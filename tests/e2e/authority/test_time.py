"""Rollovers and wrong wall clocks."""

import os
import time

import pytest
from harness import eventually, known_issue, promised, run, wrong_by
from harness.clocks import jumping
from harness.replicas import Replicas, service_of, visit

PAGE = {"/": b"hello"}
PERIOD = 60
DAY = 86400


def visit_until(end, clients, addresses):
    """Every visit must succeed, and each looks the descriptor up anew."""
    while time.time() < end:
        for client in clients:
            for address in addresses:
                assert client.get(address, "/", "--proxy-user", f"{time.time()}:x") == b"hello"
        time.sleep(0.5)


def rollover(count):
    return (time.time() // PERIOD + count) * PERIOD


def test_clocks_wrong_by_half_an_hour_cost_nothing_across_a_rollover(lab):
    network = lab.network("--period", f"{PERIOD}s")
    site = lab.site(PAGE)
    hosts = [lab.host(network, {80: site}, env=wrong_by(error)) for error in (1800, -1800)]
    clients = [lab.client(network, env=wrong_by(error)) for error in (1800, -1800)]
    addresses = [host.address for host in hosts]
    visit_until(rollover(1) + PERIOD / 4 + 5, clients, addresses)
    for client in clients:
        before = time.time()
        period = client.ask("fetch", addresses[0])["period"]
        assert (before - 10) // PERIOD <= period <= time.time() // PERIOD


def test_the_last_periods_quorum_does_not_vouch_for_a_remembered_revision(lab):
    network = lab.network("--period", f"{PERIOD}s", relays=24)
    host = lab.host(network, {80: lab.site(PAGE)})
    client, address = lab.client(network), host.address

    def fetch_from(period):
        found = client.ask("fetch", address)
        return found.get("period", 0) >= period and found

    earlier = eventually(lambda: fetch_from(1))
    seen = eventually(lambda: fetch_from(earlier["period"] + 1))
    newest = eventually(
        lambda: (now := host.ask("publish")).get("period", 0) >= seen["period"] and now
    )
    host.kill()
    seats = sorted(seen["directories"], key=earlier["directories"].count)
    network.kill(*map(network.node, seats[:3]))
    fetched = client.ask("fetch", address)
    # Revisions of different periods do not compare.
    if fetched.get("period", seen["period"]) < seen["period"]:
        assert fetched["later_unknown"]
    elif "error" not in fetched:
        got, owed = ((each["period"], each["revision"]) for each in (fetched, newest))
        assert got >= owed or (got[0] < owed[0] and fetched["later_unknown"])


@pytest.mark.parametrize("error", [3 * DAY, -3 * DAY, 400 * DAY, -400 * DAY])
def test_a_clock_wrong_by_days_works_and_status_names_it(lab, network, error):
    host = lab.host(network, {80: lab.site(PAGE)}, env=wrong_by(error))
    client = lab.client(network, env=wrong_by(error))
    assert client.get(host.address) == b"hello"
    for daemon in (host, client):
        assert "clock" in str(daemon.status())
        daemon.stop()
        daemon.start()
    client.wait_until_ready()
    assert client.get(host.address) == b"hello"


def test_visits_go_on_across_rollovers_with_every_authority_dead(lab):
    network = lab.network("--period", f"{PERIOD}s")
    site = lab.site(PAGE)
    hosts = [lab.host(network, {80: site}, env=wrong_by(error)) for error in (0, -1800)]
    clients = [lab.client(network, env=wrong_by(error)) for error in (0, 1800, -1800)]
    addresses = [host.address for host in hosts]
    authorities = network.authorities()
    network.kill(*authorities)
    # The first rollover's ring may have been announced already. The second's cannot have been.
    visit_until(rollover(2) + PERIOD / 4 + 5, clients, addresses)
    assert clients[0].ask("fetch", addresses[0])["error"] == "no_quorum"

    network.start(*authorities)
    visit_until(time.time() + 10, clients, addresses)
    eventually(lambda: "revision" in clients[0].ask("fetch", addresses[0]))


def test_a_private_service_outlasts_its_standby_with_every_authority_dead(lab):
    network = lab.network("--period", f"{PERIOD}s")
    site, client = Replicas(lab, network), lab.client(network)
    first = site.start("a", "--private")
    key = run("client", "key", first.address, "--state", client.state).stdout.strip()
    run("service", "allow", "default", "alice", key, "--state", first.state)
    standby = site.start("b", "--private", "--standby")
    eventually(lambda: len(service_of(first)["instances"]) == 2)
    network.kill(*network.authorities())
    time.sleep(rollover(2) + 5 - time.time())
    standby.kill()
    # Until the standby's last answer is older than a lease.
    time.sleep(7)
    eventually(lambda: visit(client, site.address).by == "a")


def test_two_authorities_with_clocks_two_years_ahead_only_stall_the_roster(lab):
    network = lab.network(relays=12)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    before = eventually(lambda: client.ask("fetch", host.address).get("period"))
    *wrong, right, paused = network.authorities()
    network.stop(*wrong)
    # Their two reports are then most of every quorum.
    network.pause(paused)
    names = [each.name for each in wrong]
    run("testnet", "start", network.folder, *names, env=os.environ | wrong_by(730 * DAY))
    eventually(lambda: right.status()["clock"] or "its clock" in str(right.status()["trouble"]))
    assert not right.status()["clock"], "network time has left the right clock behind"
    assert client.get(host.address) == b"hello"

    network.resume(paused)
    network.stop(*wrong)
    height = right.status()["height"]
    network.start(*wrong)
    eventually(lambda: right.status()["height"] > height, "the roster to go on")
    assert not right.status()["clock"]
    assert eventually(lambda: client.ask("fetch", host.address).get("period")) <= before + 1


def test_nodes_whose_boot_clock_jumped_a_day_work_after_a_reboot(lab):
    network = lab.network(relays=12)
    offset = lab.folder("clock") / "offset"
    clocks = jumping(offset)
    host = lab.host(network, {80: lab.site(PAGE)}, env=clocks)
    client = lab.client(network, env=clocks)
    address = host.address
    relay = network.relays()[0]
    network.stop(relay)
    run("testnet", "start", network.folder, relay.name, env=os.environ | clocks)
    offset.write_text(f"+{DAY}")
    nodes = (host, client, relay)
    eventually(lambda: all("in doubt" in str(node.status()) for node in nodes), "the doubt", 60)
    assert not host.status()["healthy"]

    # With the authorities paused, each starts from the time that it stored, a day ahead.
    network.pause(*network.authorities())
    host.kill()
    client.kill()
    network.kill(relay)
    offset.write_text("+0")
    network.start(relay)
    incarnation = relay.status()["incarnation"]
    host.start()
    client.start()
    network.resume(*network.authorities())
    client.wait_until_ready()
    assert host.address == address
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")
    eventually(lambda: all(node.status()["healthy"] for node in nodes), "all to be well")
    # Only signed time erases descriptors, so it has nothing to catch up with.
    assert relay.status()["incarnation"] == incarnation


def outage_of_several_periods(lab, away):
    """The authorities die, and what `away` gives is switched off until its period has expired."""
    network = lab.network("--period", "12s", relays=12, authorities=1)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    assert client.get(address) == b"hello"
    node = away(host, client)
    node.stop()
    words = ["--network", network.file, "--state", node.state]
    network.file.write_text(run("network", "fallbacks", *words).stdout)
    network.kill(*network.authorities())
    time.sleep(30)
    node.env |= wrong_by(-DAY)
    node.start()
    return network, host, client, address


def test_clients_with_clocks_set_back_find_a_service_while_the_authorities_are_down(lab):
    network, _, restarted, address = outage_of_several_periods(lab, lambda host, client: client)
    restarted.wait_until_ready()
    for client in (restarted, lab.client(network, env=wrong_by(-DAY))):
        assert client.get(address) == b"hello"


def test_a_host_that_restarts_at_once_with_its_clock_set_back_goes_by_its_stored_time(lab):
    network = lab.network(relays=12, authorities=1)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address = host.address
    network.kill(*network.authorities())
    host.stop()
    host.env |= wrong_by(-DAY)
    host.start()
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")


@known_issue
def test_a_host_whose_clock_was_set_back_is_found_while_the_authorities_are_down(lab):
    _, host, client, address = outage_of_several_periods(lab, lambda host, client: host)

    def has_points():
        return any(each["introduction_points"] for each in host.status().get("services", []))

    eventually(has_points, "the host to be back")
    with promised():
        eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit", 10)


def test_a_fetch_gives_nothing_expired_after_a_blackout(lab):
    network = lab.network("--period", "12s", relays=12, authorities=1)
    host, client = lab.host(network, {80: lab.site(PAGE)}), lab.client(network)
    address, relays = host.address, network.relays()
    assert client.get(address) == b"hello"
    host.kill()
    client.stop()
    network.kill(*network.authorities(), *relays)
    time.sleep(30)
    network.start(*relays)
    client.start()

    def seats():
        return [seat for relay in relays for seat in relay.status()["directory"]["seats"]]

    # By their own time, which lags, the descriptor is still owed for a few seconds.
    eventually(lambda: seats() and all(seat["sure"] for seat in seats()), "the seats to catch up")
    assert client.ask("fetch", address).get("error") == "no_quorum"
