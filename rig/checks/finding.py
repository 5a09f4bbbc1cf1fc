"""What one rule made of a log."""

from collections import Counter
from dataclasses import dataclass, field

from .events import Event


@dataclass
class Finding:
    cases: int = 0
    """How often the promise applied, and so could have been seen to break."""
    notes: Counter[str] = field(default_factory=Counter)
    violations: list[tuple[str, Event]] = field(default_factory=list)

    def judge(self, event: Event, **wrongs: object) -> None:
        """One case, which is a violation of each kind whose value is true."""
        self.cases += 1
        self.violations += [(name, event) for name, wrong in wrongs.items() if wrong]

    def note(self, text: str, applies: object = True) -> None:
        self.notes[text] += bool(applies)
