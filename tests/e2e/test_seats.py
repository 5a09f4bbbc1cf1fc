"""Outages that an arc must get over, with its service dead. The seats are called a to e."""

import os
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from subprocess import TimeoutExpired

import pytest
from harness import eventually, run

OWED_AFTER = 30


class Arc:
    def __init__(self, lab, *flags, **size):
        self.lab = lab
        self.network = lab.network(*flags, **size)
        self.host = lab.host(self.network, {80: lab.site({"/": b"hello"})})
        self.address = self.host.address
        self.client = lab.client(self.network)
        self.publish()
        self.seats = [self.network.node(seat) for seat in self.fetch()["directories"]]

    def publish(self):
        self.acknowledged = self.host.ask("publish")
        assert "error" not in self.acknowledged
        return self.acknowledged

    def end_service(self):
        """A host also publishes by itself, when it loses an introduction point."""
        self.publish()
        self.host.kill()

    def fetch(self):
        return self.client.ask("fetch", self.address)

    def is_acknowledged(self, fetched):
        """Whether it is the acknowledged descriptor or a later one. Less fails the test."""
        if "error" in fetched:
            assert fetched["error"] in ("no_quorum", "timeout"), fetched
            return False
        got, owed = ((each["period"], each["revision"]) for each in (fetched, self.acknowledged))
        assert got > owed or fetched["digest"] == self.acknowledged["digest"], (got, owed)
        return True

    def expect_descriptor(self):
        """A fetch that begins 30 s from now must get it."""
        owed = time.monotonic() + OWED_AFTER
        while True:
            began = time.monotonic()
            if self.is_acknowledged(fetched := self.fetch()):
                return
            assert began < owed, fetched

    def refuse_writes(self, *seats, refuse=True):
        """They stay up and sure, but can store nothing."""
        limit = 0 if refuse else resource.RLIM_INFINITY
        for seat in seats:
            pid = self.network.node(seat.name).pid
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))

    def copy_state(self, seat):
        """It must be paused."""
        folder = self.lab.folder("copy")
        shutil.copytree(seat.state, folder / "state", ignore=shutil.ignore_patterns("*.sock"))
        return folder


def period_with(elapsed=None, left=None):
    """A period's length, chosen so that about that many seconds of it have passed, or are left."""
    now = int(time.time())
    if left is None:
        return min(range(160, 240), key=lambda length: (now - elapsed) % length)
    return next(length for length in range(600, 86400) if left - 5 <= -now % length <= left)


def test_two_seats_that_were_down_get_the_descriptor_from_its_one_live_holder(lab):
    arc = Arc(lab)
    a, b, c, d, e = arc.seats
    arc.network.kill(d, e)
    arc.end_service()
    assert set(arc.acknowledged["acknowledged_by"]) == {a.id, b.id, c.id}
    arc.network.kill(a, b)
    arc.network.start(d, e)
    arc.expect_descriptor()


def test_two_seats_die_and_a_third_restarts(lab):
    arc = Arc(lab)
    arc.end_service()
    arc.network.kill(*arc.seats[2:])
    arc.network.start(arc.seats[2])
    arc.expect_descriptor()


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
    period = period_with(elapsed=0)
    arc = Arc(lab, "--period", f"{period}s")
    a, b, c, d, e = arc.seats
    arc.network.pause(a, b)
    backups = [arc.copy_state(seat) for seat in (a, b)]
    arc.network.resume(a, b)
    arc.network.kill(d, e)
    arc.end_service()
    arc.network.pause(c)
    arc.network.kill(a, b)
    for seat, backup in zip((a, b), backups):
        shutil.copytree(backup / "state", seat.state, dirs_exist_ok=True)
    arc.network.start(a, b, d, e)

    # Past the time after which a seat that is down may be replaced.
    until = time.monotonic() + period / 4 + 12
    while time.monotonic() < until:
        assert not arc.is_acknowledged(arc.fetch())
    arc.network.resume(c)
    if time.time() + 2 * OWED_AFTER > (arc.acknowledged["period"] + 1.25) * period:
        pytest.skip("the machine is so slow that the descriptor is about to expire")
    arc.expect_descriptor()


