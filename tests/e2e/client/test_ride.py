"""A first visit's hello, riding in its lookup to a seat that is also an introduction point."""

import itertools
import signal
import time

from harness import eventually, run
from harness.arcs import period_ending_in
from proxy.test_proxy import assert_fails
from replica.test_standby import answerer, host_with, saying, service

RIDE = "--separate-hello=false"
users = (f"user{number}" for number in itertools.count())


def counts(client):
    return client.ask("status")["since_start"]


def far_from_rollover(lab):
    """Near one, a host has points at the seats of two periods."""
    return lab.network("--period", f"{period_ending_in(10000)}s", relays=24)


def seats(host):
    return eventually(lambda: len(found := service(host)["seat_points"]) >= 2 and found)


def rides(client, address, word=b"1"):
    """Whether a first visit, which must succeed, needed no introduction but the one that rode."""
    before = counts(client)
    assert answerer(client, address, next(users)) == word
    after = counts(client)
    return after["rides"] > before["rides"] and after["attempts"] == before["attempts"]


def test_a_first_visit_is_introduced_by_one_of_its_seats(lab):
    network = far_from_rollover(lab)
    client, host = lab.client(network, RIDE), lab.host(network, {80: saying(lab, b"1")}, RIDE)
    address, points = host.address, seats(host)
    assert len(points) == 2 and set(points) <= set(client.ask("fetch", address)["directories"])

    def passed_on():
        return [network.node(seat).status()["seat_points"]["hellos_passed_on"] for seat in points]

    before = passed_on()
    eventually(lambda: rides(client, address) and all(map(int.__gt__, passed_on(), before)))
    assert_fails(client, address, 9, "refused")


def test_a_private_service_keeps_no_point_at_a_seat_and_its_clients_send_no_hello(lab, network):
    client = lab.client(network, RIDE)
    host = lab.host_many(network, {"default": {80: saying(lab, b"1")}}, RIDE)
    address = host.address
    eventually(lambda: rides(client, address))
    member = lab.client(network, RIDE)
    key = run("client", "key", "--state", member.state, address).stdout.strip()
    config = host.state.parent / "host.toml"
    config.write_text(config.read_text() + f'private = true\nclients = ["{key}"]\n')
    host.signal(signal.SIGHUP)
    eventually(lambda: not service(host)["seat_points"])
    eventually(lambda: answerer(member, address, next(users)) == b"1")
    assert counts(member)["rides"] == 0
    assert_fails(client, address, 80, "key_missing")


def test_visits_go_on_when_those_seats_fail_and_the_points_move_to_others(lab):
    network = far_from_rollover(lab)
    client, host = lab.client(network, RIDE), lab.host(network, {80: saying(lab, b"1")}, RIDE)
    address, (frozen, dead) = host.address, seats(host)
    network.pause(network.node(frozen))
    network.kill(network.node(dead))
    for _ in range(6):
        assert answerer(client, address, next(users)) == b"1"
    eventually(lambda: not {frozen, dead} & set(seats(host)), seconds=240)
    eventually(lambda: rides(client, address))


def test_no_hello_goes_to_a_host_that_has_been_replaced_nor_yet_to_the_next(lab, network):
    client, first = lab.client(network, RIDE), lab.host(network, {80: saying(lab, b"1")}, RIDE)
    address = first.address
    eventually(lambda: rides(client, address))
    # The seats still hold its registrations.
    first.pause()
    second = host_with(lab, network, first.state / "keys", b"2", "--take-over", RIDE)
    assert second.address == address
    assert not rides(client, address, b"2")
    first.resume()

    def visit_and_see_it_give_way():
        assert not rides(client, address, b"2")
        return service(first)["standing_by"] and not service(first)["introduction_points"]

    eventually(visit_and_see_it_give_way)
    for _ in range(20):
        assert not rides(client, address, b"2")
    # A seat could replay to it what the first has accepted, so it leaves them alone for a while.
    assert not service(second)["seat_points"]


def test_points_are_kept_at_each_periods_seats(lab):
    network = lab.network("--period", "30s")
    client, host = lab.client(network, RIDE), lab.host(network, {80: saying(lab, b"1")}, RIDE)
    address, first = host.address, service(host)["period"]
    eventually(lambda: service(host)["period"] > first, seconds=90)
    eventually(lambda: rides(client, address))
    eventually(lambda: len(service(host)["seat_points"]) == 2, "the old period's to close")


def test_no_seat_is_shown_a_hello_or_a_host_unless_both_ends_ask(lab, network):
    ports = {80: saying(lab, b"1")}
    riding, usual = lab.host(network, ports, RIDE), lab.host(network, ports)
    rider, client = lab.client(network, RIDE), lab.client(network)
    assert usual.address
    eventually(lambda: rides(rider, riding.address))
    assert not rides(rider, usual.address) and not service(usual)["seat_points"]
    assert not rides(client, riding.address) and counts(client)["rides"] == 0


def test_a_restarted_host_takes_no_hello_that_it_may_have_accepted_before(lab, network):
    client, host = lab.client(network, RIDE), lab.host(network, {80: saying(lab, b"1")}, RIDE)
    address = host.address
    eventually(lambda: rides(client, address))
    host.kill()
    host.start()
    eventually(lambda: service(host)["reachable"])
    for _ in range(20):
        assert not rides(client, address)
    assert not service(host)["seat_points"]


def test_a_host_leaves_a_barred_seat_at_once(lab):
    network = lab.network("--period", f"{period_ending_in(10000)}s", relays=24, authorities=1)
    host = lab.host(network, {80: saying(lab, b"1")}, RIDE)
    assert host.address
    barred = seats(host)[0]
    run("authority", "vote", "bar", barred, "--state", network.authorities()[0].state)
    relay = network.node(barred)
    eventually(lambda: barred not in service(host)["seat_points"], "it to leave")
    # The point lasts until its next review, and must not register again.
    for _ in range(30):
        time.sleep(0.1)
        assert barred not in service(host)["seat_points"]
    eventually(lambda: relay.status()["seat_points"]["registrations"] == 0)
