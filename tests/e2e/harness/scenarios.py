"""Running the rig."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from .program import ROOT, assert_no_crash

RIG = ROOT / "scripts/rig"

needs_namespaces = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0
    or not Path("/dev/net/tun").exists(),
    reason="needs root and TUN devices",
)


def rig(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([RIG, *map(str, arguments)], capture_output=True, text=True)


def report_of(*arguments: object) -> Any:
    result = rig(*arguments)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert result.returncode == (not report["passed"])
    return report


def play(folder: Path, scenario: object, *flags: object) -> Any:
    """Runs it here, and returns its report."""
    report = report_of("run", scenario, "--folder", folder, *flags)
    for log in folder.glob("logs/*.log"):
        assert_no_crash(log.read_text(errors="replace"), log)
    return report
