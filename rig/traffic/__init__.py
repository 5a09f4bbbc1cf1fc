"""The requests that a run makes, and both of their ends."""
