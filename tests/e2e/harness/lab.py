"""Makes what a test needs, and takes it all down afterwards."""

import itertools
import json
import tempfile
from collections.abc import Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, TypeVar

from .backends import Backend, Handler, Site
from .daemons import Client, Daemon, Host
from .ports import reserve_ports
from .program import run
from .testnet import Network

Ports = Mapping[int, Backend | str]
SomeDaemon = TypeVar("SomeDaemon", bound=Daemon)

_ROOM_FOR_ADDED_RELAYS = 24


class Lab(ExitStack):
    """Extra positional arguments are flags. `prefix=` (such as faketime) and `env=` go to Daemon.

    On leaving, every process is stopped, and a crash or a sanitizer's report in any log fails.
    """

    def __init__(self, root: Path) -> None:
        super().__init__()
        self._root = root
        self._numbers = itertools.count(1)

    def folder(self, name: str) -> Path:
        path = self._root / f"{name}{next(self._numbers)}"
        path.mkdir()
        return path

    def port(self, count: int = 1) -> int:
        """The first of `count` free ports in a row."""
        return reserve_ports(count, self)

    def network(
        self, *flags: object, relays: int = 16, authorities: int = 4, **options: Any
    ) -> Network:
        """A usable network of this test's own, such as `lab.network("--period", "60s")`."""
        network = Network(self.folder("network"))
        base = self.port(relays + authorities + _ROOM_FOR_ADDED_RELAYS)
        size = ["--relays", relays, "--authorities", authorities, "--base-port", base]
        run("testnet", "up", network.folder, *size, *flags, **options)
        self.callback(network.close)
        return network

    def backend(self, handler: Handler, unix: bool = False) -> Backend:
        # A socket's path must be short, which those under the test's folder are not.
        folder = self.enter_context(tempfile.TemporaryDirectory()) if unix else None
        backend = Backend(handler, Path(folder) / "socket" if folder else self.port())
        self.callback(backend.stop)
        return backend

    def site(self, pages: dict[str, bytes], unix: bool = False) -> Backend:
        """An HTTP server. Uploads appear in `pages`."""
        return self.backend(Site(pages), unix)

    def daemon(
        self, command: str, *flags: object, folder: Path | None = None, **more: Any
    ) -> Daemon:
        return self.own(Daemon(folder or self.folder(command), [command, *flags], **more))

    def host(self, network: Network, ports: Ports, *flags: object, **more: Any) -> Host:
        """One service. Reading `address` waits until it is reachable."""
        pairs = [f"--port={port}={_target(backend)}" for port, backend in ports.items()]
        if _any_unix(ports) and "--framed" not in flags:
            pairs.append("--framed")
        arguments = ["serve", "--network", network.file, *pairs, *flags]
        return self.own(Host(self.folder("host"), arguments, **more))

    def host_many(
        self, network: Network, services: Mapping[str, Ports], *flags: object, **more: Any
    ) -> Host:
        """Named services, from a file "host.toml" beside the state folder. See `address_of`."""
        config = self.folder("host") / "host.toml"
        config.write_text("".join(_service_table(*service) for service in services.items()))
        arguments = ["serve", "--network", network.file, "--config", config, *flags]
        return self.own(Host(config.parent, arguments, **more))

    def client(self, network: Network, *flags: object, wait: bool = True, **more: Any) -> Client:
        arguments = ["client", "--network", network.file, *flags]
        port = self.port(2)
        client = self.own(Client(self.folder("client"), arguments, port, **more))
        if wait:
            client.wait_until_ready()
        return client

    def own(self, daemon: SomeDaemon) -> SomeDaemon:
        """Takes over a daemon that was started directly."""
        self.callback(daemon.close)
        return daemon


def _target(backend: Backend | str) -> str:
    return backend if isinstance(backend, str) else backend.target


def _any_unix(ports: Ports) -> bool:
    return any(_target(backend).startswith("unix:") for backend in ports.values())


def _service_table(name: str, ports: Ports) -> str:
    pairs = ", ".join(f"{port} = {json.dumps(_target(to))}" for port, to in ports.items())
    framed = "framed = true\n" if _any_unix(ports) else ""
    return f"[[service]]\nname = {json.dumps(name)}\n{framed}ports = {{ {pairs} }}\n"