def test_a_revision_that_was_signed_twice_is_fetched_as_it_was_acknowledged(lab):
    arc = Arc(lab)
    a, b, c, d, e = arc.seats
    arc.refuse_writes(a, b, c)
    # A host that starts may take a few revisions to settle, so leave it room for those.
    for _ in range(4):
        with suppress(TimeoutExpired):
            run("publish", "--state", arc.host.state, timeout=1.5)
    twin = arc.acknowledged["revision"] + 4
    arc.host.kill()
    arc.refuse_writes(a, b, c, refuse=False)
    arc.network.pause(d, e)
    arc.host.start()
    assert arc.host.address == arc.address
    while arc.publish()["revision"] < twin:
        pass
    arc.host.kill()
    arc.network.pause(a, b)
    arc.network.resume(d, e)
    for _ in range(10):
        arc.expect_descriptor()
    arc.network.resume(a, b)


def test_a_new_client_fetches_the_new_period_just_after_a_rollover(lab):
    period = period_with(left=25)
    arc = Arc(lab, "--period", f"{period}s")
    coming = int(time.time()) // period + 1
    if coming * period - time.time() > 25:
        pytest.skip("the network took until after the rollover to start")
    # The newest entry, whose time a new client takes, is then from a few seconds before.
    time.sleep(max(0, coming * period - 6 - time.time()))
    bystander = next(relay for relay in arc.network.relays() if relay not in arc.seats)
    arc.network.kill(bystander)
    time.sleep(max(0, coming * period - 3 - time.time()))
    arc.network.kill(*arc.network.authorities()[:2])
    time.sleep(max(0, coming * period - time.time()))
    client = lab.client(arc.network)
    # Network time is up to a second behind.
    time.sleep(max(0, coming * period + 1.2 - time.time()))
    assert client.ask("fetch", arc.address)["period"] == coming


def test_a_paused_seat_whose_copy_helped_to_acknowledge_gives_no_old_revision(lab):
    arc = Arc(lab)
    a, b, c, d, e = arc.seats
    arc.network.pause(a)
    listen = f"127.0.0.1:{lab.port()}"
    copy = lab.daemon(
        "relay", "--network", arc.network.file, "--listen", listen, folder=arc.copy_state(a)
    )
    eventually(lambda: copy.status().get("healthy"), "the copy to catch up")
    arc.refuse_writes(d, e)
    eventually(lambda: set(arc.publish()["acknowledged_by"]) == {a.id, b.id, c.id})
    arc.host.kill()
    arc.network.pause(b, c)
    copy.kill()
    arc.network.resume(a)
    eventually(lambda: a.status()["listed"], "the roster to name the original again")
    arc.client = lab.client(arc.network)
    arc.is_acknowledged(arc.fetch())
    arc.network.resume(b, c)
    arc.expect_descriptor()


def test_a_seat_that_refuses_and_one_that_stalls_block_nothing(lab):
    arc = Arc(lab)
    a, b, c, d, e = arc.seats
    arc.refuse_writes(d)
    arc.network.pause(e)
    assert set(arc.publish()["acknowledged_by"]) == {a.id, b.id, c.id}
    arc.refuse_writes(d, refuse=False)
    arc.network.resume(e)
    eventually(lambda: len(arc.publish()["acknowledged_by"]) == 5, "both to rejoin")


def test_with_the_authorities_and_a_seat_down_a_host_still_starts_and_is_visited(lab):
    arc = Arc(lab)
    arc.host.kill()
    arc.network.kill(*arc.network.authorities(), arc.seats[0])
    arc.host.start()
    assert arc.client.get(arc.host.address) == b"hello"
    eventually(lambda: "marked it behind" in arc.host.status().get("trouble", ""))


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
