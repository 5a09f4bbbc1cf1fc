"""Wrong wall clocks, as the rig makes them."""

from rig.process import wrong_by

__all__ = ["wrong_by"]
