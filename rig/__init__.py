"""Runs a scenario on real processes, on one machine or many, into one event log: README.md."""

import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = Path(os.environ.get("LANTERNHOUSE", ROOT / "build/lanternhouse")).resolve().parent
SWITCH = (BUILD if BUILD.is_relative_to(ROOT) else ROOT / "build") / "tools/switch"
"""This checkout's, whichever build is under test."""


class Refused(Exception):
    """What was asked for cannot be run. The message says why."""
