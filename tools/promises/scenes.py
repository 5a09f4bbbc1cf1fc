"""The faults of a run, in order. Times are seconds from each machine's first start."""

import dataclasses
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from layout import AUTHORITIES, K, Layout

WARM_UP = 25
RECOVERY = 45
"""How long the network may take to be whole after a fault."""
CALM = 20
DRAIN = 35
COPY_AGE = 20
ON_MACHINES = ("cut", "mute", "deafen", "power")
"""What a machine cannot do to itself. Their targets are machines' numbers."""


@dataclass(frozen=True)
class Fault:
    at: float
    action: str
    targets: Sequence[str | int]
    seconds: float = 0
    aftermath: float = 0
    """How much longer than usual the manual lets the recovery take."""


Scene = tuple[float, list[Fault]]


class Script:
    """Each scene gives its length and its faults."""

    def __init__(self, layout: Layout, seed: int, period: int, names: Sequence[str]) -> None:
        self._layout = layout
        self._period = period
        # The aftermath of losing k disks: their rings last two periods and an allowance.
        self._two_periods = 2.25 * period - RECOVERY
        self.faults: list[Fault] = []
        self.starts: dict[str, float] = {}
        now: float = WARM_UP
        for name in names:
            self._random = random.Random(f"{seed} {name}")
            length, faults = SCENES[name](self)
            self.starts[name] = now
            self.faults += [dataclasses.replace(each, at=now + each.at) for each in faults]
            now += length
        self.faults.sort(key=lambda each: each.at)
        last = max((each.at + each.seconds + each.aftermath for each in self.faults), default=0)
        self.starts["calm"] = now
        self.end = max(now, last + RECOVERY + 5) + CALM

    def _relays(self, share: float) -> list[str]:
        return self._random.sample(self._layout.relays, round(share * len(self._layout.relays)))

    def _seats(self) -> list[str]:
        """As many relays as any arc may lose."""
        return self._random.sample(self._layout.relays, K - 1)

    def _one_of_each(self) -> list[str]:
        roles = self._layout.authorities, self._layout.hosts, self._layout.clients
        return [self._random.choice(role) for role in roles]

    def _machines(self) -> list[int]:
        layout = self._layout
        plain = layout.relay_machines[AUTHORITIES:]
        roles = range(AUTHORITIES), plain, layout.host_machines, layout.client_machines
        return [self._random.choice(role) for role in roles]

    def _old(self, at: float, targets: list[str], seconds: float) -> list[Fault]:
        return [Fault(at - COPY_AGE, "copy", targets), Fault(at, "old", targets, seconds)]

    def flood(self) -> Scene:
        return 35, [Fault(0, "flood", [], 25)]

    def kill(self) -> Scene:
        """With a second flood. These faults are all loud, so even here silence has no excuse."""
        return 40, [
            Fault(0, "flood", [], 25),
            Fault(8, "kill", self._relays(0.25), 22),
            Fault(12, "kill", self._one_of_each(), 8),
        ]

    def freeze(self) -> Scene:
        return 35, [
            Fault(0, "freeze", self._relays(0.2), 27),
            Fault(5, "freeze", self._one_of_each(), 15),
        ]

    def cut(self) -> Scene:
        return 35, [Fault(0, "cut", self._machines(), 25)]

    def one_way(self) -> Scene:
        return 45, [
            Fault(0, "mute", self._machines(), 15),
            Fault(22, "deafen", self._machines(), 15),
        ]

    def power(self) -> Scene:
        machines = self._machines()
        return 30, [Fault(6 * i, "power", [machine], 4) for i, machine in enumerate(machines)]

    def old_disks(self) -> Scene:
        """The last two come back with the rest of the network, when nobody is sure."""
        faults = self._old(COPY_AGE, self._one_of_each(), 2)
        for i in range(3):
            faults += self._old(COPY_AGE + 8 * i, self._seats(), 8 if i == 2 else 1)
        return 65, [*faults, Fault(COPY_AGE + 19, "power", range(self._layout.size), 4)]

    def empty_disks(self) -> Scene:
        """Ends with more than an arc may lose, where a fetch may fail but must not mislead."""
        return 35, [
            Fault(0, "empty", self._seats() + self._one_of_each(), 1),
            Fault(8, "damage", self._seats(), 1),
            Fault(16, "empty", self._seats(), 1),
            Fault(24, "empty", self._relays(0.25), 2, self._two_periods),
        ]

    def no_authorities(self) -> Scene:
        """Across a rollover. A host is cut off for longer than its sessions can wait."""
        return self._period + 15, [
            Fault(0, "kill", self._layout.authorities, self._period + 5),
            Fault(0, "cut", [self._random.choice(self._layout.host_machines)], 65),
            Fault(30, "kill", self._seats(), 10),
        ]

    def starve(self) -> Scene:
        """The relays are short of CPU, so they refuse circuits and clients turn visits away."""
        return 30, [Fault(0, "starve", self._layout.relays, 25)]

    def mixed(self) -> Scene:
        """Faults of several kinds at once, in waves that leave no time to recover."""
        faults = []
        for at in range(0, 200, 20):
            victims = self._relays(0.2) + self._one_of_each()
            for victim in victims:
                action = self._random.choice(["kill", "freeze", "freeze", "empty"])
                start, seconds = self._random.uniform(0, 6), self._random.uniform(0, 13)
                faults.append(Fault(at + start, action, [victim], seconds, self._two_periods))
            action, machines = self._random.choice(ON_MACHINES), self._machines()[1:]
            faults.append(Fault(at + 7, action, machines, self._random.randint(2, 12)))
        return 200, faults

    def control(self) -> Scene:
        """More than the promises cover: every relay's disk goes back. The check must fail."""
        return COPY_AGE + 5, self._old(COPY_AGE, self._layout.relays, 1)


SCENES: dict[str, Callable[[Script], Scene]] = {
    "flood": Script.flood,
    "kill": Script.kill,
    "freeze": Script.freeze,
    "cut": Script.cut,
    "one-way": Script.one_way,
    "power": Script.power,
    "old-disks": Script.old_disks,
    "empty-disks": Script.empty_disks,
    "no-authorities": Script.no_authorities,
    "starve": Script.starve,
    "mixed": Script.mixed,
    "control": Script.control,
}
USUAL = ",".join(name for name in SCENES if name not in ("mixed", "control"))
