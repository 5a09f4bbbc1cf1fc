"""`share` and `receive`."""

import os
import re
import shutil
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

from .daemons import Client, Daemon
from .lab import Lab
from .program import eventually
from .socks import read_exactly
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


def link_to(client: Client, address: str, name: str) -> str:
    """The path by which the first page offers that file."""
    page = client.get(address).decode()
    [link] = re.findall(f'href="([^"]+)" download="{re.escape(name)}"', page)
    return str(link)


def cut_download(client: Client, address: str, name: str, user: str | None = None) -> None:
    """Asks for a file, and resets the connection once its first byte has come."""
    with client.connect(address, user=user) as stream:
        stream.sendall(f"GET /{name} HTTP/1.1\r\n\r\n".encode())
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            head += read_exactly(stream, 1)
        stream.recv(1, socket.MSG_PEEK)


def after(command: str) -> list[str]:
    """A prefix that first runs a shell command, with mounts of its own."""
    return ["unshare", "--mount", "sh", "-c", command + ' && exec "$@"', "sh"]


def through_fuse(lab: Lab, folder: Path) -> Path:
    """The folder as NFS or a stick would show it: no unnamed files, and no flags in a rename."""
    if not shutil.which("bindfs") or os.geteuid() != 0 or not os.path.exists("/dev/fuse"):
        pytest.skip("needs root, FUSE and bindfs")
    stick = lab.folder("stick")
    subprocess.run(["bindfs", folder, stick], check=True)
    lab.callback(subprocess.run, ["umount", "--lazy", stick], check=True)
    return stick
