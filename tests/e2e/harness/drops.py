"""`share` and `receive`."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .daemons import Client, Daemon
from .lab import Lab
from .program import eventually
from .testnet import Network


def start(
    lab: Lab,
    network: Network,
    folder: Path,
    *words: object,
    prefix: Sequence[str] = (),
    **more: Any,
) -> tuple[Daemon, str]:
    """The command, run in that folder, and its address."""
    arguments = [*words, "--network", network.file]
    inside = [*prefix, "env", "-C", str(folder)]
    daemon = lab.own(Daemon(lab.folder("site"), arguments, inside, **more))
    url = eventually(daemon.lines, "the URL")[0]
    assert re.fullmatch(r"http://\w{56}\.lantern/", url)
    return daemon, str(urlsplit(url).hostname)


def status_of(client: Client, address: str, path: str, *options: object) -> int:
    words = ["--path-as-is", "-o", "/dev/null", "-w", "%{http_code}", *options]
    return int(client.curl(f"http://{address}{path}", *words).stdout)


def after(command: str) -> list[str]:
    """A prefix that first runs a shell command, with mounts of its own."""
    return ["unshare", "--mount", "sh", "-c", command + ' && exec "$@"', "sh"]
