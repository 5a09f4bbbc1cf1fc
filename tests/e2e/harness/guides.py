"""Runs what a page of docs/guides tells its reader to run."""

import os
import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .program import BINARY, PATIENCE, ROOT, assert_no_crash

_PART = re.compile(r"^## ([^\n]+)|^```\w*\n(.*?)^```", re.MULTILINE | re.DOTALL)


class Guide:
    """Hands out each section's code blocks in order, with `words` replaced by the test's own."""

    def __init__(self, page: str, folder: Path, words: Mapping[str, object]) -> None:
        self.words = dict(words)
        self.env = {**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
        # What to run its commands under, such as a Machine's prefix.
        self.prefix: list[str] = []
        self._folder = folder
        self._blocks: dict[str, list[str]] = {"": []}
        section = ""
        for heading, block in _PART.findall((ROOT / "docs/guides" / page).read_text()):
            if heading:
                section = heading
            else:
                self._blocks.setdefault(section, []).append(block)

    def take(self, section: str) -> str:
        pattern = "|".join(map(re.escape, self.words)) or "(?!)"
        return re.sub(pattern, lambda word: str(self.words[word[0]]), self._blocks[section].pop(0))

    def untaken(self) -> list[str]:
        return [block for blocks in self._blocks.values() for block in blocks]

    def write(self, section: str) -> Path:
        """Save the next block where the comment on its first line says."""
        text = self.take(section)
        path = self._folder / text.splitlines()[0].removeprefix("# ")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def run(self, section: str, input: str = "") -> str:
        """Run the next block, which must succeed, and return its output."""
        script = self.take(section)
        result = subprocess.run(
            [*self.prefix, "bash", "-ec", script],
            input=input,
            capture_output=True,
            text=True,
            cwd=self._folder,
            env=self.env,
            timeout=5 * PATIENCE,
        )
        assert_no_crash(result.stderr, script)
        assert result.returncode == 0, f"{script}\n{result.stderr}"
        return result.stdout
