"""Daemons that are children of the test: hosts, clients, and relays run by hand."""

import os
import signal
import socket
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from . import socks
from .program import BINARY, PATIENCE, ask, assert_no_crash, eventually


class Daemon:
    """`lanternhouse ARGUMENTS --state FOLDER/state`, with its output in files in the folder.

    End it with `stop` or `kill`. If it ends in any other way the test fails, unless the test has
    collected its status with `wait`.
    """

    def __init__(
        self,
        folder: Path,
        arguments: Sequence[object],
        prefix: Sequence[str] = (),
        env: Mapping[str, str] | None = None,
        program: Path = BINARY,
        state: Path | None = None,
    ) -> None:
        self.state = state or folder / "state"
        self.log = folder / "log"
        self.command = [str(word) for word in (*prefix, program, *arguments, "--state", self.state)]
        self._stdout = folder / "stdout"
        self.env = {**os.environ, **(env or {})}
        self.start()

    def start(self) -> None:
        """Start it, or start it again with the same state. This does not wait."""
        with self._stdout.open("wb") as stdout, self.log.open("ab") as log:
            self._process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=log, env=self.env
            )
        self.pid = self._process.pid
        self._collected = self._paused = False

    def lines(self) -> list[str]:
        """The whole lines on its standard output since it last started. It must be running."""
        assert self.running(), f"{self.command} has ended:\n{self.log.read_text()[-4000:]}"
        return self._stdout.read_text().split("\n")[:-1]

    def running(self) -> bool:
        return self._process.poll() is None

    def ask(self, command: str, *arguments: object) -> Any:
        return ask(command, self.state, *arguments)

    def status(self) -> Any:
        return self.ask("status")

    def control(self) -> socket.socket:
        """A connection to its control socket, however long the path of its state folder."""
        stream = socket.socket(socket.AF_UNIX)
        stream.settimeout(PATIENCE)
        folder = os.open(self.state, os.O_PATH)
        stream.connect(f"/proc/self/fd/{folder}/control.sock")
        os.close(folder)
        return stream

    def signal(self, number: int) -> None:
        self._process.send_signal(number)
        self._paused |= number == signal.SIGSTOP

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        # SIGCONT hangs LeakSanitizer's check for good, if the process is just exiting.
        if self._paused:
            self._paused = False
            self.signal(signal.SIGCONT)

    def wait(self) -> int:
        self._collected = True
        try:
            return self._process.wait(PATIENCE)
        finally:
            self._process.kill()

    def kill(self) -> None:
        self._process.kill()
        self.wait()

    def stop(self) -> None:
        """SIGTERM, which must end it cleanly."""
        self.signal(signal.SIGTERM)
        self.resume()
        status = self.wait()
        assert status == 0, f"{self.command} ended with {status}:\n{self.log.read_text()[-6000:]}"

    def close(self) -> None:
        if not self._collected:
            # A second signal cuts short any draining. Before its handlers are set, one is fatal.
            eventually(lambda: not self.running() or self._handles_signals())
            self.signal(signal.SIGINT)
            self.stop()
        assert_no_crash(self.log.read_text(errors="replace"), self.log)

    def _handles_signals(self) -> bool:
        held = Path(f"/proc/{self.pid}/status").read_text().split("SigBlk:")[1].split()[0]
        return bool(int(held, 16) >> (signal.SIGTERM - 1) & 1)


class Host(Daemon):
    def address_of(self, name: str) -> str:
        """Wait until the host says that a visit to this service would work."""
        return eventually(
            lambda: dict(line.split() for line in self.lines()).get(name), f"service '{name}'"
        )

    @property
    def address(self) -> str:
        return self.address_of("default")


class Client(Daemon):
    def __init__(self, folder: Path, arguments: Sequence[object], port: int, **more: Any) -> None:
        self.socks_port = port
        self.http_port = port + 1
        listen = ["--socks", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
        super().__init__(folder, [*arguments, *listen], **more)

    def wait_until_ready(self) -> None:
        eventually(lambda: "ready" in self.lines(), "the client to be ready")

    def connect(self, address: str, port: int = 80, user: str | None = None) -> socket.socket:
        """A stream to a service, or SocksError with the reply's code."""
        return socks.connect(self.socks_port, address, port, user)

    def curl(
        self, url: str, *options: object, http: bool = False
    ) -> subprocess.CompletedProcess[bytes]:
        """curl through SOCKS or, with `http`, through the HTTP proxy. It may fail."""
        scheme, port = ("http", self.http_port) if http else ("socks5h", self.socks_port)
        proxy = ["--proxy", f"{scheme}://127.0.0.1:{port}", "--noproxy", ""]
        command = ["curl", "-q", "-sS", "--max-time", 5 * PATIENCE, *proxy, *options, url]
        return subprocess.run([str(word) for word in command], capture_output=True)

    def get(self, address: str, path: str = "/", *options: object) -> bytes:
        """The body of a page, which must arrive."""
        result = self.curl(f"http://{address}{path}", "--fail", *options)
        assert result.returncode == 0, result.stderr.decode()
        return result.stdout
