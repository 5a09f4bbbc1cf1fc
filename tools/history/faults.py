"""The faults. Each harms the network for a while, and then brings every node back."""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack

from lab import Lab, Node, kill, start
from record import Recorder

RECOVERY_SECONDS = 45


class Faults:
    """`stretch` scales how long each fault lasts."""

    def __init__(self, lab: Lab, recorder: Recorder, seed: int, stretch: float) -> None:
        self._lab = lab
        self._recorder = recorder
        self._seed = seed
        self._random = random.Random(seed)
        self._stretch = stretch
        self._k = recorder.k
        self._n = 2 * recorder.k - 1
        self._relays = lab.named("relay")
        self._authorities = lab.named("authority")
        self._count = 0

    async def inflict(self, name: str) -> None:
        # Keys and so seats differ between runs. This keeps one fault's draws from moving the next.
        self._count += 1
        self._random.seed(f"{self._seed} {self._count}")
        with self._lab.history.during("fault", name=name):
            await FAULTS[name](self)
        # An arc that lost k disks is without a quorum until its ring, and the next, have expired.
        await self._recover(2 * self._recorder.period if name == "wipe_arc" else 0)

    async def kill_seats(self) -> None:
        await self._outage(self._seats(self._k - 1))

    async def kill_arc(self) -> None:
        await self._outage(self._seats(self._random.randint(self._k, self._n)))

    async def kill_third(self) -> None:
        await self._outage(self._random.sample(self._relays, len(self._relays) * 3 // 10))

    async def freeze_seats(self) -> None:
        await self._freeze(self._seats(self._k - 1))

    async def freeze_arc(self) -> None:
        await self._freeze(self._seats(self._random.randint(self._k, self._n)))

    async def cut_seats(self) -> None:
        with self._lab.partition(self._seats(self._k - 1)):
            await self._hold()

    async def split(self) -> None:
        """A client is left with some seats and authorities, while hosts publish elsewhere."""
        seats = self._seats(self._random.randint(self._k - 1, self._k))
        others = self._random.sample(self._relays, len(self._relays) // 5)
        authorities = self._random.sample(self._authorities, self._random.randint(1, 2))
        clients = [self._random.choice(self._lab.named(role)) for role in ("client", "fresh")]
        with self._lab.partition([*seats, *others, *authorities, *clients]):
            await self._hold()

    async def old_disks(self) -> None:
        seats = self._seats(self._k - 1)
        await self._roll_back(seats, seats)

    async def empty_disks(self) -> None:
        await self._wipe(self._seats(self._k - 1))

    async def wipe_arc(self) -> None:
        await self._wipe(self._seats(self._random.randint(self._k, self._n)))

    async def wipe_in_turn(self) -> None:
        """Every seat loses its disk, so a dead service's descriptor lives by catching up alone."""
        for seat in self._seats(self._n, dead=True):
            kill([seat])
            seat.restore({})
            start([seat])
            await self._recover()

    async def full_disks(self) -> None:
        seats = self._seats(self._random.randint(self._k - 1, self._n))
        others = [self._random.choice(self._lab.named(r)) for r in ("authority", "host", "client")]
        with ExitStack() as disks:
            for node in [*seats, *others]:
                disks.enter_context(node.disk.full())
            await self._hold()
            kill(seats[:1])
            start(seats[:1])
            await self._hold(0.3)

    async def restart_all(self) -> None:
        await self._outage([*self._relays, *self._authorities], 0.3)

    async def restart_all_with_old_disks(self) -> None:
        await self._roll_back(self._seats(self._k - 1), [*self._relays, *self._authorities])

    async def kill_authority(self) -> None:
        await self._outage([self._random.choice(self._authorities), *self._seats(1)])

    async def cut_authority(self) -> None:
        with self._lab.partition([self._random.choice(self._authorities), *self._seats(1)]):
            await self._hold()

    async def wipe_authority(self) -> None:
        await self._wipe([self._random.choice(self._authorities)])

    async def kill_authorities(self) -> None:
        """Across two rollovers."""
        kill(self._authorities)
        await asyncio.sleep(2.1 * self._recorder.period)
        start(self._authorities)

    async def late_ring(self) -> None:
        """The authorities miss an announcement, and return while the last period is in force."""
        period = self._recorder.period
        await asyncio.sleep((0.4 * period - time.time()) % period)
        kill(self._authorities)
        await asyncio.sleep(self._random.uniform(0.55, 0.7) * period)
        start(self._authorities)

    async def move_host(self) -> None:
        """A host comes back with an old state folder, or with its keys alone."""
        host = self._random.choice(self._lab.named("host"))
        files = host.snapshot() if self._random.random() < 0.5 else {}
        await self._hold(0.3)
        kill([host])
        host.restore(files)
        start([host])

    def _seats(self, count: int, dead: bool = False) -> list[Node]:
        """Of one arc that is in use."""
        recorder = self._recorder
        known = list(recorder.seats)
        addresses = [each for each in recorder.recent_addresses() if each in known] or known
        # Short-lived services are the last to have become known.
        address = addresses[-1] if dead else random.choice(addresses)
        seats = [relay for relay in self._relays if relay.id in recorder.seats[address]]
        return self._random.sample(seats, count)

    async def _hold(self, share: float = 1) -> None:
        """From too short to be noticed to long enough for a seat to be removed."""
        await asyncio.sleep(self._random.uniform(2, 40) * self._stretch * share)

    async def _outage(self, nodes: Sequence[Node], share: float = 1) -> None:
        kill(nodes)
        await self._hold(share)
        start(nodes)

    async def _freeze(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            node.signal(signal.SIGSTOP)
        await self._hold()
        for node in nodes:
            node.signal(signal.SIGCONT)

    async def _wipe(self, nodes: Sequence[Node]) -> None:
        kill(nodes)
        for node in nodes:
            node.restore({})
        await self._hold(0.1)
        start(nodes)

    async def _roll_back(self, seats: Sequence[Node], restarted: Sequence[Node]) -> None:
        copies = [seat.snapshot() for seat in seats]
        await self._hold(0.4)
        kill(restarted)
        for seat, files in zip(seats, copies):
            seat.restore(files)
        start(restarted)

    async def _recover(self, extra_seconds: float = 0) -> None:
        """Seats that never became sure again would excuse every failure, so this has a limit."""
        with self._lab.history.during("recovery", waiting=[]) as recovery:
            for _ in range(int(RECOVERY_SECONDS + extra_seconds)):
                await asyncio.sleep(1)
                waiting = [r.name for r in self._relays if not self._recorder.is_sure(r.state)]
                for node in self._authorities:
                    if not await node.until(lambda status: status["healthy"], 0.1):
                        waiting.append(node.name)
                if not waiting:
                    return
            recovery["waiting"] = waiting


FAULTS: dict[str, Callable[[Faults], Awaitable[None]]] = {
    name: method
    for name, method in vars(Faults).items()
    if not name.startswith("_") and name != "inflict"
}
