"""A yardstick network with one host on cores of its own, and the instruments around that host."""

import json
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.lanternhouse import PROGRAM, Lanternhouse
from harness.rig import CpuMeter, Rig, Setup, running
from harness.system import memory_mib, wait_until

HOST_ADDRESS = "127.0.0.2"
"""The host dials from here, which tells its links from all others."""
RESUMERS_ADDRESS = "127.0.0.3"
"""The same for the clients whose links are cut."""
PERIOD_SECONDS = 60
RELAYS = 40
CLIENTS = 64
RESUMERS = 4
REVISITORS = 24
SOLVER_CPUS = 4
FIRST_REVISITOR_PORT = 9500
THROTTLE_CYCLE_SECONDS = 0.1


class Stage:
    """The host carries `service`, which gets the load, and `neighbour`."""

    def __init__(self, rig: Rig, host_cores: Sequence[int]) -> None:
        self.rig = rig
        others = os.sched_getaffinity(0)
        ((self.service, self.neighbour),) = rig.add_hosts(1, 2)
        (self.pid,) = rig.network.pids("host")
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), host_cores)
        assert not others & set(host_cores)
        (self._state,) = rig.network.folder.glob("host*/state")
        self.clients = rig.add_clients(CLIENTS)
        rig.network.settings = [*rig.network.settings, f"client:--source={RESUMERS_ADDRESS}"]
        self.resumers = rig.add_clients(RESUMERS)
        services = [self.service, self.neighbour]
        if rig.sweep(self.clients, services, rate=10, seconds=60):
            raise TimeoutError("the services did not become reachable")
        # Relays link up with each other, and every node learns what is normal.
        rig.visit(self.clients, services, rate=200, count=1000, timeout=15, fresh=1)
        rig.say("warmed up")

    def ask(self, command: str, *words: str, state: Path | None = None) -> Any:
        line = [str(PROGRAM), command, "--json", "--state", str(state or self._state), *words]
        return json.loads(subprocess.run(line, capture_output=True).stdout)

    def service_status(self) -> Any:
        services = self.ask("status")["services"]
        return next(each for each in services if each["address"] == self.service.name)

    def pins(self) -> bytes:
        return (self._state / "guards").read_bytes()

    def relays_by_id(self) -> dict[str, int]:
        states = self.rig.network.folder.glob("relay*/state")
        ordered = sorted(states, key=lambda state: int(state.parent.name.removeprefix("relay")))
        return {self.ask("status", state=state)["id"]: n for n, state in enumerate(ordered)}

    def cut_resumers(self) -> None:
        subprocess.run(["ss", "-Kt", "src", RESUMERS_ADDRESS], check=True, capture_output=True)

    def add_revisitors(self) -> list[int]:
        """Clients that know the descriptor, and take a fresh rendezvous for each connection."""
        folder = self.rig.network.folder
        command = [str(PROGRAM.parent / "tools" / "revisit"), f"--network={folder}/network.toml"]
        ports = list(range(FIRST_REVISITOR_PORT, FIRST_REVISITOR_PORT + REVISITORS))
        logs = [folder / f"revisitor{port}.log" for port in ports]
        for port, log in zip(ports, logs):
            self.rig.network.spawn("client", [*command, f"--socks=127.0.0.1:{port}"], log)
        wait_until(lambda: all("ready" in log.read_text() for log in logs), 60, "the revisitors")
        self.rig.visit(ports, [self.service], rate=100, count=10 * REVISITORS, timeout=15)
        return ports

    def confine_solvers(self) -> None:
        """Visitors' puzzles would fill every CPU, and slow relays that are really elsewhere."""
        few = sorted(os.sched_getaffinity(0))[-SOLVER_CPUS:]
        for pid in self.rig.network.pids("client"):
            for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                if thread != pid:
                    os.sched_setaffinity(thread, few)

    def start_flood(self, *flags: object) -> subprocess.Popen[bytes]:
        network = self.rig.network.folder / "network.toml"
        command = [PROGRAM.parent / "tools" / "flood", "--network", network, self.service.name]
        words = [*map(str, [*command, *flags]), "--log-level=warning"]
        return subprocess.Popen(words, stdout=subprocess.PIPE)

    @contextmanager
    def throttled(self, share: float) -> Iterator[None]:
        """Stops the host for all but `share` of each cycle, as a spent CPU quota does."""
        pauser = multiprocessing.Process(target=_pause_in_turns, args=(self.pid, share))
        if share < 1:
            pauser.start()
        try:
            yield
        finally:
            if share < 1:
                pauser.kill()
                pauser.join()
                os.kill(self.pid, signal.SIGCONT)


