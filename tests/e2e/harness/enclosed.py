"""For tests of `run`, and of what tells one local user from another."""

import os
import queue
import shutil
import subprocess
import tempfile
import textwrap
import threading
from collections.abc import Sequence
from pathlib import Path

import pytest

from .daemons import Client
from .lab import Lab
from .program import BINARY, PATIENCE, run
from .testnet import Network

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")


def as_user(user: int) -> list[str]:
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def python(script: str, *arguments: object) -> list[str]:
    return ["/usr/bin/python3", "-uc", textwrap.dedent(script), *map(str, arguments)]


def open_folder(lab: Lab) -> Path:
    """One that every user can enter, with a copy of the program."""
    folder = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    folder.chmod(0o777)
    shutil.copy(BINARY, folder)
    return folder


def program_as(user: int, folder: Path) -> list[str]:
    """A prefix that runs an open folder's copy of the program in place of the original."""
    return [*as_user(user), "sh", "-c", 'shift; exec "$0" "$@"', str(folder / BINARY.name)]


def client_of(lab: Lab, network: Network, user: int, *flags: object) -> tuple[Client, list[str]]:
    """A client that runs as `user`, and the prefix for that user's other commands."""
    folder = open_folder(lab)
    file = Path(shutil.copy(network.file, folder))
    file.chmod(0o644)
    prefix = program_as(user, folder)
    arguments = ["client", "--network", file, *flags]
    client = lab.own(Client(folder, arguments, lab.port(2), prefix=prefix))
    client.wait_until_ready()
    return client, prefix


def inside(client: Client, *words: object, prefix: Sequence[object] = ()) -> str:
    """The output of `run` with these words, which must succeed."""
    return run("run", "--state", client.state, *words, prefix=prefix, cwd="/").stdout


class Talk:
    """A program under `run`, which is given lines and answers with lines."""

    def __init__(
        self, lab: Lab, client: Client, *words: object, prefix: Sequence[object] = ()
    ) -> None:
        command = [str(word) for word in (*prefix, BINARY, "run", "--state", client.state, *words)]
        self.process = lab.enter_context(
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd="/"
            )
        )
        self._lines: queue.Queue[str] = queue.Queue()
        listener = threading.Thread(target=self._listen, daemon=True)
        listener.start()
        lab.callback(listener.join, PATIENCE)
        lab.callback(self.process.kill)

    def hear(self) -> str:
        return self._lines.get(timeout=PATIENCE)

    def _listen(self) -> None:
        for line in self.process.stdout or ():
            self._lines.put(line.strip())
        self._lines.put("")

    def ask(self, line: str = "") -> str:
        print(line, file=self.process.stdin, flush=True)
        return self.hear()
