"""What all the machines in this process share: the plan, the clock, the log and the software."""

import asyncio
import math
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

from .log import Log, Recorder
from .plan import K, Plan
from .scenario import Scenario, Table
from .script import Script

if TYPE_CHECKING:
    from .software import Software
    from .station import Station

DRAIN = 40
"""Seconds for the last requests to end."""
PERIOD_SLACK = 0.04


def fit_clock(scenario: Scenario, earliest: int) -> tuple[int, int]:
    """Time 0 and the period. One that is a little longer brings the rollover much sooner."""
    rollover, slack = scenario.rollover_s, int(scenario.period_s * PERIOD_SLACK)
    if rollover is None:
        return earliest, scenario.period_s
    periods = range(scenario.period_s, scenario.period_s + slack + 1)
    return min((earliest + -(earliest + rollover) % period, period) for period in periods)


@dataclass
class Run:
    name: str
    table: Table
    plan: Plan
    script: Script
    seed: int
    software: "Software"
    folder: Path
    origin: int
    """Time 0, in seconds since 1970."""
    period: int
    end_s: float
    """When the traffic stops. A storm that is over brings it forward."""
    stations: dict[int, "Station"] = field(default_factory=dict)
    seats: dict[int, list[str]] = field(default_factory=dict)
    """By service, as the last fetch here that succeeded gave them."""
    acknowledged: dict[int, float] = field(default_factory=dict)
    """By service, when a host here last showed an acknowledgement."""

    def __post_init__(self) -> None:
        self.logs = self.folder / "logs"
        self.logs.mkdir(parents=True, exist_ok=True)
        self.log = Log(self.folder)
        self.recorder = Recorder(self.log, None)

    @property
    def scenario(self) -> Scenario:
        return self.plan.scenario

    def now(self) -> float:
        return time.time() - self.origin

    async def sleep_until(self, at_s: float) -> None:
        if math.isfinite(at_s) or at_s < 0:
            await asyncio.sleep(max(0, at_s - self.now()))
        else:
            await asyncio.Event().wait()

    async def until_traffic_ends(self) -> None:
        while self.now() < self.end_s:
            await asyncio.sleep(min(0.5, self.end_s - self.now()))

    async def next_slice(self) -> int:
        """Waits for the present slice to end, and returns when it began."""
        length = self.scenario.rig.slice_s
        at_s = math.floor((self.now() + 0.01) / length) * length
        await self.sleep_until(at_s + length)
        return at_s

    def describe(self, shaped: bool) -> None:
        """With this event a log needs nothing else to be judged."""
        steps = self.script.steps
        scenes = {step.fault.name: step.at_s for step in reversed(steps) if step.fault.name}
        last = [step.until_s if math.isfinite(step.until_s) else step.at_s for step in steps]
        scenes = dict(sorted(scenes.items(), key=lambda scene: scene[1]))
        self.recorder.note(
            "network",
            name=self.name,
            scenario=self.table,
            software=self.software.describe(),
            shaped=shaped,
            seed=self.seed,
            period=self.period,
            k=K,
            origin=self.origin,
            size=len(self.plan.machines),
            nodes={node.name: node.machine.number for node in self.plan.nodes.values()},
            endpoints={node.endpoint: node.name for node in self.plan.of_role("relay")},
            lasting=[
                node.name
                for node in self.plan.nodes.values()
                if not node.is_crowd and node.start_s < 0 and node.name not in self.script.gone
            ],
            scenes=scenes | {"calm": max(last, default=0)},
            script=[step.describe() for step in steps],
        )
