"""Running the binary, and waiting."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("LANTERNHOUSE", ROOT / "build" / "lanternhouse")).resolve()

PATIENCE = 120.0
"""Seconds. Long enough for a sanitized build on two loaded cores; it only bounds a failure."""

_CRASH = re.compile(r"Sanitizer|runtime error:|terminate called|Assertion .* failed")
T = TypeVar("T")


def run(
    *arguments: object, status: int | None = 0, prefix: Sequence[object] = (), **options: Any
) -> subprocess.CompletedProcess[str]:
    """Run a command that ends, and check its exit status unless `status` is None."""
    options.setdefault("timeout", 3 * PATIENCE)
    command = [str(word) for word in (*prefix, BINARY, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", **options)
    assert_no_crash(result.stderr, " ".join(command))
    assert status in (None, result.returncode), f"{command}: {result.returncode}\n{result.stderr}"
    return result


def ask(command: str, state: Path, *arguments: object) -> Any:
    """A daemon's answer as JSON, whether it is a result or a failure."""
    result = run(command, "--state", state, "--json", *arguments, status=None)
    answer = json.loads(result.stdout)
    assert (result.returncode != 0) == ("error" in answer), result
    return answer


def eventually(attempt: Callable[[], T | None], what: str = "", seconds: float = PATIENCE) -> T:
    """Repeat `attempt` until it returns something true, and return that."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"waited {seconds:g} s for {what or attempt}"
        time.sleep(0.1)
    return result


def assert_no_crash(output: str, source: object) -> None:
    if found := _CRASH.search(output):
        start = max(0, found.start() - 500)
        raise AssertionError(f"{source} crashed:\n{output[start:start + 6000]}")


def resident_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024
