"""The yardstick's adapter for build/lanternhouse under the current folder."""

import functools
import json
import re
import shlex
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.network import ROLES, Endpoint, Network, Role
from harness.system import wait_until

from ..software import early_data

PROGRAM = Path("build/lanternhouse").resolve()
FIRST_HTTP_PORT = 20000
COMMANDS: dict[Role, str] = {
    "directory": "authority",
    "relay": "relay",
    "host": "serve",
    "client": "client",
}
DEPARTURES = [
    "a test network: all nodes on 127.0.0.1, so no subnet rule, and a short probation",
    "4 authorities; the first ring waits for every relay; no relay declares a bandwidth",
]


class Lanternhouse(Network):
    """A setting is "ROLE:flags", such as "relay:--bandwidth 10MB/s".

    The role "network" stands for `lanternhouse network create`.
    """

    directory_count = 4
    offers_early_data = "--optimistic" in sys.argv
    """The yardstick does not tell an adapter."""

    def __init__(self, folder: Path, settings: Sequence[str] = ()) -> None:
        super().__init__(folder, settings)
        self._file = folder / "network.toml"
        self._nodes = 0
        for setting in settings:
            if setting.partition(":")[0] not in (*ROLES, "network"):
                raise SystemExit(f"'{setting}' must begin with one of {ROLES} or 'network'")

    @classmethod
    def prepare(cls) -> None:
        if not PROGRAM.exists():
            raise SystemExit(f"{PROGRAM} is missing: run scripts/build, and measure from there")

    def describe(self) -> dict[str, Any]:
        return {"version": _output("--version").strip(), "departures": DEPARTURES}

    def start_relays(self, relays: Sequence[Endpoint], directories: Sequence[Endpoint]) -> None:
        authority_homes = [self._new_home("directory") for _ in directories]
        for home, endpoint in zip(authority_homes, directories):
            flags = ["--state", str(home / "state"), f"--advertise=127.0.0.1:{endpoint.advertise}"]
            (home / "card").write_text(_output("authority", "init", *flags))
        cards = [str(home / "card") for home in authority_homes]
        founding = [f"--relays={len(relays)}", *self._flags("network")]
        self._file.write_text(_output("network", "create", *cards, *founding))

        relay_homes = [self._new_home("relay") for _ in relays]
        for home, endpoint in zip(authority_homes, directories):
            self._launch("directory", home, _addresses(endpoint))
        for home, endpoint in zip(relay_homes, relays):
            self._launch("relay", home, _addresses(endpoint))
        for home in authority_homes + relay_homes:
            wait_until(functools.partial(_usable, home), 120, f"{home.name} to be healthy")

    def start_hosts(self, backends: Sequence[Sequence[int]]) -> list[list[str]]:
        homes = [self._new_home("host") for _ in backends]
        for home, ports in zip(homes, backends):
            table = '[[service]]\nname = "s{0}"\nports = {{ 80 = "127.0.0.1:{0}" }}\n'
            table += early_data(PROGRAM) if self.offers_early_data else ""
            (home / "host.toml").write_text("".join(map(table.format, ports)))
            self._launch("host", home, ["--config", str(home / "host.toml")])
        return [_await_addresses(home, ports) for home, ports in zip(homes, backends)]

    def start_clients(self, socks_ports: Sequence[int]) -> None:
        logs = []
        for port in socks_ports:
            home = self._new_home("client")
            http = FIRST_HTTP_PORT + self._nodes
            self._launch("client", home, [f"--socks=127.0.0.1:{port}", f"--http=127.0.0.1:{http}"])
            logs.append(home / "log")
        ready = re.compile("^ready$", re.M)
        wait_until(lambda: all(ready.search(log.read_text()) for log in logs), 180, "the clients")

    def _new_home(self, role: Role) -> Path:
        self._nodes += 1
        home = self.folder / f"{role}{self._nodes}"
        home.mkdir(mode=0o700)
        return home

    def _flags(self, role: str) -> list[str]:
        pairs = [setting.partition(":") for setting in self.settings]
        return [flag for name, _, flags in pairs if name == role for flag in shlex.split(flags)]

    def _launch(self, role: Role, home: Path, flags: list[str]) -> None:
        common = ["--network", str(self._file), "--state", str(home / "state")]
        command = [str(PROGRAM), COMMANDS[role], *common, *flags, *self._flags(role)]
        self.spawn(role, command, home / "log")


def _addresses(endpoint: Endpoint) -> list[str]:
    return [f"--listen=127.0.0.1:{endpoint.listen}", f"--advertise=127.0.0.1:{endpoint.advertise}"]


def _output(*arguments: str) -> str:
    result = subprocess.run([PROGRAM, *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(result.stderr)
    return result.stdout


def status_of(home: Path) -> Any:
    """While the daemon is starting, this is an error object."""
    command = [str(PROGRAM), "status", "--json", "--state", str(home / "state")]
    return json.loads(subprocess.run(command, capture_output=True).stdout)


def _usable(home: Path) -> bool:
    status = status_of(home)
    return bool(status.get("healthy") and status.get("usable", True))


def _await_addresses(home: Path, ports: Sequence[int]) -> list[str]:
    def addresses() -> dict[str, str]:
        return {each["name"]: each["address"] for each in status_of(home).get("services", [])}

    wait_until(lambda: len(addresses()) == len(ports), 60, f"the addresses of {home.name}")
    known = addresses()
    return [known[f"s{port}"] for port in ports]
