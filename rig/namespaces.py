"""Linux namespaces: one set around a whole run, and a network for each machine. They need root."""

import ctypes
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
_OWN = "/proc/thread-self/ns/net"
_INSIDE = "LANTERNHOUSE_RIG_ISOLATED"


def isolate() -> None:
    """Restarts this program where no other network exists, and no process or mount outlives it."""
    if _INSIDE not in os.environ:
        # unshare ignores SIGTERM, so it is tied to the life of this process, which does not.
        words = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--pid", "--mount-proc"]
        path = os.environ.get("PATH", os.defpath) + ":/usr/sbin:/sbin"
        environment = os.environ | {_INSIDE: "1", "PATH": path}
        sys.exit(subprocess.call([*words, "--kill-child", *sys.orig_argv], env=environment))
    # faketime leaves files in the second, named by process ids, which repeat from run to run.
    for folder in "/run", "/dev/shm":
        subprocess.run(["mount", "-t", "tmpfs", "rig", folder], check=True)


def _call(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


class Network:
    """The network that this process is in."""

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets and processes that this thread makes meanwhile belong here. Do not await."""
        yield

    def output(self, *words: object) -> str:
        with self.entered():
            return subprocess.check_output(list(map(str, words)), text=True)

    def shell(self, *lines: str) -> None:
        self.output("sh", "-ec", "\n".join(lines))

    def read(self, name: str) -> str:
        """One of its files in /proc/net."""
        with self.entered():
            return Path("/proc/thread-self/net", name).read_text()

    def counter(self, protocol: str, name: str) -> int:
        """One of the kernel's, such as ("Udp", "OutDatagrams")."""
        lines = (self.read("snmp") + self.read("netstat")).splitlines()
        names, values = (line.split() for line in lines if line.startswith(protocol + ":"))
        return int(values[names.index(name)])


class Namespace(Network):
    """A new network with only loopback. It lasts until it is closed and has no processes."""

    def __init__(self) -> None:
        with _restoring():
            _call("unshare", CLONE_NEWNET)
            self._fd = os.open(_OWN, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._fd}"
        self.prefix = ["nsenter", f"--net={self.path}"]
        self.shell(
            "ip link set lo up",
            "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad",
            "echo 0 > /proc/sys/net/ipv6/conf/default/router_solicitations",
        )

    def close(self) -> None:
        os.close(self._fd)

    @contextmanager
    def entered(self) -> Iterator[None]:
        with _restoring():
            _call("setns", self._fd, CLONE_NEWNET)
            yield


@contextmanager
def _restoring() -> Iterator[None]:
    with open(_OWN) as before:
        try:
            yield
        finally:
            _call("setns", before.fileno(), CLONE_NEWNET)
