"""Several hosts for one address, and visitors who check every byte and who answered."""

import hashlib
import itertools
import shutil
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .daemons import Client, Host
from .lab import Lab
from .program import eventually, run
from .socks import SocksError, read_all
from .testnet import Network

_numbers = itertools.count()


def page(name: str, path: str) -> bytes:
    """What the backend of that name answers, which differs for each path."""
    return name.encode() + b"\n" + hashlib.shake_128(f"{name} {path}".encode()).digest(5000)


class Origin:
    """An HTTP server that counts its requests, and that a test can hang or make fail its checks."""

    def __init__(self, lab: Lab, name: str, unix: bool = False) -> None:
        self.name = name
        self.paths: Counter[str] = Counter()
        self.health = 200
        self._going = threading.Event()
        self._going.set()
        self.backend = lab.backend(self._serve, unix)
        lab.callback(self.wake)

    def hang(self) -> None:
        self._going.clear()

    def wake(self) -> None:
        self._going.set()

    def _serve(self, stream: socket.socket) -> None:
        with stream.makefile("rb") as lines:
            head = list(itertools.takewhile(bytes.strip, lines))
        self._going.wait()
        if not head:
            return
        path = head[0].split()[1].decode()
        self.paths[path] += 1
        status = self.health if path == "/health" else 200
        stream.sendall(b"HTTP/1.0 %d -\r\n\r\n" % status + page(self.name, path))


@dataclass
class Visit:
    path: str
    began: float
    seconds: float
    # The backend that answered, if all its bytes came and then a clean end.
    by: str | None
    error: str = ""


def visit(client: Client, address: str, user: str | None = None) -> Visit:
    """With no user, as one who has never been there. Wrong bytes fail the test."""
    path = f"/{next(_numbers)}"
    began = time.monotonic()
    try:
        with client.connect(address, user=user or f"first{path}") as stream:
            stream.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            answer = read_all(stream)
    except (SocksError, OSError, EOFError) as error:
        return Visit(path, began, time.monotonic() - began, None, repr(error))
    if not answer:
        return Visit(path, began, time.monotonic() - began, None, "the backend said nothing")
    body = answer.partition(b"\r\n\r\n")[2]
    name = body.partition(b"\n")[0].decode()
    assert body == page(name, path), f"{path} got {len(answer)} wrong bytes"
    return Visit(path, began, time.monotonic() - began, name)


class Crowd:
    """Visitors who each begin a visit every `gap` seconds, or when their last has ended."""

    def __init__(self, client: Client, address: str, new: int, returning: int, gap: float) -> None:
        self.first: list[Visit] = []
        self.returning: list[Visit] = []
        self._client, self._address, self._gap = client, address, gap
        self._over = threading.Event()
        self._wrong: list[AssertionError] = []
        users = [None] * new + [f"regular{next(_numbers)}" for _ in range(returning)]
        self._threads = [threading.Thread(target=self._run, args=[user]) for user in users]
        for thread in self._threads:
            thread.start()

    @property
    def visits(self) -> list[Visit]:
        return sorted(self.first + self.returning, key=lambda it: it.began)

    @staticmethod
    def mark() -> float:
        """Now, to compare with when a visit began."""
        return time.monotonic()

    def failures(self, since: float = 0) -> list[Visit]:
        return [it for it in self.visits if not it.by and it.began >= since]

    def wait_for(self, name: str, count: int = 4) -> None:
        """Until that backend has answered so many more visits of each kind."""
        now = self.mark()
        for kind in (self.first, self.returning):
            eventually(
                lambda: sum(it.by == name and it.began > now for it in kind) >= count,
                f"{name} to serve",
            )

    def stop(self) -> None:
        self._over.set()
        for thread in self._threads:
            thread.join()
        if self._wrong:
            raise self._wrong[0]

    def _run(self, user: str | None) -> None:
        try:
            while not self._over.is_set():
                done = visit(self._client, self._address, user)
                (self.returning if user else self.first).append(done)
                self._over.wait(self._gap - done.seconds)
        except AssertionError as wrong:
            self._wrong.append(wrong)


class Replicas:
    """One new address, and the hosts that are started for it, each with a backend of its own."""

    def __init__(self, lab: Lab, network: Network) -> None:
        self._lab, self._network = lab, network
        self._vault = lab.folder("vault")
        self.address = run("service", "key", "default", "--state", self._vault).stdout.strip()
        self.origins: dict[str, Origin] = {}

    def start(self, name: str, *flags: object, unix: bool = False, **more: Any) -> Host:
        """On a machine of its own. This does not wait."""
        folder = self._lab.folder(name)
        shutil.copytree(self._vault / "keys", folder / "state/keys")
        return self._serve(folder, name, flags, unix, more)

    def supersede(self) -> Path:
        """A file of later signing keys."""
        out = self._lab.folder("keys") / "default.signing"
        where = ["--state", self._vault, "--network", self._network.file, "--out", out]
        run("service", "sign", "default", "--for=2d", "--supersede", *where)
        return out

    def replace(self, old: Host, name: str, *flags: object, **more: Any) -> Host:
        """On the state folder of `old`. This does not wait."""
        flags = ("--replace", *flags)
        return self._serve(self._lab.folder(name), name, flags, False, {"state": old.state, **more})

    @contextmanager
    def visited(
        self, client: Client, new: int = 2, returning: int = 2, gap: float = 0.1
    ) -> Iterator[Crowd]:
        """Afterwards it checks that no request reached two backends, or one twice."""
        crowd = Crowd(client, self.address, new, returning, gap)
        try:
            yield crowd
        finally:
            crowd.stop()
        seen = sum((origin.paths for origin in self.origins.values()), Counter[str]())
        assert [it for it in crowd.visits if seen[it.path] > 1] == []

    def _serve(
        self, folder: Path, name: str, flags: tuple[object, ...], unix: bool, more: dict[str, Any]
    ) -> Host:
        if name not in self.origins:
            self.origins[name] = Origin(self._lab, name, unix)
        port = f"--port=80={self.origins[name].backend.target}"
        words = ["serve", "--network", self._network.file, port, "--framed", *flags]
        return self._lab.own(Host(folder, words, **more))


def service_of(host: Host) -> Any:
    """The status of its only service, once it answers."""
    return eventually(lambda: host.status().get("services"))[0]


def serving(host: Host) -> int:
    """How many hosts it knows to serve its only service."""
    return sum(it["serving"] for it in service_of(host)["instances"])
