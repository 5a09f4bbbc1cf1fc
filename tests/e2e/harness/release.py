"""All the state folders of one small network, as a release leaves them, in one archive."""

import json
import os
import shutil
import tarfile
import time
from pathlib import Path
from typing import Any

from .backends import echo
from .clocks import wrong_by
from .daemons import Client, Host
from .lab import Lab
from .machines import Machine
from .program import run
from .testnet import Network

SOURCES = {"host": "127.0.0.2", "client": "127.0.0.3"}


class Release:
    """It runs on a machine of its own, because its network file and roster name fixed ports."""

    def __init__(self, lab: Lab) -> None:
        self.folder = lab.folder("release")
        self.network = Network(self.folder / "network")
        self.facts: dict[str, Any] = {}
        self._lab = lab
        self._machine = Machine(lab)
        self._env = dict(os.environ)

    def unpack(self, archive: Path) -> None:
        """Also sets the clocks back to when it was made, so that nothing in it has expired."""
        shutil.unpack_archive(archive, self.folder)
        self.facts = json.loads((self.folder / "facts.json").read_text())
        self.set_clocks(self.facts["time"])

    def set_clocks(self, now: float) -> None:
        """Of the processes that start from now on."""
        self._env |= wrong_by(round(now - time.time()))

    def pack(self, archive: Path) -> None:
        def kept(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
            return None if Path(entry.name).name in ("log", "logs", "stdout") else entry

        (self.folder / "facts.json").write_text(json.dumps(self.facts | {"time": time.time()}))
        with tarfile.open(archive, "x:xz") as file:
            file.add(self.folder, ".", filter=kept)

    def testnet(self, command: str, *arguments: object) -> None:
        self._lab.callback(self.network.down)
        words = ["testnet", command, self.network.folder, *arguments]
        run(*words, prefix=self._machine.prefix, env=self._env)

    def up(self) -> None:
        self.testnet("up", "--relays", 12, "--base-port", 9400)

    def start_fixes(self) -> None:
        """Today's clients and hosts wait for that, on a network from before 0.4.1."""
        authorities = self.network.authorities()
        status = run("network", "status", "--json", "--state", authorities[0].state).stdout
        if json.loads(status)["parameters"].get("start.fixes1") == "founding":
            return
        # A bare quorum, since a further vote could come too late.
        for authority in authorities[:3]:
            run("authority", "vote", "set", "start.fixes1", "soon", "--state", authority.state)

    def host(self) -> Host:
        """`open` has its identity key. `private` has signing keys, and a list of clients."""
        ports = f'framed = true\nports.80 = "{self._lab.backend(echo, unix=True).target}"'
        config = self._lab.folder("config") / "host.toml"
        config.write_text(
            f'[[service]]\nname = "open"\n{ports}\n'
            f'[[service]]\nname = "private"\nprivate = true\n{ports}\n'
        )
        arguments = ["serve", "--config", config, *self._flags("host")]
        return self._lab.own(Host(self._home("host"), arguments, self._machine.prefix, self._env))

    def client(self) -> Client:
        arguments = ["client", *self._flags("client")]
        where = {"prefix": self._machine.prefix, "env": self._env}
        return self._lab.own(Client(self._home("client"), arguments, 9450, **where))

    def guards(self, role: str) -> set[str]:
        return self.network.neighbours(SOURCES[role], self._machine.prefix)

    def _flags(self, role: str) -> list[object]:
        return ["--network", self.network.file, "--source", SOURCES[role]]

    def _home(self, role: str) -> Path:
        (self.folder / role).mkdir(exist_ok=True)
        return self.folder / role
