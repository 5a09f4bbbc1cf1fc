"""curl inside `lanternhouse run`, beside curl through SOCKS, in turns on the same network."""

import functools
import statistics
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness.rig import Links, Setup, running
from harness.system import wait_until

from .adapter import PROGRAM, status_of

WAYS = ("socks", "run")
BULK_BYTES = 500 << 20
Fetch = Callable[[str, str, str], float]


class _Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_: Any) -> None:
        pass

    def copyfile(self, source: Any, outputfile: Any) -> None:
        self.connection.sendfile(source)


@contextmanager
def _site(setup: Setup, links: Links) -> Iterator[Fetch]:
    """Gives a function that makes one cold visit, and returns one of curl's figures."""
    with running(setup, links) as rig:
        folder: Path = rig.network.folder
        (folder / "small").write_bytes(bytes(1024))
        with (folder / "large").open("wb") as large:
            large.truncate(BULK_BYTES)
        handler = functools.partial(_Quiet, directory=str(folder))
        server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        ((address,),) = rig.network.start_hosts([[server.server_port]])
        (port,) = rig.add_clients(1)
        (client,), (host,) = folder.glob("client*"), folder.glob("host*")
        wait_until(lambda: status_of(host)["services"][0]["reachable"], 60, "the service")
        users = iter(range(1 << 20))

        def fetch(way: str, page: str, figure: str) -> float:
            curl = ["curl", "-qsSf", "-o", "/dev/null", "-w", f"%{{{figure}}}"]
            if way == "socks":
                curl += ["--proxy", f"socks5h://user{next(users)}:x@127.0.0.1:{port}"]
            else:
                curl = [str(PROGRAM), "run", "--state", str(client / "state"), "--", *curl]
            return float(subprocess.check_output([*curl, f"http://{address}/{page}"]))

        # Until the relays have their links.
        for _ in range(30):
            fetch("socks", "small", "time_starttransfer")
        yield fetch
        server.shutdown()


def _in_turns(fetch: Fetch, count: int, page: str, figure: str) -> dict[str, float]:
    rounds = [[fetch(way, page, figure) for way in WAYS] for _ in range(count)]
    return {way: statistics.median(column) for way, column in zip(WAYS, zip(*rounds))}


def inside(setup: Setup) -> dict[str, Any]:
    """The median first byte at 50 ms, and both that and one stream's speed with no delay."""
    with _site(setup, "uniform") as fetch:
        result = {"first_byte_s": _in_turns(fetch, 30, "small", "time_starttransfer")}
    with _site(setup, "none") as fetch:
        result["first_byte_no_delay_s"] = _in_turns(fetch, 100, "small", "time_starttransfer")
        result["bytes_per_s"] = _in_turns(fetch, 5, "large", "speed_download")
    return result
