"""One fault after another, aimed at arcs in use. Each ends with every node back, and recovered."""

import asyncio
import math
import random
import signal
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import ExitStack, asynccontextmanager, contextmanager
from typing import TYPE_CHECKING

from . import Refused
from .checks.seats import OWED_AFTER
from .checks.timeline import RECOVERY
from .plan import K
from .process import Process, kill_together
from .scenario import Scenario
from .script import Step
from .traffic.comings import discard, mortal_host
from .traffic.directory import fetch, keep_publishing
from .traffic.services import GUESTS
from .watch import is_sure

if TYPE_CHECKING:
    from .local import Local

N = 3 * K - 2
QUORUM = N - K + 1
CALM = 4
MISSED = 8
"""Seconds in which services get a revision acknowledged without the seats that are down."""
LONG = OWED_AFTER + 35
"""Seconds for which seats stay down: until a fetch that is owed without them has time to fail."""
LAST_WORDS = 8
"""How many services publish while the whole network loses its power, or its disks."""


class Storm:
    """Each relay and authority needs a machine of its own, and the traffic needs `fetches`."""

    def __init__(self, local: "Local", step: Step) -> None:
        self._local = local
        self._run = local.run
        self._step = step
        self._random = random.Random()
        self._count = 0
        self._relays = self._of_role("relay")
        self._authorities = self._of_role("authority")

    async def blow(self) -> None:
        run = self._run
        with run.recorder.during("storm", step=self._step.number, complete=False) as storm:
            while not (run.seats and all(relay.id for relay in self._relays)):
                await asyncio.sleep(0.1)
            # The traffic goes on until the last fault is over, and no longer.
            until, run.end_s = min(self._step.until_s, run.end_s), math.inf
            try:
                for name in self._names():
                    if run.now() >= until and not self._step.fault.order:
                        break
                    await asyncio.sleep(CALM * self._step.fault.stretch)
                    print(f"[{run.now():5.0f} s] {name}", file=sys.stderr)
                    await self._inflict(name)
                storm["complete"] = self._count > 0
            finally:
                run.end_s = run.now()

    async def kill_seats(self) -> None:
        await self._outage(self._seats(K - 1))

    async def kill_arc(self) -> None:
        await self._outage(self._seats(self._random.randint(K, N)))

    async def kill_third(self) -> None:
        await self._outage(self._random.sample(self._relays, len(self._relays) * 3 // 10))

    async def freeze_seats(self) -> None:
        await self._freeze(self._seats(K - 1))

    async def freeze_arc(self) -> None:
        await self._freeze(self._seats(self._random.randint(K, N)))

    async def cut_seats(self) -> None:
        await self._cut(self._seats(K - 1))

    async def split(self) -> None:
        """A machine of clients is left with some seats and authorities, while hosts publish."""
        seats = self._seats(self._random.randint(K - 1, K))
        others = self._random.sample(self._relays, len(self._relays) // 5)
        authorities = self._random.sample(self._authorities, self._random.randint(1, 2))
        await self._cut([*seats, *others, *authorities, self._any("client")])

    async def old_disks(self) -> None:
        seats = self._seats(K - 1)
        await self._roll_back(seats, seats)

    async def empty_disks(self) -> None:
        await self._wipe(self._seats(K - 1))

    async def wipe_arc(self) -> None:
        await self._wipe(self._seats(self._random.randint(K, N)))

    async def wipe_in_turn(self) -> None:
        """Every seat loses its disk, so a dead service's descriptor lives by catching up alone."""
        for seat in self._seats(N, dead=True):
            with _down([seat]):
                seat.restore({})
            await self._recover()

    async def full_disks(self) -> None:
        seats = self._seats(self._random.randint(K - 1, N))
        with ExitStack() as disks:
            for process in [*seats, *map(self._any, ("authority", "host", "client"))]:
                disks.enter_context(self._local.disks[process.station.machine.number].full())
            await self._hold()
            await self._outage(seats[:1], 0)
            await self._hold(0.3)

    async def restart_all(self) -> None:
        await self._outage([*self._relays, *self._authorities], 0.3)

    async def restart_all_with_old_disks(self) -> None:
        await self._roll_back(self._seats(K - 1), [*self._relays, *self._authorities])

    async def lose_holders(self) -> None:
        """k-1 seats miss a revision, and return just as k-1 of its holders die."""
        seats = self._seats(N)
        with _down(seats[QUORUM:]):
            await asyncio.sleep(MISSED)
            kill_together(seats[: K - 1])
        await asyncio.sleep(LONG)
        for seat in seats[: K - 1]:
            seat.start()

    async def restart_beside_dead_seats(self) -> None:
        seats = self._seats(K)
        with _down(seats[1:]):
            await self._outage(seats[:1], 0)
            await asyncio.sleep(LONG)

    async def restart_all_but_seats(self) -> None:
        seats = self._seats(self._random.randint(1, K - 1))
        rest = [each for each in [*self._relays, *self._authorities] if each not in seats]
        kill_together([*seats, *rest])
        for process in rest:
            process.start()
        await asyncio.sleep(LONG)
        for seat in seats:
            seat.start()

    async def old_disks_and_a_frozen_holder(self) -> None:
        """All its other holders are frozen too, and the other k-1 seats have missed a revision."""
        seats = self._seats(N)
        old, holders, missing = seats[: K - 1], seats[:QUORUM][-K:], seats[QUORUM:]
        copies = [seat.snapshot() for seat in old]
        with _down(missing):
            await asyncio.sleep(MISSED)
            for holder in holders:
                holder.freeze()
            with _down(old):
                for seat, files in zip(old, copies):
                    seat.restore(files)
        await self._hold()
        for holder in holders:
            holder.send(signal.SIGCONT)

    async def kill_authority(self) -> None:
        await self._outage([self._any("authority"), *self._seats(1)])

    async def cut_authority(self) -> None:
        await self._cut([self._any("authority"), *self._seats(1)])

    async def wipe_authority(self) -> None:
        await self._wipe([self._any("authority")])

    async def kill_authorities(self) -> None:
        """Across two rollovers."""
        with _down(self._authorities):
            await asyncio.sleep(2.1 * self._run.period)

    async def late_ring(self) -> None:
        """The authorities miss an announcement, and return while the last period is in force."""
        period = self._run.period
        await asyncio.sleep((0.4 * period - time.time()) % period)
        with _down(self._authorities):
            await asyncio.sleep(self._random.uniform(0.55, 0.7) * period)

    async def move_host(self) -> None:
        """A host comes back with an old state folder, or with its keys alone."""
        host = self._any("host")
        files = host.snapshot() if self._random.random() < 0.5 else {}
        await self._hold(0.3)
        with _down([host]):
            host.restore(files)

    async def power_cut(self) -> None:
        """For every relay and authority, while services publish that will never repair anything."""
        network = [*self._relays, *self._authorities]
        disks = [self._local.disks[each.station.machine.number] for each in network]
        async with self._last_words() as services:
            for process in network:
                process.send(signal.SIGSTOP)
            for disk in disks:
                disk.cut_power()
            # Acknowledgements that are already on their way still count.
            await asyncio.sleep(0.2)
        with _down(network):
            await asyncio.gather(*(asyncio.to_thread(disk.restore_power) for disk in disks))
        await self._fetch_afresh(services)

    async def all_old_disks(self) -> None:
        """More than the promises cover, so the check must fail."""
        async with self._last_words() as services:
            copies = [relay.snapshot() for relay in self._relays]
            await self._acknowledged_anew(services)
            await self._acknowledged_anew(services)
        with _down(self._relays):
            for relay, files in zip(self._relays, copies):
                relay.restore(files)
        await self._fetch_afresh(services)

    @asynccontextmanager
    async def _last_words(self) -> AsyncIterator[range]:
        """New services publish without pause until the block ends, and then die for good."""
        first = GUESTS + LAST_WORDS * self._count
        services = range(first, first + LAST_WORDS)
        async with mortal_host(self._any("host").station, services) as host:
            publishing = host.station.spawn(keep_publishing(host, services, 0.01))
            await self._acknowledged_anew(services)
            await asyncio.sleep(self._random.uniform(0.2, 2))
            yield services
            publishing.cancel()

    async def _acknowledged_anew(self, services: range) -> None:
        began = time.time()
        while time.time() < began + 2 * RECOVERY:
            await asyncio.sleep(0.1)
            if all(self._run.acknowledged.get(service, 0) > began for service in services):
                return

    async def _fetch_afresh(self, services: range) -> None:
        await self._recover()
        station = self._any("client").station
        client = self._run.software.client(station, "newcomer", next(station.proxy_ports)).start()
        await client.until(lambda status: status["healthy"], RECOVERY)
        await asyncio.sleep(1)
        await asyncio.gather(*(fetch(client, service, fresh=True) for service in services))
        discard(client)

    def _names(self) -> Iterator[str]:
        """With no order given, each fault comes once before any comes again."""
        fault, order = self._step.fault, random.Random(self._run.seed)
        yield from fault.order * fault.rounds
        usual = [name for name in FAULTS if name not in ONLY_IF_ASKED]
        while not fault.order:
            yield from order.sample(usual, len(usual))

    async def _inflict(self, name: str) -> None:
        # Keys and so seats differ between runs. This keeps one fault's draws from moving the next.
        self._count += 1
        self._random.seed(f"{self._run.seed} {self._count}")
        with self._run.recorder.during("scene", action=name):
            await FAULTS[name](self)
        # An arc that lost k disks is without a quorum until its ring, and the next, have expired.
        await self._recover(2 * self._run.period if name == "wipe_arc" else 0)

    def _of_role(self, role: str) -> list[Process]:
        return [each for station in self._run.stations.values() for each in station.of_role(role)]

    def _any(self, role: str) -> Process:
        return self._random.choice(self._of_role(role))

    def _seats(self, count: int, dead: bool = False) -> list[Process]:
        """Of one arc that is in use."""
        run = self._run
        oldest = time.time() - 1.25 * run.period
        recent = [each for each in run.seats if run.acknowledged.get(each, 0) > oldest]
        # Mortals have the highest numbers.
        known = recent or list(run.seats)
        service = max(known) if dead else random.choice(known)
        seats = [relay for relay in self._relays if relay.id in run.seats[service]]
        return self._random.sample(seats, min(count, len(seats)))

    async def _hold(self, share: float = 1) -> None:
        """From too short to be noticed to long enough for a seat to be removed."""
        await asyncio.sleep(self._random.uniform(2, 40) * self._step.fault.stretch * share)

    async def _outage(self, processes: Sequence[Process], share: float = 1) -> None:
        with _down(processes):
            await self._hold(share)

    async def _cut(self, processes: Sequence[Process]) -> None:
        with self._local.cut([process.station.machine for process in processes]):
            await self._hold()

    async def _freeze(self, processes: Sequence[Process]) -> None:
        for process in processes:
            process.freeze()
        await self._hold()
        for process in processes:
            process.send(signal.SIGCONT)

    async def _wipe(self, processes: Sequence[Process]) -> None:
        with _down(processes):
            for process in processes:
                process.restore({})
            await self._hold(0.1)

    async def _roll_back(self, seats: Sequence[Process], restarted: Sequence[Process]) -> None:
        copies = [seat.snapshot() for seat in seats]
        await self._hold(0.4)
        with _down(restarted):
            for seat, files in zip(seats, copies):
                seat.restore(files)

    async def _recover(self, extra_for_relays: float = 0) -> None:
        """Seats that never became sure again would excuse every failure, so this has a limit."""
        network = [*self._relays, *self._authorities]
        due = deadline = time.time() + RECOVERY
        with self._run.recorder.during("recovery", waiting=[]) as recovery:
            while time.time() < deadline:
                await asyncio.sleep(1)
                statuses = await asyncio.gather(*(each.ask("status", 2) for each in network))
                waiting = [
                    process
                    for process, status in zip(network, statuses)
                    if not (is_sure(status) if process.role == "relay" else status.get("healthy"))
                ]
                if not waiting:
                    return
                only_relays = all(process.role == "relay" for process in waiting)
                deadline = due + (extra_for_relays if only_relays else 0)
            recovery["waiting"] = [process.name for process in waiting]


@contextmanager
def _down(processes: Sequence[Process]) -> Iterator[None]:
    kill_together(processes)
    yield
    for process in processes:
        process.start()


FAULTS: dict[str, Callable[[Storm], Awaitable[None]]] = {
    name: method
    for name, method in vars(Storm).items()
    if not name.startswith("_") and name != "blow"
}
ONLY_IF_ASKED = "power_cut", "all_old_disks"


def check_order(scenario: Scenario) -> None:
    for fault in scenario.faults:
        if unknown := set(fault.order) - FAULTS.keys():
            raise Refused(f"a storm has no '{min(unknown)}', but only: {', '.join(FAULTS)}")
        if fault.kind == "storm" and not any(each.kind == "fetches" for each in scenario.traffic):
            raise Refused("a storm needs 'fetches', to know the seats")
