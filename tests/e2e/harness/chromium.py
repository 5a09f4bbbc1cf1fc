"""Headless Chromium, driven through its debugging pipe."""

import itertools
import json
import os
import socket
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .lab import Lab
from .program import PATIENCE, eventually

_QUIET = "--no-first-run --disable-background-networking --disable-component-update --disable-sync"
_REPORTING = """#!/usr/bin/python3
import os, socket, sys
pipe = socket.socket(socket.AF_UNIX)
pipe.connect("{socket}")
os.dup2(pipe.fileno(), 0)
os.execvp("sh", ["sh", "-c", 'exec "$@" 3<&0 4<&0 </dev/null', "sh", "/usr/bin/chromium",
                 "--headless", "--remote-debugging-pipe", *sys.argv[1:]])
"""


class Tab:
    """The first tab of the Chromium at that debugging pipe. Pages' scripts run only if asked."""

    def __init__(self, pipe: socket.socket, scripts: bool = False) -> None:
        self._pipe = pipe
        pipe.settimeout(5 * PATIENCE)
        self._numbers = itertools.count(1)
        self._unread = b""
        self._session: dict[str, str] = {}
        pages = [{"type": "page"}]
        tabs = eventually(lambda: self.call("Target.getTargets", filter=pages)["targetInfos"])
        tab = tabs[0]["targetId"]
        self._session = self.call("Target.attachToTarget", flatten=True, targetId=tab)
        self.call("Emulation.setScriptExecutionDisabled", value=not scripts)

    def call(self, method: str, **parameters: object) -> Any:
        """Its result, which is empty if it failed."""
        request = {"id": next(self._numbers), "method": method, "params": parameters}
        self._pipe.sendall(json.dumps(request | self._session).encode() + b"\0")
        while True:
            while b"\0" not in self._unread:
                received = self._pipe.recv(1 << 20)
                assert received, "Chromium has ended"
                self._unread += received
            line, _, self._unread = self._unread.partition(b"\0")
            if (message := json.loads(line)).get("id") == request["id"]:
                return message.get("result", {})

    def evaluate(self, expression: str) -> Any:
        return self.call("Runtime.evaluate", expression=expression).get("result", {})

    def open(self, url: str) -> None:
        self.call("Page.navigate", url=url)
        eventually(lambda: self.evaluate("document.readyState").get("value") == "complete", url)

    def text(self) -> str:
        """With that of its frames."""
        frames = "[window, ...Array.from(frames)].map(it => it.document.body.innerText).join(' ')"
        return str(self.evaluate(frames).get("value", ""))

    def choose_files(self, selector: str, files: Iterable[Path]) -> None:
        element = self.evaluate(f"document.querySelector({selector!r})")["objectId"]
        self.call("DOM.setFileInputFiles", objectId=element, files=[str(file) for file in files])

    def click(self, selector: str) -> None:
        self.evaluate(f"document.querySelector({selector!r}).click()")

    def type(self, text: str) -> None:
        """Into whatever has the focus."""
        self.call("Input.insertText", text=text)

    def press(self, *keys: str) -> None:
        for key in keys:
            code, text = {"Tab": (9, ""), "Enter": (13, "\r")}[key]
            which = {"key": key, "windowsVirtualKeyCode": code}
            self.call("Input.dispatchKeyEvent", type="keyDown", text=text, **which)
            self.call("Input.dispatchKeyEvent", type="keyUp", **which)

    def use_small_screen(self) -> None:
        screen = {"width": 320, "height": 568, "deviceScaleFactor": 1, "mobile": False}
        self.call("Emulation.setDeviceMetricsOverride", **screen)

    def fits_the_screen(self) -> bool:
        wide = "document.documentElement.scrollWidth > document.documentElement.clientWidth"
        return self.evaluate(wide)["value"] is False

    def await_focus(self, element: str) -> None:
        eventually(lambda: self.evaluate("document.activeElement.id").get("value") == element)


class Chromium(Tab):
    def __init__(self, lab: Lab, *flags: str, scripts: bool = False) -> None:
        profile = lab.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        words = ["chromium", "--headless", "--remote-debugging-pipe", f"--user-data-dir={profile}"]
        words += [*_QUIET.split(), "--disable-features=HttpsUpgrades", *flags, "about:blank"]
        words += ["--no-sandbox"] * (os.geteuid() == 0)
        pipe, theirs = socket.socketpair()
        lab.enter_context(pipe)
        with theirs:
            command = ["sh", "-c", 'exec "$@" 3<&0 4<&0 </dev/null', "sh", *words]
            process = subprocess.Popen(command, stdin=theirs, stderr=subprocess.DEVNULL)
        lab.enter_context(process)
        lab.callback(process.terminate)
        super().__init__(pipe, scripts)


class Windows:
    """A `program` for `browse` to start as its browser, which gives the test each window."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab
        self.folder = Path(lab.enter_context(tempfile.TemporaryDirectory()))
        self.program = self.folder / "chromium"
        self.program.write_text(_REPORTING.format(socket=self.folder / "socket"))
        self._listener = lab.enter_context(socket.socket(socket.AF_UNIX))
        self._listener.bind(str(self.folder / "socket"))
        self._listener.listen()
        self._listener.settimeout(PATIENCE)
        for path in (self.folder, *self.folder.iterdir()):
            path.chmod(0o777)

    def next(self, scripts: bool = False) -> Tab:
        """That browser ends with the lab, as its pipe is closed."""
        return Tab(self._lab.enter_context(self._listener.accept()[0]), scripts)
