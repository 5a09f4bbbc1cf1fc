"""Windows programs, from scripts/windows, under wine."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from .daemons import Client
from .lab import Lab
from .program import BINARY, PATIENCE, ROOT, assert_no_crash
from .testnet import Network

BUILT = ROOT / "build-windows"
# With random addresses, wine now and then fails to start a program.
WINE = ["setarch", "--addr-no-randomize", "wine"]


def dos(path: Path) -> str:
    return "Z:" + str(path).replace("/", "\\")


class WindowsClient(Client):
    """Wine gives SIGINT to a program as Ctrl-C."""

    def stop(self) -> None:
        self.signal(signal.SIGINT)
        assert self.wait() == 0, self.log.read_text()

    def close(self) -> None:
        if not self._collected:
            self.stop()
        assert "Unhandled" not in self.log.read_text()
        assert_no_crash(self.log.read_text(), self.log)


class Wine:
    """A Windows of its own, which ends with the Lab."""

    def __init__(self, lab: Lab, has_windows: bool = False) -> None:
        if "sanitized" in BINARY.parent.name or not shutil.which("wine"):
            pytest.skip("the program for Windows is tested under wine, and has no sanitizers")
        self.program = BUILT / "lanternhouse.exe"
        self.prefix = lab.folder("wine")
        self.env = {
            "WINEPREFIX": str(self.prefix),
            "WINEDEBUG": "-all,err+module,err+virtual",
            # It would offer to download .NET and a browser engine, and write menus in $HOME.
            "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe=",
            "LC_ALL": "C.UTF-8",
            "DISPLAY": "",
        }
        quiet: dict[str, Any] = {"env": os.environ | self.env, "stderr": subprocess.DEVNULL}
        if has_windows:
            # This lets a program have a window with no display, from the next start of the server.
            driver = [r"HKCU\Software\Wine\Drivers", "/v", "Graphics", "/d", "null", "/f"]
            subprocess.run([*WINE, "reg", "add", *driver], check=True, **quiet)
            subprocess.run(["wineserver", "--kill"], **quiet)
            subprocess.run(["wineserver", "--wait"], **quiet)
        # Started apart, so that none of its services holds a command's output open.
        subprocess.run(["wineserver", "--persistent"], check=True, **quiet)
        lab.callback(shutil.rmtree, self.prefix, ignore_errors=True)
        lab.callback(subprocess.run, ["wineserver", "--kill"], **quiet)
        subprocess.run([*WINE, "wineboot", "--init"], check=True, **quiet)

    def call(self, *words: object, status: int | None = 0, **env: str) -> Any:
        """Any program. Its output is in bytes, so that a CR would show."""
        command = [*WINE, *map(str, words)]
        result = subprocess.run(
            command, capture_output=True, env=os.environ | self.env | env, timeout=3 * PATIENCE
        )
        assert status in (None, result.returncode), (result.stdout[-999:], result.stderr)
        assert b"Unhandled" not in result.stderr, result.stderr
        return result

    def run(self, *words: object, status: int | None = 0, **env: str) -> str:
        """What lanternhouse.exe printed, on both its outputs."""
        result = self.call(self.program, *words, status=status, **env)
        assert b"\r" not in result.stdout + result.stderr
        return str((result.stdout + result.stderr).decode())

    def ask(self, command: str, client: Client, *words: object) -> Any:
        flags = ["--state", dos(client.state), "--json"]
        return json.loads(self.call(self.program, command, *flags, *words, status=None).stdout)

    def client(
        self, lab: Lab, network: Network | None, *flags: object, program: Path | None = None
    ) -> WindowsClient:
        words = ["client", *(["--network", dos(network.file)] if network else []), *flags]
        folder = lab.folder("Иван 文 🏮")
        more = {"prefix": WINE, "env": self.env, "program": program or self.program}
        client = lab.own(WindowsClient(folder, words, lab.port(2), **more))
        client.wait_until_ready()
        return client
