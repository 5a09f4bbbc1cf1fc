"""Who runs where. Every machine works this out alike from the scenario."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address

from . import Refused
from .scenario import Group, Role, Scenario, Traffic

K = 3
"""Of an arc's 2k-1 seats, how many make a quorum."""
MOST_POPULAR = 100
CLOCK_ERRORS = 1800, -1800, 420, -420, 45, -45
"""In seconds, for the daemons whose clocks are wrong."""

FOR_CROWDS = "visits", "dead", "downloads", "chats", "stalls"
FOR_DAEMONS = "visits", "dead", "downloads", "streams", "guests"

# From the first port.
HEARTBEAT, FIRST_LISTENER, FIRST_PROXY = 0, 1, 5000


@dataclass(frozen=True)
class Machine:
    number: int
    address: str
    group: Group


@dataclass(frozen=True)
class Node:
    """One process: a daemon, or a crowd of clients, or a crowd's host."""

    name: str
    role: Role
    machine: Machine
    start_s: float = -math.inf
    port: int = 0
    clients: int = 0
    services: range = range(0)
    clock_error: int = 0

    @property
    def number(self) -> int:
        return int(self.name.rpartition("-")[2])

    @property
    def is_crowd(self) -> bool:
        return self.role in ("host", "client") and not self.machine.group.daemons

    @property
    def endpoint(self) -> str:
        return f"{self.machine.address}:{self.port}"


def local_addresses(count: int) -> list[str]:
    """As the switch numbers its ports."""
    return [str(IPv4Address("10.0.0.1") + number) for number in range(count)]


