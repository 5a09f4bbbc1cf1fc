"""One service and the seats of its arc, and clocks that skip a directory's long waits."""

import itertools
import json
import os
import resource
import shutil
import time
from pathlib import Path
from typing import Any
from unittest import mock

from .clocks import jumping
from .daemons import Daemon
from .lab import Lab
from .program import eventually, run
from .testnet import Network, Node

OWED_AFTER = 30
REMOVAL_DELAY = 60
REVISIONS_IN_COUNT = 10**9


def period_ending_in(seconds: int) -> int:
    """A period's length, of about four hours, with that many seconds of the present one left."""
    now = int(time.time())
    return next(length for length in itertools.count(14000) if abs(-now % length - seconds) < 30)


def relays_up(network: Network) -> set[str]:
    state = network.authorities()[0].state
    listed = json.loads(run("network", "status", "--json", "--state", state).stdout)
    return {relay["id"] for relay in listed["relays"] if relay["up"]}


def wait_until_down(network: Network, *relays: Node) -> None:
    ids = {relay.id for relay in relays}
    eventually(lambda: not ids & relays_up(network), "the roster to have them down")


class SteppedClocks:
    """Those of every process that the test starts from now on."""

    def __init__(self, lab: Lab) -> None:
        self._file = lab.folder("clocks") / "offset"
        self._ahead = 0
        lab.enter_context(mock.patch.dict(os.environ, jumping(self._file)))

    def now(self) -> float:
        return time.time() + self._ahead

    def step(self, seconds: float, network: Network, but: Node | None = None) -> None:
        """Returns once the roster has the new time. `but` is a node that is paused."""
        self._ahead += int(seconds)
        draft = self._file.with_suffix(".new")
        draft.write_text(f"+{self._ahead}")
        draft.rename(self._file)
        # A process reads the file once a second, and its timers follow only when it next wakes.
        time.sleep(1.1)
        authority = network.authorities()[0]
        height = authority.status()["height"]
        for node in network.nodes():
            if node.up and (but is None or node.name != but.name):
                node.status()
        eventually(lambda: authority.status()["height"] > height, "an entry")


class Arc:
    def __init__(
        self, lab: Lab, *flags: object, network: Network | None = None, **size: Any
    ) -> None:
        self.lab = lab
        self.network = network or lab.network(*flags, **size)
        self.host = lab.host(self.network, {80: lab.site({"/": b"hello"})})
        self.address = self.host.address
        self.client = lab.client(self.network)
        self.publish()
        self.seats = [self.network.node(seat) for seat in self.fetch()["directories"]]

    def publish(self) -> Any:
        self.acknowledged = self.host.ask("publish")
        assert "error" not in self.acknowledged
        return self.acknowledged

    def end_service(self) -> None:
        """A host also publishes by itself, when it loses an introduction point."""
        self.publish()
        self.host.kill()

    def fetch(self) -> Any:
        return self.client.ask("fetch", self.address)

    def is_acknowledged(self, fetched: Any) -> bool:
        """Whether it is the acknowledged descriptor or a later one. Less fails the test."""
        if "error" in fetched:
            assert fetched["error"] in ("no_quorum", "timeout"), fetched
            return False
        got, owed = ((each["period"], each["revision"]) for each in (fetched, self.acknowledged))
        assert got > owed or fetched["digest"] == self.acknowledged["digest"], (got, owed)
        return True

    def expect_descriptor(self) -> None:
        """A fetch that begins 30 s from now must get it."""
        owed = time.monotonic() + OWED_AFTER
        while True:
            began = time.monotonic()
            if self.is_acknowledged(fetched := self.fetch()):
                return
            assert began < owed, fetched

    def seat_of(self, relay: Node | Daemon) -> Any:
        """What the relay says of its seat on this arc, if it has one."""
        seats = relay.status().get("directory", {}).get("seats", [])
        ours = (self.acknowledged["period"], self.acknowledged["arc"])
        return next((seat for seat in seats if (seat["period"], seat["arc"]) == ours), None)

    def wait_until_sure(self) -> None:
        """Every seat of every arc."""

        def unsure() -> list[Any]:
            statuses = {relay.name: relay.status() for relay in self.network.relays()}
            return [
                seat | {"relay": name, "can_write": "cannot write" not in str(status)}
                for name, status in statuses.items()
                for seat in status["directory"]["seats"]
                if not seat["sure"]
            ]

        try:
            eventually(lambda: not unsure(), "the new seats to catch up")
        except AssertionError as error:
            raise AssertionError(f"these seats are unsure: {unsure()}") from error

    def refuse_writes(self, *seats: Node, refuse: bool = True) -> None:
        """They stay up and sure, but can store nothing."""
        limit = 0 if refuse else resource.RLIM_INFINITY
        for seat in seats:
            pid = self.network.node(seat.name).pid
            assert pid
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))

    def copy_state(self, seat: Node) -> Path:
        """It must be paused."""
        folder = self.lab.folder("copy")
        shutil.copytree(seat.state, folder / "state", ignore=shutil.ignore_patterns("*.sock"))
        return folder
