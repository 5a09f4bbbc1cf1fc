"""Who runs what, and when. Every machine works this out alike from the same command line."""

import math
from dataclasses import dataclass

SLICE = 10
MOST_CLIENTS_IN_A_PROCESS = 4000
WITNESS_EVERY = 10
CUT_PART = 0.03


@dataclass(frozen=True)
class Plan:
    """The counts and rates are the whole network's."""

    machines: list[str]
    authorities: int
    relays: int
    services: int
    clients: int
    visits: float
    dead: float
    chats: int
    flooded: float
    flood: float
    churn: float
    hosts_each: int
    period: int
    port: int
    begin: int
    duration: int

    @property
    def end(self) -> int:
        return self.begin + self.duration

    @property
    def rollovers(self) -> range:
        return range(math.ceil(self.begin / self.period) * self.period, self.end, self.period)

    def authority_machine(self, number: int) -> int:
        return number % len(self.machines)

    @property
    def flooded_machine(self) -> int:
        return self.authorities % len(self.machines)

    @property
    def workers(self) -> range:
        """Given enough machines, each authority and the flooded service has one to itself."""
        apart = self.authorities + 1
        return range(apart if len(self.machines) >= 2 * apart else 0, len(self.machines))

    @property
    def cut(self) -> range:
        """The machines whose traffic is counted apart, so that they can be cut off."""
        return self.workers[len(self.workers) - round(CUT_PART * len(self.machines)) :]

    @property
    def witnesses(self) -> range:
        """Those that also run an ordinary host and ordinary clients, and send the flood."""
        return self.workers[: len(self.workers) - len(self.cut)][::-WITNESS_EVERY]

    @property
    def hosts(self) -> int:
        return len(self.workers) * self.hosts_each

    def hosts_on(self, machine: int) -> list[int]:
        """Neighbours in popularity are on different machines, and the cut has the last hosts."""
        own = [self.hosts] if machine == self.flooded_machine else []
        for first, group in (0, range(self.workers.start, self.cut.start)), (
            self.hosts - len(self.cut) * self.hosts_each,
            self.cut,
        ):
            if machine in group:
                own += [
                    first + group.index(machine) + len(group) * i for i in range(self.hosts_each)
                ]
        return own

    def share(self, total: int, machine: int) -> int:
        if machine not in self.workers:
            return 0
        return len(range(self.workers.index(machine), total, len(self.workers)))

    def crowds_on(self, machine: int) -> list[int]:
        """How many clients are in each process."""
        clients = self.share(self.clients, machine)
        count = math.ceil(clients / MOST_CLIENTS_IN_A_PROCESS)
        return [len(range(i, clients, count)) for i in range(count)]