class Plan:
    def __init__(self, scenario: Scenario, addresses: Sequence[str] = ()) -> None:
        self.scenario = scenario
        groups = [group for group in scenario.machines for _ in range(group.count)]
        addresses = addresses or local_addresses(len(groups))
        if len(addresses) != len(groups):
            raise Refused(f"the scenario has {len(groups)} machines, not {len(addresses)}")
        self.machines = list(map(Machine, itertools.count(), addresses, groups))
        self.nodes: dict[str, Node] = {}
        self.services: dict[str, range] = {}
        """By group. Their numbers are their ranks."""
        self.service_count = 0
        self._numbers: dict[str, Iterator[int]] = {}
        self._ports = [scenario.rig.port + FIRST_LISTENER] * len(groups)
        self._hosts: dict[str, list[Node]] = {}
        for group in scenario.machines:
            self._populate(group)
        if not self.of_role("authority") or not self.of_role("relay"):
            raise Refused("a network needs authorities and relays")
        for traffic in scenario.traffic:
            self._check(traffic)

    def of_group(self, names: Sequence[str]) -> list[Machine]:
        groups = self.scenario.groups(names)
        return [machine for machine in self.machines if machine.group in groups]

    def of_role(self, role: str, groups: Sequence[str] = ()) -> list[Node]:
        names = {group.name for group in self.scenario.groups(groups)}
        chosen = (node for node in self.nodes.values() if role in (node.role, "all"))
        return [node for node in chosen if node.machine.group.name in names]

    def add_relay(self, machine: Machine, start_s: float) -> Node:
        return self._add("relay", machine, start_s, port=self._port(machine))

    def host_of(self, service: int) -> Node | None:
        """Nothing for one that the scenario does not list, such as a mortal."""
        for name, services in self.services.items():
            if service in services:
                hosts = self._hosts[name]
                return hosts[(service - services.start) % len(hosts)]
        return None

    def targets(self, traffic: Traffic, daemons: bool | None = None) -> list[range]:
        """The services that it goes to. Crowds visit only crowds, and daemons only daemons."""
        groups = [g for g in self.scenario.groups(traffic.to) if daemons in (None, g.daemons)]
        ranges = [self.services[group.name] for group in groups if group.services]
        if traffic.service is None:
            return ranges
        chosen = itertools.islice(itertools.chain(*ranges), traffic.service, None)
        return [range(number, number + 1) for number in itertools.islice(chosen, 1)]

    def first_targets(self, traffic: Traffic, count: int) -> list[int]:
        return list(itertools.islice(itertools.chain(*self.targets(traffic)), count))

    def part_of(self, traffic: Traffic, client: Node) -> tuple[float, int]:
        """That process's part of the rate, and of the count."""
        senders = self.of_role("client", traffic.from_)
        if client not in senders:
            return 0, 0
        total = sum(each.clients for each in senders)
        before = sum(each.clients for each in senders[: senders.index(client)])
        count = traffic.count * (before + client.clients) // total - traffic.count * before // total
        return traffic.rate * client.clients / total, count

    def popularity(self) -> tuple[int, int]:
        """The first service that is not popular, and the first that is rare."""
        return min(MOST_POPULAR, self.service_count // 10), self.service_count // 2

    def _populate(self, group: Group) -> None:
        if group.name in self.services:
            raise Refused(f"two groups of machines are called '{group.name}'")
        if not group.count:
            raise Refused(f"'{group.name}' has no machine")
        if group.services < group.hosts or (group.services and not group.hosts):
            raise Refused(f"in '{group.name}', each host needs a service, and services a host")
        machines = self.of_group([group.name])
        start = -math.inf if group.start_s is None else group.start_s
        for _, machine in zip(range(group.authorities), itertools.cycle(machines)):
            self._add("authority", machine, start, port=self._port(machine))
        for _, machine in zip(range(group.relays), itertools.cycle(machines)):
            self.add_relay(machine, start)

        services = range(self.service_count, self.service_count + group.services)
        self.services[group.name] = services
        self.service_count = services.stop
        self._hosts[group.name] = [
            self._add(
                "host",
                machine,
                start,
                services=services[i :: group.hosts],
                clock_error=_clock_error(i, group.wrong_host_clocks),
            )
            for i, machine in zip(range(group.hosts), itertools.cycle(machines))
        ]

        made = itertools.count()
        for place, machine in enumerate(machines):
            clients = len(range(place, group.clients, len(machines)))
            count = clients if group.daemons else math.ceil(clients / group.clients_per_process)
            for i in range(count):
                error = _clock_error(next(made), group.wrong_clocks * group.daemons)
                size = len(range(i, clients, count))
                self._add("client", machine, start, clients=size, clock_error=error)

    def _add(self, role: Role, machine: Machine, start_s: float, **more: object) -> Node:
        name = f"{role}-{next(self._numbers.setdefault(role, itertools.count()))}"
        self.nodes[name] = Node(name, role, machine, start_s, **more)  # type: ignore[arg-type]
        return self.nodes[name]

    def _port(self, machine: Machine) -> int:
        self._ports[machine.number] += 1
        return self._ports[machine.number] - 1

    def _check(self, traffic: Traffic) -> None:
        where = f"the traffic '{traffic.name}'"
        if traffic.weights and len(traffic.weights) != len(traffic.sizes):
            raise Refused(f"{where} needs one weight for each size")
        if traffic.kind in ("flood", "fetches", "reloads") and not self.targets(traffic):
            raise Refused(f"{where} has no service to go to")
        if traffic.kind not in FOR_CROWDS + FOR_DAEMONS:
            return
        sorts = {not node.is_crowd for node in self.of_role("client", traffic.from_)}
        if not sorts:
            raise Refused(f"{where} has no client to come from")
        for daemons in sorts:
            sort = "daemons" if daemons else "crowds"
            if traffic.kind not in (FOR_DAEMONS if daemons else FOR_CROWDS):
                raise Refused(f"{where} cannot come from {sort}")
            if traffic.kind != "dead" and not self.targets(traffic, daemons):
                raise Refused(f"{where} comes from {sort}, which visit only services of {sort}")
            special = traffic.upload or traffic.mortal or traffic.doors != ["socks"]
            if special and not daemons:
                raise Refused(f"{where} has 'upload', 'mortal' or 'doors', which need daemons")


def _clock_error(index: int, share: float) -> int:
    wrong = int(index * share)
    return CLOCK_ERRORS[wrong % len(CLOCK_ERRORS)] if int((index + 1) * share) > wrong else 0
