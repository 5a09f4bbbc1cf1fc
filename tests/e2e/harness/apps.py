"""Programs that embed the library of the build under test."""

import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from .program import BINARY, PATIENCE, ROOT, assert_no_crash

LIBRARY = BINARY.parent / "liblanternhouse.so.0"


def is_sanitized() -> bool:
    return b"__asan_init" in LIBRARY.read_bytes()


def python_env() -> dict[str, str]:
    env = {**os.environ, "LD_LIBRARY_PATH": str(LIBRARY.parent), "PYTHONPATH": str(ROOT / "python")}
    if is_sanitized():
        # The sanitizers' runtimes must be loaded first, and Python itself leaks.
        names = [f"-print-file-name=lib{name}.so" for name in ("asan", "ubsan", "stdc++")]
        paths = [subprocess.check_output(["g++", name], text=True).strip() for name in names]
        env |= {"LD_PRELOAD": ":".join(paths), "LSAN_OPTIONS": "detect_leaks=0"}
    return env


def run_app(
    folder: Path, network_file: Path, command: Sequence[object], env: dict[str, str] | None = None
) -> str:
    """It must succeed, and leave standard error empty. Returns its output."""
    shutil.copy(network_file, folder / "network.toml")
    words = [str(word) for word in command]
    done = subprocess.run(
        words, cwd=folder, env=env, capture_output=True, text=True, timeout=8 * PATIENCE
    )
    assert_no_crash(done.stderr, words)
    assert (done.returncode, done.stderr) == (0, ""), done.stdout + done.stderr
    return done.stdout


def python_check(
    folder: Path,
    network_file: Path,
    *arguments: object,
    prefix: Sequence[str] = (),
    script: str = "checks.py",
) -> str:
    """Runs a script of tests/library."""
    env = python_env()
    preload = ["env", f"LD_PRELOAD={env.pop('LD_PRELOAD', '')}"]
    command = [*prefix, *preload, sys.executable, ROOT / "tests/library" / script, *arguments]
    return run_app(folder, network_file, command, env)
