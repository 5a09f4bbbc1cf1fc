"""Runs ../shared/yardstick as it is, with our adapter and our further scenarios."""

import importlib
import importlib.util
import runpy
import sys
from pathlib import Path

from .. import Refused


def run(command: str) -> int:
    """Its modules are imported only now, since nothing else in the rig needs it to be there."""
    harness = importlib.util.find_spec("harness")
    if not harness or not harness.origin:
        raise Refused("the yardstick must be in ../shared/yardstick, beside this checkout")
    if command == "table":
        return int(importlib.import_module(".table", __name__).main())
    sys.modules["harness.lanternhouse"] = importlib.import_module(".adapter", __name__)
    scenarios = importlib.import_module("harness.scenarios").SCENARIOS
    for name in "everyday", "costs", "critical_path":
        scenarios |= importlib.import_module(f".{name}", __name__).SCENARIOS
    runpy.run_path(str(Path(harness.origin).parents[1] / "measure"), run_name="__main__")
    return 0
