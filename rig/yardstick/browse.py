"""A page of 83 requests and 4.3 MB in each real browser, and then the site's next pages."""

import json
import os
import queue
import shutil
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness.network import Network
from harness.rig import Setup, running
from harness.visits import Service

from .adapter import PROGRAM, Lanternhouse

BROWSERS = "firefox-esr", "chromium"
PAGES, PAUSE_S, PATIENCE_S = 3, 5, 120
SHEETS, SCRIPTS, FONTS, IMAGES = 6, 16, 4, 56
# A round trip is 0.35 s, so requests that come closer together than this left together.
WAVE_S = 0.2
KINDS = {
    "page": ("text/html", 60_000),
    "sheet": ("text/css", 40_000),
    "script": ("text/javascript", 70_000),
    "font": ("font/woff2", 45_000),
    "image": ("image/svg+xml", 48_000),
}
REPORT = """<script>onload = () => {{
  const [navigation] = performance.getEntriesByType("navigation");
  fetch(`/took/${{navigation.responseStart}},${{performance.now()}}`, {{cache: "no-store"}});
  setTimeout(() => location = "/page/{next}", {pause_ms});
}}</script>"""


def _text(kind: str, name: str) -> str:
    """Pages share all but their images. A font is found only once its sheet has come."""
    if kind == "page":
        return "".join(
            [
                '<!doctype html><link rel="icon" href="data:,">',
                *(f'<link rel="stylesheet" href="/sheet/{i}">' for i in range(SHEETS)),
                *(f'<script defer src="/script/{i}"></script>' for i in range(SCRIPTS)),
                *(f'<p style="font-family: f{i}">Text</p>' for i in range(FONTS)),
                *(f'<img src="/image/{name}-{i}">' for i in range(IMAGES)),
                REPORT.format(next=int(name) + 1, pause_ms=1000 * PAUSE_S),
            ]
        )
    if kind == "sheet":
        return f"@font-face {{ font-family: f{name}; src: url(/font/{name}) }}"
    if kind == "image":
        return '<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"/>'
    return ""


class _Site(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Pages)
        self.arrivals: list[float] = []
        self.loads: queue.Queue[dict[str, Any]] = queue.Queue()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def loaded(self, first_byte: float, load: float) -> None:
        arrivals, self.arrivals = self.arrivals, []
        waves: list[list[float]] = []
        for arrival in arrivals:
            if not waves or arrival > waves[-1][0] + WAVE_S:
                waves.append([])
            waves[-1].append(arrival)
        sizes = [len(wave) for wave in waves]
        self.loads.put({"first_byte_s": first_byte, "load_s": load, "requests_in_waves": sizes})


class _Pages(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: _Site

    def do_GET(self) -> None:
        _, kind, name = self.path.split("/")
        if kind == "took":
            self.server.loaded(*(round(float(ms) / 1000, 2) for ms in name.split(",")))
        else:
            self.server.arrivals.append(time.monotonic())
        media_type, size = KINDS.get(kind, ("text/plain", 0))
        body = _text(kind, name).encode().ljust(size)
        self.send_response(200)
        self.send_header("Content-Type", media_type)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Cache-Control", "max-age=3600")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


def _command(network: Network, browser: str, url: str, socks: int) -> list[str]:
    """Lanternhouse has `browse`. On another network the browser is just given its SOCKS port."""
    home = network.folder / browser
    home.mkdir()
    if isinstance(network, Lanternhouse):
        (client,) = network.folder.glob("client*")
        headless = home / browser
        headless.write_text(f'#!/bin/sh\nexec {browser} --headless "$@"\n')
        headless.chmod(0o755)
        return [str(PROGRAM), "browse", url, f"--state={client}/state", f"--browser={headless}"]
    if browser == "chromium":
        flags = f"--user-data-dir={home}", f"--proxy-server=socks5://127.0.0.1:{socks}"
        return [browser, "--headless", "--no-sandbox", "--remote-debugging-port=0", *flags, url]
    settings = {
        "network.proxy.type": 1,
        "network.proxy.socks": "127.0.0.1",
        "network.proxy.socks_port": socks,
        "network.dns.blockDotOnion": False,
        "dom.security.https_first": False,
    }
    lines = (f'user_pref("{key}", {json.dumps(value)});\n' for key, value in settings.items())
    Path(home, "user.js").write_text("".join(lines))
    return [browser, "--headless", "--profile", str(home), url]


def browse(setup: Setup) -> dict[str, Any]:
    """Seconds from the start of each navigation to its `load`. The first is a cold visit."""
    sites = {name: _Site() for name in BROWSERS if shutil.which(name)}
    with running(setup, "uniform") as rig:
        (addresses,) = rig.network.start_hosts([[site.server_port for site in sites.values()]])
        # Services that start later are ready no sooner than the sites.
        warm_up: list[Service] = rig.add_hosts(1, 2)[0]
        (socks,) = rig.add_clients(1)
        if rig.sweep([socks], warm_up, rate=2, seconds=PATIENCE_S):
            raise TimeoutError("no service became reachable")
        rig.visit([socks], warm_up, rate=2.5, count=40, timeout=15, fresh=1)
        result = {}
        for (name, site), address in zip(sites.items(), addresses):
            command = _command(rig.network, name, f"http://{address}/page/0", socks)
            with (rig.network.folder / f"{name}.log").open("w") as log:
                browser = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
            try:
                result[name] = [site.loads.get(timeout=PATIENCE_S) for _ in range(PAGES)]
            finally:
                os.killpg(browser.pid, signal.SIGTERM)
                browser.wait()
        return result
