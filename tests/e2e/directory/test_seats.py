"""Outages that an arc must get over, with its service dead. The seats are called a to g."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from subprocess import TimeoutExpired

import pytest
from harness import Client, eventually, known_issue, promised, run, wrong_by
from harness.arcs import (
    REMOVAL_DELAY,
    REVISIONS_IN_COUNT,
    Arc,
    SteppedClocks,
    period_ending_in,
    relays_up,
    wait_until_down,
)
from harness.clocks import jumping
from harness.rogues import Rogues


@pytest.mark.parametrize("holders_lose_power", [False, True])
def test_two_seats_that_were_down_get_the_descriptor_from_the_holders_left(lab, holders_lose_power):
    arc = Arc(lab)
    *holders, f, g = arc.seats
    arc.network.kill(f, g)
    arc.end_service()
    assert set(arc.acknowledged["acknowledged_by"]) == {seat.id for seat in holders}
    restarted = holders[2:] if holders_lose_power else []
    arc.network.kill(*holders[:2], *restarted)
    arc.network.start(*restarted, f, g)
    arc.expect_descriptor()


@pytest.mark.parametrize("authorities", ["up", "down"])
def test_two_seats_die_and_a_third_loses_power(lab, authorities):
    arc = Arc(lab)
    arc.end_service()
    arc.network.kill(*arc.seats[4:], *arc.network.authorities() * (authorities == "down"))
    arc.network.start(arc.seats[4])
    arc.expect_descriptor()


def test_a_lying_seat_makes_no_fetch_old(lab):
    rogues = Rogues(lab, relays=16)
    arc = Arc(lab, network=rogues.network)
    liar, b, c, d, e, f, g = arc.seats
    rogues.order("stale", liar.pid)
    eventually(lambda: arc.fetch() and any("stale" in event for event in rogues.events()))
    arc.refuse_writes(f, g)
    arc.end_service()
    arc.client = lab.client(arc.network)
    arc.network.pause(b, c)
    for _ in range(5):
        arc.expect_descriptor()
    assert any(event.get("stale") for event in rogues.events())
    arc.network.resume(b, c)


@pytest.mark.parametrize("dead", [1, 2])
def test_everything_restarts_but_some_seats(lab, dead):
    arc = Arc(lab)
    arc.end_service()
    nodes = arc.network.nodes()
    arc.network.kill(*nodes)
    gone = {seat.name for seat in arc.seats[:dead]}
    arc.network.start(*(node for node in nodes if node.name not in gone))
    arc.expect_descriptor()


def test_old_disks_wait_for_the_frozen_seat_that_has_the_revision(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s", relays=24)
    a, b, c, d, e, f, g = arc.seats
    arc.network.pause(a, b)
    backups = [arc.copy_state(seat) for seat in (a, b)]
    arc.network.resume(a, b)
    arc.network.kill(f, g)
    arc.end_service()
    arc.network.pause(c)
    arc.network.kill(d, e)
    arc.network.kill(a, b)
    for seat, backup in zip((a, b), backups):
        shutil.copytree(backup / "state", seat.state, dirs_exist_ok=True)
    arc.network.start(a, b, f, g)

    # Past the time after which a seat that is down may be replaced.
    wait_until_down(arc.network, c)
    clocks.step(REMOVAL_DELAY + 12, arc.network, but=c)
    authority = arc.network.authorities()[0]
    last = authority.status()["height"] + 2
    while authority.status()["height"] <= last:
        assert not arc.is_acknowledged(arc.fetch())
    arc.network.resume(c)
    arc.expect_descriptor()


def test_a_twin_that_was_never_acknowledged_makes_no_fetch_old(lab):
    arc = Arc(lab)
    a, b, c, d, e, f, g = arc.seats
    arc.refuse_writes(a, b, c, d, e)
    # A host that starts may take a few revisions to settle, so leave it room for those.
    for _ in range(4):
        with suppress(TimeoutExpired):
            run("publish", "--state", arc.host.state, timeout=1.5)
    twin = arc.acknowledged["revision"] // REVISIONS_IN_COUNT + 4
    arc.host.kill()
    arc.refuse_writes(a, b, c, d, e, refuse=False)
    arc.network.pause(f, g)
    arc.host.start()
    assert arc.host.address == arc.address
    while arc.publish()["revision"] // REVISIONS_IN_COUNT < twin:
        pass
    arc.host.kill()
    arc.network.pause(a, b)
    arc.network.resume(f, g)
    for _ in range(10):
        arc.expect_descriptor()
    arc.network.resume(a, b)


def test_a_new_client_fetches_the_new_period_just_after_a_rollover(lab):
    clocks = SteppedClocks(lab)
    period = period_ending_in(900)
    coming = int(time.time()) // period + 1
    arc = Arc(lab, "--period", f"{period}s")
    eventually(lambda: len(arc.host.status()["services"][0]["acknowledgements"]) == 2)
    clocks.step(coming * period - 20 - clocks.now(), arc.network)
    # The newest entry, whose time a new client takes, is then from a few seconds before.
    time.sleep(max(0, coming * period - 6 - clocks.now()))
    bystander = next(relay for relay in arc.network.relays() if relay not in arc.seats)
    arc.network.kill(bystander)
    time.sleep(max(0, coming * period - 3 - clocks.now()))
    arc.network.kill(*arc.network.authorities()[:2])
    time.sleep(max(0, coming * period - clocks.now()))
    client = lab.client(arc.network)
    # Network time is up to a second behind.
    time.sleep(max(0, coming * period + 1.2 - clocks.now()))
    assert client.ask("fetch", arc.address)["period"] == coming


def test_a_paused_seat_whose_copy_helped_to_acknowledge_gives_no_old_revision(lab):
    arc = Arc(lab)
    a, b, c, d, e, f, g = arc.seats
    arc.network.pause(a)
    listen = f"127.0.0.1:{lab.port()}"
    copy = lab.daemon(
        "relay", "--network", arc.network.file, "--listen", listen, folder=arc.copy_state(a)
    )
    eventually(lambda: copy.status().get("healthy"), "the copy to catch up")
    arc.refuse_writes(f, g)
    assert a.id in arc.publish()["acknowledged_by"]
    arc.host.kill()
    arc.network.pause(b, c)
    copy.kill()
    arc.network.resume(a)
    eventually(lambda: a.status()["listed"], "the roster to list the original again")
    arc.client = lab.client(arc.network)
    arc.expect_descriptor()
    arc.network.resume(b, c)


def test_a_seat_that_refuses_and_one_that_stalls_block_nothing(lab):
    arc = Arc(lab)
    *others, f, g = arc.seats
    arc.refuse_writes(f)
    arc.network.pause(g)
    assert set(arc.publish()["acknowledged_by"]) == {seat.id for seat in others}
    arc.refuse_writes(f, refuse=False)
    arc.network.resume(g)
    eventually(lambda: len(arc.host.status()["services"][0]["acknowledged_by"]) == 7, "both")


def test_with_the_authorities_and_a_seat_down_a_host_is_visited_and_acknowledged(lab):
    arc = Arc(lab)
    arc.host.kill()
    arc.network.kill(*arc.network.authorities(), arc.seats[0])
    arc.host.start()
    assert arc.client.get(arc.host.address) == b"hello"
    arc.end_service()
    arc.expect_descriptor()


def test_a_rolling_restart_of_every_relay_fails_no_fetch(lab):
    arc = Arc(lab, relays=int(os.environ.get("LH_ROLLING_RELAYS", 16)))
    arc.end_service()
    relays = sorted(arc.network.relays(), key=lambda relay: relay not in arc.seats)

    def restart_all():
        for pair in zip(relays[::2], relays[1::2]):
            arc.network.stop(*pair)
            arc.network.start(*pair)
            eventually(lambda: all(relay.status().get("healthy") for relay in pair))

    fetches = 0
    with ThreadPoolExecutor(1) as pool:
        restarting = pool.submit(restart_all)
        while not restarting.done():
            assert arc.is_acknowledged(arc.fetch())
            fetches += 1
            time.sleep(0.1)
        restarting.result()
    assert fetches >= len(relays) // 2


def test_seats_whose_clocks_jumped_past_the_expiry_keep_the_descriptor(lab):
    arc = Arc(lab)
    arc.end_service()
    jumpers = arc.seats[:5]
    arc.network.stop(*jumpers)
    offset = lab.folder("clock") / "offset"
    names = [seat.name for seat in jumpers]
    run("testnet", "start", arc.network.folder, *names, env=os.environ | jumping(offset))
    eventually(lambda: all(seat.status()["healthy"] for seat in jumpers))
    offset.write_text("+86400")
    eventually(lambda: all(seat.status()["directory"]["arcs"] == 0 for seat in jumpers))
    arc.network.kill(*arc.seats[5:])
    arc.network.stop(*jumpers)
    arc.network.start(*jumpers)
    arc.client = lab.client(arc.network)
    arc.expect_descriptor()


def publish_until_fetched(arc, counts):
    wanted = arc.acknowledged["revision"] + counts * REVISIONS_IN_COUNT
    while (revision := arc.fetch().get("revision", 0)) < wanted:
        with arc.host.control() as control:
            control.sendall(b'{"command": "publish"}\n')
            time.sleep(0.05)
    return revision


def test_a_visitor_gets_past_a_revision_that_was_never_acknowledged(lab):
    arc = Arc(lab)
    a, *others = arc.seats
    arc.refuse_writes(*others)
    publish_until_fetched(arc, 20)
    arc.host.kill()
    # A visit to the dead host looks until it has the highest revision.
    assert arc.client.curl(f"http://{arc.address}/").returncode != 0
    arc.network.kill(a)
    arc.refuse_writes(*others, refuse=False)
    arc.host.start()
    assert arc.host.address == arc.address
    eventually(lambda: "error" not in arc.host.ask("publish"), "an acknowledgement")
    assert arc.client.get(arc.address) == b"hello"


def test_a_host_passes_a_revision_that_was_fetched_but_never_acknowledged(lab):
    arc = Arc(lab)
    a, *others = arc.seats
    arc.refuse_writes(*others)
    lost = publish_until_fetched(arc, 20)
    arc.host.kill()
    arc.network.kill(a)
    arc.refuse_writes(*others, refuse=False)
    arc.host.start()
    assert arc.host.address == arc.address
    revision = eventually(lambda: arc.host.ask("publish").get("revision"), "an acknowledgement")
    assert revision > lost


def test_seats_that_were_replaced_during_a_reboot_succeed_others(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    arc.end_service()
    # Eight directories can spare only one.
    for seat in arc.seats[:2]:
        arc.network.kill(seat)
        wait_until_down(arc.network, seat)
        clocks.step(REMOVAL_DELAY, arc.network)
        eventually(lambda: seat.id not in arc.fetch().get("directories", [seat.id]), "a successor")
        arc.network.start(seat)
        arc.wait_until_sure()
    assert arc.seats[0].id in arc.fetch()["directories"]
    arc.expect_descriptor()


def test_a_seat_that_cannot_write_is_replaced_before_two_more_fail(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    first = arc.seats[0]
    arc.refuse_writes(first)
    arc.publish()
    eventually(lambda: "cannot write" in str(first.status()))
    clocks.step(REMOVAL_DELAY, arc.network)
    eventually(lambda: first.id not in arc.fetch().get("directories", [first.id]), "a successor")
    arc.wait_until_sure()
    arc.refuse_writes(*arc.seats[1:3])
    eventually(lambda: "error" not in arc.host.ask("publish"), "an acknowledgement")
    arc.refuse_writes(*arc.seats[:3], refuse=False)


def test_an_arc_with_three_seats_that_cannot_write_gets_another(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    arc.refuse_writes(*arc.seats[:3])
    with suppress(TimeoutExpired):
        run("publish", "--state", arc.host.state, timeout=3)
    eventually(lambda: all("cannot write" in str(seat.status()) for seat in arc.seats[:3]))
    clocks.step(REMOVAL_DELAY, arc.network)
    founders = {seat.id for seat in arc.seats}
    eventually(lambda: set(arc.fetch().get("directories", [])) - founders, "a successor")
    eventually(lambda: "error" not in arc.host.ask("publish"), "an acknowledgement")
    arc.refuse_writes(*arc.seats[:3], refuse=False)


@pytest.mark.parametrize("marked_down", [None, "spare", "seat"])
def test_full_seats_are_not_swapped_for_a_full_spare(lab, marked_down):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    founders = {seat.id for seat in arc.seats}
    others = (relay for relay in arc.network.relays() if relay.id not in founders)
    (spare,) = (relay for relay in others if relay.status()["directory"]["seats"])
    full = [*arc.seats[:3], spare]
    arc.refuse_writes(*full)
    # The spare is sent nothing, and must find out by itself.
    with suppress(TimeoutExpired):
        run("publish", "--state", arc.host.state, timeout=3)
    arc.host.kill()
    clocks.step(REMOVAL_DELAY * 2 / 3, arc.network)
    eventually(lambda: all("cannot write" in str(relay.status()) for relay in full))
    for _ in range(3):
        clocks.step(REMOVAL_DELAY, arc.network)
        # Beats, and time to act on them.
        time.sleep(3)
    if marked_down:
        # A full seat of this arc is the spare of others.
        absent = spare if marked_down == "spare" else arc.seats[0]
        arc.network.pause(absent)
        wait_until_down(arc.network, absent)
        arc.network.resume(absent)
        eventually(lambda: absent.id in relays_up(arc.network), "the roster to have it up")
    assert set(arc.fetch()["directories"]) == founders
    arc.wait_until_sure()
    arc.network.kill(*arc.seats[5:])
    arc.expect_descriptor()
    arc.refuse_writes(*full, refuse=False)


def test_seats_that_crash_just_after_a_replacement_need_no_authority(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    arc.end_service()
    dead = arc.seats[0]
    arc.network.kill(dead)
    wait_until_down(arc.network, dead)
    clocks.step(REMOVAL_DELAY, arc.network)
    founders = {seat.id for seat in arc.seats}
    (heir,) = eventually(lambda: set(arc.fetch().get("directories", [])) - founders, "an heir")
    eventually(lambda: (arc.seat_of(arc.network.node(heir)) or {}).get("sure"), "it to catch up")
    living = [relay for relay in arc.network.relays() if relay.name != dead.name]
    arc.network.kill(*arc.network.authorities())
    arc.expect_descriptor()
    arc.network.kill(*living)
    arc.network.start(*living)
    arc.expect_descriptor()


def publish_without_quorum(arc):
    def try_once():
        answer = arc.host.ask("publish")
        # It asks no seat while it mends its points, or looks for a rival after a clock's step.
        return answer.get("error") != "failed" and answer

    error = eventually(try_once, "the host to ask the seats").get("error")
    assert error in (None, "no_quorum")
    with promised():
        assert error is None


def test_a_replaced_seat_that_returns_stands_in_for_one_that_lets_nobody_copy_it(lab):
    clocks = SteppedClocks(lab)
    rogues = Rogues(lab, "--period", f"{period_ending_in(10000)}s", relays=16)
    arc = Arc(lab, network=rogues.network)
    arc.end_service()
    a, b, liar, *_ = arc.seats
    rogues.order("withhold", liar.pid)
    arc.network.kill(a, b)
    wait_until_down(arc.network, a, b)
    clocks.step(REMOVAL_DELAY, arc.network)
    founders = {seat.id for seat in arc.seats}
    # Eight directories can spare only one.
    (newcomer,) = eventually(lambda: set(arc.fetch().get("directories", [])) - founders, "an heir")
    seat = eventually(lambda: arc.seat_of(arc.network.node(newcomer)), "it to hear of its seat")
    assert not seat["sure"]
    arc.network.kill(liar)
    arc.network.start(a if seat["succeeds"] == a.id else b)
    arc.expect_descriptor()


@known_issue
def test_an_arc_that_loses_three_seats_at_once_gets_others(lab):
    clocks = SteppedClocks(lab)
    arc = Arc(lab, "--period", f"{period_ending_in(10000)}s")
    arc.network.kill(*arc.seats[:3])
    wait_until_down(arc.network, *arc.seats[:3])
    clocks.step(REMOVAL_DELAY, arc.network)
    assert arc.client.get(arc.address) == b"hello"
    publish_without_quorum(arc)


def test_a_visitor_whose_clock_was_in_the_next_period_follows_a_restart(lab):
    network = lab.network("--period", f"{period_ending_in(900)}s")
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    address = host.address
    eventually(lambda: len(host.status()["services"][0]["acknowledgements"]) == 2)
    present = host.ask("publish")["period"]
    client = lab.client(network)
    client.stop()
    # With no new entry, it must go by its wall clock too.
    network.pause(*network.authorities())
    command = ["client", "--network", network.file]
    port = lab.port(2)
    client = lab.own(Client(client.state.parent, command, port, env=wrong_by(1800)))
    client.wait_until_ready()
    host.kill()
    assert client.curl(f"http://{address}/").returncode != 0
    network.resume(*network.authorities())
    eventually(lambda: client.ask("fetch", address).get("period") == present, "the right time")
    host.start()
    assert host.address == address
    assert client.get(address) == b"hello"


@known_issue
def test_seats_that_all_come_back_from_old_copies_give_no_old_revision(lab):
    arc = Arc(lab)
    arc.network.pause(*arc.seats)
    backups = [arc.copy_state(seat) for seat in arc.seats]
    arc.network.resume(*arc.seats)
    arc.end_service()
    arc.network.kill(*arc.seats)
    for seat, backup in zip(arc.seats, backups):
        shutil.copytree(backup / "state", seat.state, dirs_exist_ok=True)
    arc.network.start(*arc.seats)
    fetched = eventually(lambda: arc.fetch().get("revision"), "a quorum")
    with promised():
        assert fetched >= arc.acknowledged["revision"]


def test_an_arc_whose_seats_crash_and_move_to_new_ports_goes_on_acknowledging(lab):
    arc = Arc(lab)
    arc.network.kill(*arc.seats[:3])
    moved = []
    for seat in arc.seats[:3]:
        flags = ["--network", arc.network.file, "--listen", f"127.0.0.1:{lab.port()}"]
        moved.append(lab.daemon("relay", *flags, folder=arc.copy_state(seat)))
    eventually(lambda: all((arc.seat_of(each) or {}).get("sure") for each in moved), "the moves")
    arc.publish()
