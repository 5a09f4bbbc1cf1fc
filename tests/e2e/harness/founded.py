"""A test network whose nodes are run by hand, so that each can have its own flags and machine."""

import json
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .daemons import Daemon
from .lab import Lab
from .program import eventually, run

_FOR_TESTS = {
    "private_addresses": "true",
    "shared_subnets": "true",
    "settling": '"2s"',
    "probation": '"2s"',
}


@dataclass
class Place:
    """Where a node runs: its flags, with --advertise among them, and the options of its Daemon."""

    flags: Sequence[object]
    options: Mapping[str, Any] = field(default_factory=dict)


class Founded:
    """One authority and some relays. It can stand for a Network in `Lab.host` and `Lab.client`."""

    def __init__(
        self, lab: Lab, authority: Place, relays: Sequence[Place], **settings: str
    ) -> None:
        """`settings` replace lines of the network file, such as settling="20s"."""
        self._lab = lab
        home = lab.folder("authority")
        card = run("authority", "init", "--state", home / "state", *authority.flags).stdout
        (home / "card").write_text(card)
        text = run("network", "create", home / "card", "--relays", len(relays)).stdout
        quoted = {name: f'"{value}"' for name, value in settings.items()}
        for name, value in (_FOR_TESTS | quoted).items():
            text = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", text)
        self.file = home / "network.toml"
        self.file.write_text(text)
        self.authority = lab.daemon(
            "authority", "--network", self.file, folder=home, **authority.options
        )
        self.relays = [self.start_relay(place) for place in relays]
        for node in (self.authority, *self.relays):
            eventually(lambda: node.status().get("healthy"), f"{node.log} to be well")
        eventually(lambda: self.status()["usable"], "the network to open")

    def start_relay(self, place: Place) -> Daemon:
        return self._lab.daemon("relay", "--network", self.file, *place.flags, **place.options)

    def status(self) -> Any:
        return json.loads(
            run("network", "status", "--json", "--state", self.authority.state).stdout
        )

    def listing(self, relay: Daemon) -> Any:
        """Its line in the roster, or None."""
        identity = relay.status().get("id")
        return next((line for line in self.status()["relays"] if line["id"] == identity), None)
