"""The stand-in for a later release that tests/next builds."""

import copy
import os
from pathlib import Path
from typing import Any

from .daemons import Daemon
from .lab import Lab
from .program import BINARY

NEXT = BINARY.parent / "tests" / "next"


class NextRelease:
    """Runs nodes of that build, and collects what they record.

    With `only`, they have dropped this release's versions of links and doors. For `probe`,
    see tests/next/messages.cpp.
    """

    def __init__(self, lab: Lab, only: bool = False, probe: str = "") -> None:
        assert NEXT.exists(), f"{NEXT} is built by scripts/test"
        self._record = lab.folder("next") / "record"
        self._record.touch()
        self.env = {**os.environ, "LH_NEXT_RECORD": str(self._record), "LH_NEXT_PROBE": probe}
        if only:
            self.env["LH_NEXT_ONLY"] = "1"

    def for_run(self) -> dict[str, Any]:
        """Options for `run`, `Lab.network` and `Network.start`."""
        return {"executable": NEXT, "env": self.env}

    def for_daemon(self) -> dict[str, Any]:
        """Options for a Lab's hosts and clients."""
        return {"program": NEXT, "env": self.env}

    def restart(self, daemon: Daemon, program: Path) -> None:
        daemon.stop()
        daemon.command[0], daemon.env = str(program), self.env
        daemon.start()

    def replace(self, host: Daemon, program: Path) -> None:
        """With no outage. `host` then stands for the new process."""
        old = copy.copy(host)
        words = [word for word in host.command[1:] if word != "--replace"]
        host.command, host.env = [str(program), *words, "--replace"], self.env
        host.start()
        assert old.wait() == 0

    def recorded(self, verb: str) -> list[tuple[str, ...]]:
        """The other words of each line that begins with `verb`."""
        lines = self._record.read_text().split("\n")[:-1]
        return [tuple(words[1:]) for words in map(str.split, lines) if words[0] == verb]

    def forget(self) -> None:
        self._record.write_text("")
