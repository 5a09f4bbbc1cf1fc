"""The processes that one machine runs, and what they cost."""

import asyncio
import os
import re
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICK = os.sysconf("SC_CLK_TCK")
PAGE = os.sysconf("SC_PAGE_SIZE")
GRACE = 10


@dataclass
class Process:
    name: str
    child: "subprocess.Popen[bytes]"
    cpu: float = 0

    @property
    def role(self) -> str:
        return self.name.split("-")[0]

    def read_usage(self) -> tuple[float, float]:
        """CPU seconds since the last call, and resident MiB."""
        fields = Path(f"/proc/{self.child.pid}/stat").read_text().rpartition(")")[2].split()
        before, self.cpu = self.cpu, (int(fields[11]) + int(fields[12])) / TICK
        return self.cpu - before, int(fields[21]) * PAGE / 2**20


def flags(**options: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


async def output_of(*words: object) -> bytes:
    child = await asyncio.create_subprocess_exec(*map(str, words), stdout=subprocess.PIPE)
    return (await child.communicate())[0]


async def sleep_until(moment: float) -> None:
    await asyncio.sleep(moment - time.time())


async def bytes_moved(process: Process) -> dict[str, int]:
    """Both ways, on each TCP connection that it has open now."""
    lines = (await output_of("ss", "-tinpHO")).decode().splitlines()
    return {
        line.split()[3]: sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
        for line in lines
        if f"pid={process.child.pid}," in line
    }


class Processes:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.running: dict[str, Process] = {}
        self._frozen: list[Process] = []
        self._ticks = self._read_ticks()

    def start(self, name: str, *words: object) -> Process:
        with open(self._folder / f"{name}.out", "ab") as out:
            with open(self._folder / f"{name}.log", "ab") as log:
                child = subprocess.Popen(list(map(str, words)), stdout=out, stderr=log)
        self.running[name] = Process(name, child)
        return self.running[name]

    def of_role(self, role: str) -> list[Process]:
        return [process for process in self.running.values() if process.role == role]

    def lose(self, process: Process, silently: bool) -> None:
        process.child.send_signal(signal.SIGSTOP if silently else signal.SIGKILL)
        self._frozen.append(self.running.pop(process.name))

    def measure(self) -> dict[str, Any]:
        """CPU seconds since the last call, and the largest process of each role."""
        ended = [each for each in self.running.values() if each.child.poll() is not None]
        crashed = {each.name: each.child.returncode for each in ended if each.child.returncode}
        # That is how the flood says that some introductions were lost, which its record counts.
        if crashed.get("flood") == 1:
            del crashed["flood"]
        for each in ended:
            del self.running[each.name]
        cpu: dict[str, float] = Counter()  # type: ignore[assignment]
        resident: dict[str, float] = {}
        for process in self.running.values():
            seconds, mib = process.read_usage()
            cpu[process.role] = round(cpu[process.role] + seconds, 2)
            resident[process.role] = round(max(resident.get(process.role, 0), mib), 1)
        before, self._ticks = self._ticks, self._read_ticks()
        busy, total = (now - then for now, then in zip(self._ticks, before))
        memory = dict(re.findall(r"(\w+): *(\d+)", Path("/proc/meminfo").read_text()))
        return {
            "cpu": cpu,
            "resident": resident,
            "busy": busy / TICK,
            "total": total / TICK,
            "used_mib": (int(memory["MemTotal"]) - int(memory["MemAvailable"])) // 1024,
            "crashed": crashed,
        }

    def stop(self) -> None:
        for process in self.running.values():
            process.child.terminate()
        deadline = time.time() + GRACE
        while time.time() < deadline and any(p.child.poll() is None for p in self.running.values()):
            time.sleep(0.1)
        for process in [*self.running.values(), *self._frozen]:
            process.child.kill()
            process.child.wait()

    @staticmethod
    def _read_ticks() -> tuple[int, int]:
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        return sum(ticks) - ticks[3] - ticks[4], sum(ticks)
