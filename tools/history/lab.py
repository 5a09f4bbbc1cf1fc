"""A network of real processes that can be harmed. It needs root, and namespaces of its own.

Each node has a disk of its own, and a group by which the firewall knows who dialled a connection.
"""

import asyncio
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from control import Answer, ask
from disks import Disk
from events import History
from harness.system import isolate, tool
from visits import serve_site

ROOT = Path(__file__).resolve().parents[2]
NODE_PORTS = range(2000, 4000)
PROXY_OFFSET = 3000
FIRST_SITE_PORT = 10000
START_PATIENCE = 180
FIREWALL = """
table ip faults {
  map marks { typeof meta skgid : ct mark; }
  set cut { typeof ct mark . tcp dport; }
  chain out {
    type filter hook output priority 0;
    ct state new ct mark set meta skgid map @marks
  }
  chain in {
    type filter hook input priority 0;
    ct direction original ct mark . tcp dport @cut drop
    ct direction reply ct mark . tcp sport @cut drop
  }
}
"""


class Node:
    """`port` is what it listens on, and also its group."""

    def __init__(self, lab: "Lab", name: str, port: int) -> None:
        self.name = name
        self.port = port
        self.id = name
        self.state = lab.folder / "nodes" / name
        self.log = lab.folder / "logs" / f"{name}.log"
        self.arguments: list[str] = []
        self.environment: dict[str, str] = {}
        self.tags: dict[str, int] = {}
        """A host's services, from name to site."""
        self.runs = 0
        self._lab = lab
        self._process: subprocess.Popen[bytes] | None = None
        self.disk = Disk(self.state, self.state.with_suffix(".ext4") if lab.ext4 else None)

    @property
    def pid(self) -> int | None:
        """While it runs."""
        return self._process.pid if self._process and self._process.poll() is None else None

    def start(self) -> None:
        common = ["--network", str(self._lab.file), "--state", str(self.state)]
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                [str(self._lab.program), *self.arguments, *common],
                stdout=log,
                stderr=log,
                group=self.port,
                env=os.environ | self.environment,
            )
        self.runs += 1

    def signal(self, number: int) -> None:
        if self._process:
            self._process.send_signal(number)

    def kill(self) -> None:
        if process := self._process:
            if process.poll() is not None:
                self._lab.history.add("crash", time.time(), node=self.name, code=process.returncode)
            process.kill()
            process.wait()
        self._process = None

    def discard(self) -> None:
        self.kill()
        self.disk.remove()
        self._lab.nodes.remove(self)

    def snapshot(self) -> dict[Path, bytes]:
        """The files as a crash at this moment would leave them."""
        self.signal(signal.SIGSTOP)
        if self._process:
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        files = {path: path.read_bytes() for path in self.stored()}
        self.signal(signal.SIGCONT)
        return files

    def restore(self, files: dict[Path, bytes]) -> None:
        """Replace all but the keys."""
        for path in self.stored():
            path.unlink()
        for path, content in files.items():
            path.touch(0o600)
            path.write_bytes(content)

    async def until(self, ready: Callable[[Answer], object], seconds: float) -> Answer | None:
        """Its first status that passes the test, if one comes in time."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            status = await ask(self.state, "status", seconds)
            if "error" not in status and ready(status):
                return status
            await asyncio.sleep(0.1)
        return None

    async def started(self) -> Answer:
        if status := await self.until(lambda status: status["healthy"], START_PATIENCE):
            return status
        raise TimeoutError(f"{self.name} did not become healthy: see {self.log}")

    async def services(self) -> dict[str, int]:
        """From address to tag."""
        status = await self.until(lambda status: status["services"], START_PATIENCE) or {}
        return {each["address"]: self.tags[each["name"]] for each in status["services"]}

    def stored(self) -> list[Path]:
        return [path for path in self.state.iterdir() if path.is_file()]


class Lab:
    def __init__(self, folder: Path, program: Path, round_trip_ms: int, ext4: bool) -> None:
        self.folder = folder
        self.ext4 = ext4
        self.file = folder / "network.toml"
        (folder / "logs").mkdir()
        # A copy, so that a build during the run changes nothing.
        self.program = Path(shutil.copy(program, folder))
        self.history = History(folder / "history.jsonl")
        self.nodes: list[Node] = []
        self._ports = iter(NODE_PORTS)
        self._site_ports = itertools.count(FIRST_SITE_PORT)
        self._sites: list[asyncio.Server] = []
        self._offset = PROXY_OFFSET if round_trip_ms else 0
        if round_trip_ms:
            _start_delay_proxy(round_trip_ms)
        else:
            marks = ", ".join(f"{port} : {port}" for port in NODE_PORTS)
            _nft(f"{FIREWALL} add element ip faults marks {{ {marks} }}")

    def named(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.name.startswith(role)]

    async def found(self, relays: int, period: int) -> None:
        cards = []
        for _ in range(4):
            node = self._listener("authority")
            advertise = node.arguments[-1]
            cards.append(self.folder / f"{node.name}.card")
            cards[-1].write_text(self._run("authority", "init", "--state", node.state, advertise))
        size = [f"--relays={relays}", f"--period={period}s"]
        self.file.write_text(self._run("network", "create", *cards, *size))
        for node in self.nodes:
            node.start()
        for _ in range(relays):
            self.add_relay()
        for node in self.nodes:
            node.id = (await node.started())["id"]

    def add_relay(self) -> Node:
        node = self._listener("relay")
        node.start()
        return node

    async def add_host(self, role: str, services: int, clock_error: int = 0) -> Node:
        node = self._node(role, clock_error)
        ports = list(itertools.islice(self._site_ports, services))
        self._sites += [await serve_site(port) for port in ports]
        node.tags = {f"s{port}": port for port in ports}
        table = '[[service]]\nname = "s{0}"\nports = {{ 80 = "127.0.0.1:{0}" }}\n'
        config = node.log.with_suffix(".toml")
        config.write_text("".join(map(table.format, ports)))
        node.arguments = ["serve", "--config", str(config), "--threads=2"]
        node.start()
        return node

    def add_client(self, role: str, clock_error: int = 0) -> Node:
        node = self._node(role, clock_error)
        node.arguments = ["client", f"--socks=127.0.0.1:{node.port}", "--http=off"]
        node.start()
        return node

    @contextmanager
    def partition(self, side: Sequence[Node]) -> Iterator[None]:
        """Silently drop every packet between these nodes and all others, later ones included."""
        inside = {node.port for node in side}
        latest = max(node.port for node in self.nodes)
        outside = {node.port for node in self.nodes} | set(range(latest, latest + 50))
        pairs = [f"{a} . {b}, {b} . {a}" for a in inside for b in outside - inside]
        with self.history.during("cut", nodes=[node.id for node in side]):
            _nft(f"add element ip faults cut {{ {', '.join(pairs)} }}")
            try:
                yield
            finally:
                _nft("flush set ip faults cut")

    def _node(self, role: str, clock_error: int = 0) -> Node:
        port = next(self._ports)
        node = Node(self, f"{role}{port - NODE_PORTS.start}", port)
        if clock_error:
            node.environment = _wrong_clock(clock_error)
        self.nodes.append(node)
        return node

    def _listener(self, role: str) -> Node:
        node = self._node(role)
        listen, advertise = (f"127.0.0.1:{node.port + offset}" for offset in (0, self._offset))
        node.arguments = [role, f"--listen={listen}", f"--advertise={advertise}"]
        return node

    def _run(self, *arguments: str | Path) -> str:
        command = [self.program, *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def private_lab(folder: Path | None, round_trip_ms: int = 0, ext4: bool = False) -> Lab:
    """Restart in new namespaces, where only loopback exists and nothing outlives us."""
    isolate()
    # faketime leaves files there, named by process ids, which repeat from one run to the next.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    folder = folder or Path(tempfile.mkdtemp(prefix="history-"))
    folder.mkdir(parents=True, exist_ok=True)
    print(f"The history and the logs go to {folder}", file=sys.stderr)
    program = Path(os.environ.get("LANTERNHOUSE", ROOT / "build/lanternhouse"))
    return Lab(folder.resolve(), program, round_trip_ms, ext4)


def kill(nodes: Iterable[Node]) -> None:
    """As nearly at once as can be."""
    victims = list(nodes)
    for node in victims:
        node.signal(signal.SIGSTOP)
    for node in victims:
        node.kill()


def start(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.start()


def _nft(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def _wrong_clock(seconds: int) -> dict[str, str]:
    """faketime's own settings, without its wrapper process, which would take our signals."""
    preload = subprocess.check_output("faketime -m now printenv LD_PRELOAD".split(), text=True)
    return {
        "LD_PRELOAD": preload.strip(),
        "FAKETIME": f"{seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def _start_delay_proxy(round_trip_ms: int) -> None:
    """The yardstick's. It ends with our process namespace."""
    ports = ",".join(map(str, NODE_PORTS))
    options = ["--ports", ports, "--offset", str(PROXY_OFFSET), "--rtt-ms", str(round_trip_ms)]
    listening = subprocess.Popen([tool("wan"), *options], stdout=subprocess.PIPE).stdout
    if not listening or not json.loads(listening.readline()):
        raise RuntimeError("the delay proxy did not start")
