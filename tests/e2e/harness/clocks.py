"""Wrong clocks. The rig makes wrong wall clocks in the same way."""

from pathlib import Path

from rig.process import wrong_by

__all__ = ["jumping", "wrong_by"]


def jumping(file: Path) -> dict[str, str]:
    """Every clock, the boot clock too, is ahead by what the file says, such as "+86400"."""
    file.write_text("+0")
    settings = wrong_by(0) | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    del settings["FAKETIME"]
    return settings | {"FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_CACHE_DURATION": "1"}
