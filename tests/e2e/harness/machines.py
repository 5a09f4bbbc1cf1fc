"""Machines of a test's own: network namespaces, joined by a router that leads nowhere else."""

import itertools
import subprocess
from pathlib import Path

import pytest

from .lab import Lab


class Machine:
    """It has only loopback. Give `prefix` to whatever should run there."""

    def __init__(self, lab: Lab) -> None:
        hold = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        lab.enter_context(holder)
        lab.callback(holder.kill)
        if not holder.stdout or not holder.stdout.readline():
            pytest.skip("making network namespaces needs root")
        self.pid = holder.pid
        self.prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]
        self.shell(
            "ip link set lo up",
            "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad",
            "echo 0 > /proc/sys/net/ipv6/conf/default/router_solicitations",
        )

    def shell(self, *lines: str) -> None:
        subprocess.run([*self.prefix, "sh", "-ec", "\n".join(lines)], check=True)

    def counter(self, protocol: str, name: str) -> int:
        """From its /proc/net/snmp, such as ("Udp", "OutDatagrams")."""
        lines = Path(f"/proc/{self.pid}/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith(protocol + ":"))
        return int(values[names.index(name)])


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
            f"ip link add to{number} type veth peer name eth0 netns {machine.pid}",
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
