"""Networks of the hostile relays that tests/relays builds."""

import json
import os
from pathlib import Path
from typing import Any

from .lab import Lab
from .program import BINARY

ROGUE = BINARY.parent / "tests" / "rogue"


class Orders:
    """What rogue processes are told, and what they record. `first` are given now."""

    def __init__(self, lab: Lab, **first: Any) -> None:
        assert ROGUE.exists(), f"{ROGUE} is built by scripts/test"
        self._folder = lab.folder("orders")
        self._read = 0
        (self._folder / "record").touch()
        for name, value in first.items():
            self.order(name, value)
        self._env = {**os.environ, "LH_ROGUE": str(self._folder)}

    def as_rogue(self) -> dict[str, Any]:
        """Options that make a Lab's daemon take orders too."""
        return {"prefix": ["sh", "-c", 'shift; exec "$0" "$@"', ROGUE], "env": self._env}

    def order(self, name: str, value: Any = True) -> None:
        draft = self._folder / "draft"
        draft.write_text(json.dumps(value))
        draft.replace(self._path(name))

    def withdraw(self, name: str) -> None:
        self._path(name).unlink(missing_ok=True)

    def pending(self, name: str) -> bool:
        return self._path(name).exists()

    def events(self) -> list[dict[str, Any]]:
        """What the relays have recorded since the last call."""
        with (self._folder / "record").open("rb") as record:
            record.seek(self._read)
            whole = record.read().rpartition(b"\n")[0]
        self._read += len(whole) + bool(whole)
        return [json.loads(line) for line in whole.splitlines()]

    def _path(self, name: str) -> Path:
        return self._folder / name


class Rogues(Orders):
    """A network whose relays are honest until they are given an order."""

    def __init__(self, lab: Lab, *flags: object, relays: int = 12, **first: Any) -> None:
        super().__init__(lab, **first)
        self.network = lab.network(*flags, relays=relays, executable=ROGUE, env=self._env)