def _pause_in_turns(pid: int, share: float) -> None:
    while True:
        for number, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
            os.kill(pid, number)
            time.sleep(part * THROTTLE_CYCLE_SECONDS)


@contextmanager
def staged(
    host_cores: int, tick_us: int, keep: Path | None, settings: Sequence[str]
) -> Iterator[Stage]:
    allowed = sorted(os.sched_getaffinity(0))
    own = [f"host:--threads={host_cores} --source={HOST_ADDRESS}"]
    setup = Setup(
        adapter=Lanternhouse,
        settings=[*own, f"network:--period={PERIOD_SECONDS}s", *settings],
        relays=RELAYS,
        services=0,
        links=None,
        optimistic=False,
        seed=1,
        keep=keep,
        proxy_threads=max(2, len(allowed) // 4),
        proxy_tick_us=tick_us,
    )
    os.sched_setaffinity(0, allowed[host_cores:])
    try:
        with running(setup, "uniform") as rig:
            yield Stage(rig, allowed[:host_cores])
    finally:
        os.sched_setaffinity(0, allowed)


class Watch(threading.Thread):
    """Samples the host's memory and links each second, until `report`."""

    def __init__(self, stage: Stage) -> None:
        super().__init__(daemon=True)
        self._stage = stage
        self._pins = stage.pins()
        self._first_peers = _host_peers()
        self._peers = set(self._first_peers)
        self._memory: list[float] = []
        self._done = threading.Event()
        self.start()

    def run(self) -> None:
        while not self._done.wait(1 if self._memory else 0):
            self._memory.append(memory_mib(self._stage.pid)["rss"])
            self._peers |= _host_peers()

    def report(self) -> dict[str, Any]:
        self._done.set()
        self.join()
        step = max(5, len(self._memory) // 10)
        peaks = [max(self._memory[at : at + step]) for at in range(0, len(self._memory), step)]
        return {
            "host_mib": [round(mib) for mib in peaks],
            "host_mib_step_s": step,
            "same_guards": self._stage.pins() == self._pins,
            "host_links": [len(self._first_peers), len(self._peers)],
        }


def _host_peers() -> set[str]:
    command = ["ss", "-Htn", "state", "established", "src", HOST_ADDRESS]
    return {line.split()[-1] for line in subprocess.check_output(command, text=True).splitlines()}


class Cores:
    """CPU use since it was made: each role's, the busiest relay's, and what was left idle."""

    def __init__(self, stage: Stage) -> None:
        self._meter = CpuMeter(stage.rig.network)
        self._idle = _idle_seconds()
        self._pid = stage.pid
        self._loop = _loop_seconds(stage.pid)

    def report(self) -> dict[str, float]:
        seconds = self._meter.elapsed()
        roles = self._meter.cores()
        return {
            **{role: cores for role, cores in roles.items() if role != "directory"},
            "host_loop": (_loop_seconds(self._pid) - self._loop) / seconds,
            "busiest_relay": max(self._meter.each("relay")) / seconds,
            "idle": (_idle_seconds() - self._idle) / seconds,
        }


def _loop_seconds(pid: int) -> float:
    """Of the main thread alone."""
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _idle_seconds() -> float:
    """Of the CPUs that the network may use."""
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) for row in rows if row[0] in ours) / os.sysconf("SC_CLK_TCK")
