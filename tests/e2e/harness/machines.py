"""Machines of a test's own: network namespaces, joined by a router that leads nowhere else."""

import itertools

import pytest

from rig.namespaces import Namespace

from .lab import Lab


class Machine(Namespace):
    """It has only loopback. Give `prefix` to whatever should run there."""

    def __init__(self, lab: Lab) -> None:
        try:
            super().__init__()
        except PermissionError:
            pytest.skip("making network namespaces needs root")
        lab.callback(self.close)


class Internet:
    """Each machine has a /16 and a /32 of its own, which a network takes for public ones."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self._numbers = itertools.count(1)
        self.router = Machine(lab)
        self.router.shell(
            "echo 1 > /proc/sys/net/ipv4/ip_forward",
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding",
        )

    def machine(self, v4: bool = True, v6: bool = True) -> tuple[Machine, str, str]:
        """A new machine, and the addresses that are kept for it, even one that it lacks."""
        machine, number = Machine(self._lab), next(self._numbers)
        net4, net6 = f"11.{number}.0.", f"3fff:{number}::"
        self.router.shell(
            f"ip link add to{number} type veth peer name eth0 netns {machine.path}",
            f"ip address add {net4}1/24 dev to{number}",
            f"ip address add {net6}1/64 dev to{number}",
            f"ip link set to{number} up",
        )
        lines = ["ip link set eth0 up"]
        for wanted, net, bits in ((v4, net4, 24), (v6, net6, 64)):
            if wanted:
                lines += [f"ip address add {net}2/{bits} dev eth0"]
                lines += [f"ip route add default via {net}1"]
        machine.shell(*lines)
        return machine, f"{net4}2", f"[{net6}2]"
