"""A host at home: its line to a test network can be cut or made thin, as at a modem."""

from .lab import Lab
from .machines import Internet


class HomeLine:
    """Moves the test to a machine of its own, where it makes its network and clients as usual.

    A host that is given `prefix` runs behind the line, and needs backends on Unix sockets.
    """

    def __init__(self, lab: Lab) -> None:
        internet = Internet(lab)
        here, address, _ = internet.machine(v6=False)
        home, self._home, _ = internet.machine(v6=False)
        self._router, self.prefix = internet.router, home.prefix
        # A test network listens on 127.0.0.1, so the other two take that for a distant address.
        for machine in (here, home, self._router):
            machine.shell("echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
        # Else the router's queue would take or drop 64 KiB at a time.
        for machine in (here, home):
            machine.shell("ip link set eth0 gso_max_segs 1")
        home.shell("ip -4 address flush dev lo")
        self._router.shell("ip -4 address flush dev lo", f"ip route add 127.0.0.1 via {address}")
        lab.enter_context(here.entered())

    def cut(self) -> None:
        """Packets vanish both ways, and neither end is told."""
        self._rules("add")

    def mend(self) -> None:
        self._rules("del")

    def limit(self, kbit_s: int, queue_ms: int = 200) -> None:
        for device in ("to1", "to2"):
            self._router.shell(
                f"tc qdisc add dev {device} root handle 1: htb default 1",
                f"tc class add dev {device} parent 1: classid 1:1 htb rate {kbit_s}kbit",
                f"tc qdisc add dev {device} parent 1:1 bfifo limit {kbit_s * queue_ms // 8}",
            )

    def _rules(self, verb: str) -> None:
        for way in ("from", "to"):
            self._router.shell(f"ip rule {verb} {way} {self._home} blackhole")
