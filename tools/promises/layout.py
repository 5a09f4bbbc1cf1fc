"""Who runs where. Every machine works this out for itself, from the same flags.

Hosts and clients have machines of their own, so no relay has a reason to know their addresses.
"""

from dataclasses import dataclass
from functools import cached_property

K = 3
AUTHORITIES = 4
RELAYS_EACH = 3
HOSTS_EACH = 2
SERVICES_EACH = 5
FEWEST_MACHINES = 12
LIFE = 10
"""Seconds between the starts of a machine's mortal hosts, which publish and are killed for good."""

# Ports, from the first.
BEAT, AUTHORITY, SOCKS, HTTP, FIRST_RELAY, FIRST_BACKEND = 0, 1, 2, 3, 10, 20


def machine_of(name: str) -> int:
    """Daemons and services are named ROLE-MACHINE, with more numbers where they need them."""
    return int(name.split("-")[1])


def role_of(name: str) -> str:
    return name.split("-")[0]


def mortal_services(machine: int, moment: float) -> list[str]:
    return [f"mortal-{machine}-{int(moment // LIFE)}-{i}" for i in range(2)]


@dataclass(frozen=True)
class Layout:
    size: int

    @cached_property
    def client_machines(self) -> range:
        return range(self.size - self.size // 6, self.size)

    @cached_property
    def host_machines(self) -> range:
        return range(self.size - 2 * (self.size // 6), self.client_machines.start)

    @cached_property
    def relay_machines(self) -> range:
        return range(self.host_machines.start)

    @cached_property
    def authorities(self) -> list[str]:
        return [f"authority-{machine}" for machine in range(AUTHORITIES)]

    @cached_property
    def relays(self) -> list[str]:
        return [f"relay-{m}-{i}" for m in self.relay_machines for i in range(RELAYS_EACH)]

    @cached_property
    def hosts(self) -> list[str]:
        return [f"host-{m}-{i}" for m in self.host_machines for i in range(HOSTS_EACH)]

    @cached_property
    def flooded(self) -> str:
        return f"flooded-{self.host_machines[-1]}"

    @cached_property
    def clients(self) -> list[str]:
        return [f"client-{machine}" for machine in self.client_machines]

    @cached_property
    def services(self) -> list[str]:
        return [service for host in self.hosts for service in self.services_of(host)]

    @cached_property
    def daemons(self) -> list[str]:
        """Those that run throughout, but for faults."""
        return [*self.authorities, *self.relays, *self.hosts, self.flooded, *self.clients]

    def services_of(self, host: str) -> list[str]:
        return [host] if host == self.flooded else [f"{host}-{i}" for i in range(SERVICES_EACH)]

    def host_of(self, service: str) -> str:
        return service if service == self.flooded else service.rpartition("-")[0]
