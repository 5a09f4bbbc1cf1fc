"""A daemon's control socket."""

import asyncio
import json
from pathlib import Path
from typing import Any

Answer = dict[str, Any]
PATIENCE = 60


class Control:
    """One connection, so that two answers in a row without an error come from one process."""

    def __init__(self, state: Path) -> None:
        self._socket = state / "control.sock"
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def ask(self, command: str, patience: float = PATIENCE, **fields: str) -> Answer:
        try:
            async with asyncio.timeout(patience):
                if not self._streams:
                    self._streams = await asyncio.open_unix_connection(self._socket, limit=1 << 26)
                reader, writer = self._streams
                writer.write(json.dumps({"command": command, **fields}).encode() + b"\n")
                answer: Answer = json.loads(await reader.readuntil())
                return answer
        except (OSError, asyncio.IncompleteReadError) as error:
            self.close()
            return {"error": "no_answer" if isinstance(error, TimeoutError) else "not_running"}

    def close(self) -> None:
        if self._streams:
            self._streams[1].close()
        self._streams = None


async def ask(state: Path, command: str, patience: float = PATIENCE, **fields: str) -> Answer:
    control = Control(state)
    try:
        return await control.ask(command, patience, **fields)
    finally:
        control.close()
