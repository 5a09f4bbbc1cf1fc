"""A host at home: its line to a test network can be cut or made thin, as at a modem."""

from contextlib import ExitStack

import pytest

from rig.fabric import Fabric
from rig.scenario import Fault, Group, Scenario

from .lab import Lab

HOME = [1]


class HomeLine:
    """Moves the test to a machine of its own, where it makes its network and clients as usual.

    A host that is given `prefix` runs behind the line, and needs backends on Unix sockets.
    """

    def __init__(self, lab: Lab) -> None:
        machines = [Group("here"), Group("home", queue_ms=200)]
        try:
            self._fabric = lab.enter_context(Fabric(Scenario(0, machines, round_trip_ms=0)))
        except PermissionError:
            pytest.skip("making network namespaces needs root")
        self._lab = lab
        self._cut = lab.enter_context(ExitStack())
        here, home = self._fabric.networks
        self.prefix = home.prefix
        # A test network listens on 127.0.0.1, which to the switch is the first machine's address.
        for machine in (here, home):
            machine.shell("echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
        home.shell("ip -4 address flush dev lo", "ip route add 127.0.0.1 dev port1 congctl cubic")
        lab.enter_context(here.entered())

    def cut(self) -> None:
        """Packets vanish both ways, and neither end is told."""
        self._cut.enter_context(self._fabric.cut(HOME))

    def mend(self) -> None:
        self._cut.close()

    def limit(self, kbit_s: int) -> None:
        thin = Fault("line", up_mbit=kbit_s / 1000, down_mbit=kbit_s / 1000)
        self._lab.enter_context(self._fabric.changed(HOME, thin))
