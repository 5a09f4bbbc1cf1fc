"""A whole run on this machine, with a network namespace and an ext4 image for each machine.

It runs in network, mount and process namespaces of its own, which take everything with them.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from scenes import ON_MACHINES, Fault, Script

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def run(*words: object, text: str = "") -> None:
    subprocess.run(list(map(str, words)), input=text.encode(), check=True)


class Rehearsal:
    def __init__(self, size: int, folder: Path, options: list[str]) -> None:
        self._addresses = [f"10.0.0.{number + 1}" for number in range(size)]
        self._folder = folder
        self._options = options
        self._running: dict[int, subprocess.Popen[bytes]] = {}

    def play(self, script: Script) -> None:
        self._wire()
        steps: list[tuple[float, Callable[[], None]]] = []
        for fault in script.faults:
            if fault.action in ON_MACHINES:
                steps.append((fault.at, partial(self._inflict, fault)))
                steps.append((fault.at + fault.seconds, partial(self._undo, fault)))
        origin = time.time()
        for number in range(len(self._addresses)):
            self._boot(number)
        for at, step in sorted(steps, key=lambda each: each[0]):
            time.sleep(max(0, origin + at - time.time()))
            step()
        for process in self._running.values():
            process.wait()

    def _wire(self) -> None:
        run("mount", "-t", "tmpfs", "none", "/run")
        run("ip", "link", "add", "name", "switch", "up", "type", "bridge")
        for i, address in enumerate(self._addresses):
            run("ip", "netns", "add", f"m{i}")
            run(*f"ip link add name p{i} up master switch type veth peer eth netns m{i}".split())
            # Fixed neighbours: the kernel's table of them is shared by all namespaces, and small.
            lines = [f"link set eth address 02:00:00:00:00:{i:02x} up", "link set lo up"]
            lines.append(f"address add {address}/24 dev eth")
            for j, other in enumerate(self._addresses):
                lines.append(f"neighbour add {other} lladdr 02:00:00:00:00:{j:02x} dev eth")
            run("ip", "-n", f"m{i}", "-batch", "-", text="\n".join(lines) + "\n")
            Path(f"/run/disk{i}").mkdir()
            run("truncate", "-s", "256M", f"/run/image{i}")
            run("mkfs.ext4", "-q", f"/run/image{i}")

    def _boot(self, number: int) -> None:
        run("mount", "-o", "loop", f"/run/image{number}", f"/run/disk{number}")
        words = ["nsenter", f"--net=/run/netns/m{number}", sys.executable, sys.argv[0], "machine"]
        words += [*self._addresses, f"--number={number}", f"--folder=/run/disk{number}/run"]
        words += [f"--records={self._folder / str(number)}", *self._options]
        self._running[number] = subprocess.Popen(words, start_new_session=True)

    def _drop(self, senders: list[str], receivers: list[str]) -> None:
        rule = f"ip saddr {{ {','.join(senders)} }} ip daddr {{ {','.join(receivers)} }} drop"
        chain = f"chain cuts {{ type filter hook forward priority 0; {rule}; }}"
        run("nft", "-f", "-", text=f"table bridge faults {{ {chain}; }}\n")

    def _inflict(self, fault: Fault) -> None:
        targets = [self._addresses[int(number)] for number in fault.targets]
        others = [each for each in self._addresses if each not in targets]
        if fault.action == "power":
            self._drop(targets, self._addresses)
            self._cut_power([int(number) for number in fault.targets])
        if fault.action in ("cut", "mute"):
            self._drop(targets, others)
        if fault.action in ("cut", "deafen"):
            self._drop(others, targets)

    def _cut_power(self, numbers: list[int]) -> None:
        for number in numbers:
            os.killpg(self._running[number].pid, signal.SIGKILL)
        for number in numbers:
            disk = os.open(f"/run/disk{number}", os.O_RDONLY)
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(disk)
        for number in numbers:
            # Its orphans are ours, and hold the disk until they are gone.
            try:
                while True:
                    os.waitpid(-self._running[number].pid, 0)
            except ChildProcessError:
                run("umount", f"/run/disk{number}")

    def _undo(self, fault: Fault) -> None:
        run("nft", "delete", "table", "bridge", "faults")
        for number in fault.targets if fault.action == "power" else ():
            self._boot(int(number))
