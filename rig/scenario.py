"""A scenario file as typed values. scenarios/README.md has the keys."""

import dataclasses
import math
import tomllib
import typing
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from types import NoneType, UnionType
from typing import Any, Literal

from . import ROOT, Refused

Table = dict[str, Any]
Role = Literal["authority", "relay", "host", "client"]
Door = Literal["socks", "socks-early", "tunnel", "get", "command"]


@dataclass(frozen=True)
class Group:
    name: str
    count: int = 1
    site: str = "main"
    cores: int = 4
    speed: Literal[1] = 1
    packet_cpu_us: Literal[0] = 0
    packets: float = 0
    up_mbit: float = 0
    down_mbit: float = 0
    queue_ms: float = 5000
    delay_ms: float = 0
    loss: float = 0
    authorities: int = 0
    relays: int = 0
    hosts: int = 0
    services: int = 0
    clients: int = 0
    relay_mbit: float = 0
    clients_per_process: int = 4000
    host_threads: int = 1
    wrong_clocks: float = 0.2

    daemons: bool = False
    revisit: bool = False
    wrong_host_clocks: float = 0
    start_s: float | None = None
    own_cores: int = 0
    busy_loops: int = 0


@dataclass(frozen=True)
class Traffic:
    kind: Literal[
        "visits",
        "dead",
        "chats",
        "downloads",
        "flood",
        "fetches",
        "stalls",
        "streams",
        "mortals",
        "guests",
        "reloads",
    ]
    name: str = ""
    at_s: float = 0
    until_s: float = math.inf
    from_: list[str] = field(default_factory=list)
    to: list[str] = field(default_factory=list)
    rate: float = 0
    count: int = 0
    sizes: list[int] = field(default_factory=list)
    weights: list[float] = field(default_factory=list)

    zipf: float = 0.85
    service: int | None = None
    cold: float = 0
    pause_s: float = 10
    upload: int = 0
    doors: list[Door] = field(default_factory=lambda: ["socks"])
    seconds: list[int] = field(default_factory=lambda: [0, 0])
    abandoned: float = 0
    mortal: float = 0
    reloaded: float = 0
    forgetful: float = 0
    solvers: int = 0
    pulse_ms: int = 1000
    rest_ms: int = 0


TRAFFIC_DEFAULTS: dict[str, Table] = {
    "visits": {"sizes": [1000, 10_000, 100_000, 1_000_000], "weights": [800, 180, 19, 1]},
    "dead": {"sizes": [1]},
    "chats": {"sizes": [200]},
    "downloads": {"sizes": [10_000_000], "pause_s": 0},
    "stalls": {"sizes": [1 << 30]},
    "streams": {"sizes": [600_000]},
    "flood": {"count": 1},
    "fetches": {"count": 3},
    "mortals": {"count": 2},
    "guests": {"sizes": [3000], "cold": 1},
}


@dataclass(frozen=True)
class Fault:
    kind: Literal[
        "cut",
        "line",
        "freeze",
        "kill",
        "churn",
        "mute",
        "deafen",
        "power",
        "throttle",
        "reset_links",
        "storm",
    ]
    at_s: float = 0
    until_s: float = math.inf
    machines: list[str] = field(default_factory=list)
    role: list[Role | Literal["all"]] = field(default_factory=lambda: ["relay"])
    count: int | None = None
    share: float | None = None
    disk: Literal["kept", "empty", "old", "damaged"] = "kept"
    packets: float = 0
    up_mbit: float = 0
    down_mbit: float = 0
    loss: float = 0
    apart: bool = True

    name: str = ""
    random: bool = False
    graceful: bool = False
    aim: Literal["guard", "point"] | None = None
    times: int = 1
    every_s: float = 0
    spread_s: float = 0
    aftermath_s: float = 0
    running: float = 0.05
    cycle_ms: float = 100
    order: list[str] = field(default_factory=list)
    rounds: int = 1
    stretch: float = 1


@dataclass(frozen=True)
class Goal:
    at_least: float | None = None
    at_most: float | None = None
    group: str = ""
    measure: str = ""
    at_s: float = 0
    until_s: float = math.inf
    each_slice: bool = False
    value: str = ""


@dataclass(frozen=True)
class Distance:
    sites: list[str]
    round_trip_ms: float


@dataclass(frozen=True)
class Options:
    slice_s: int = 10
    rules: list[str] = field(default_factory=list)
    lock_congestion: bool = False
    disk_mib: int = 1024
    port: int = 9400
    flags: dict[Role, list[str]] = field(default_factory=dict)


@dataclass(frozen=True)
class Scenario:
    duration_s: int
    machines: list[Group]
    warm_up_s: int = 120
    lead_in_s: int = 30
    period_s: int = 14400
    rollover_s: int | None = None
    round_trip_ms: float = 50
    mtu: int = 1500
    congestion: Literal["cubic", "bbr"] = "cubic"
    distances: list[Distance] = field(default_factory=list)
    traffic: list[Traffic] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    goals: list[Goal] = field(default_factory=list)
    rig: Options = Options()

    @staticmethod
    def of(table: Table) -> "Scenario":
        traffic = [_with_defaults(entry) for entry in table.get("traffic", [])]
        scenario = _convert(Scenario, table | {"traffic": traffic}, "the scenario")
        assert isinstance(scenario, Scenario)
        return scenario

    def groups(self, names: Sequence[str]) -> list[Group]:
        """All of them, if none is named."""
        if unknown := set(names) - {group.name for group in self.machines}:
            raise Refused(f"no group of machines is called '{min(unknown)}'")
        return [group for group in self.machines if not names or group.name in names]


def read_table(name: str, settings: Sequence[str] = ()) -> Table:
    """`name` is FILE or FILE:CASE, where FILE is a path, or a name in scenarios/."""
    file, _, case = name.partition(":")
    places = Path(file), ROOT / f"scenarios/{file}.toml", ROOT / f"scenarios/rig/{file}.toml"
    path = next((place for place in places if place.is_file()), None)
    if not path:
        raise Refused(f"'{file}' is neither a file nor a scenario in scenarios/")
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except ValueError as error:
        raise Refused(f"{path}: {error}") from None
    cases = table.get("rig", {}).pop("cases", {})
    for changes in _lineage(cases, case):
        _merge(table, changes)
    for setting in settings:
        _merge(table, _read_setting(setting))
    return table


def _lineage(cases: Table, name: str) -> list[Table]:
    """A case comes after the one that it is `like`."""
    if not name:
        return []
    if name not in cases:
        raise Refused(f"there is no case '{name}', but only: {', '.join(cases) or 'none'}")
    case = cases.pop(name)
    return [*_lineage(cases, case.pop("like", "")), case]


def _read_setting(setting: str) -> Table:
    """A bare word is a string, since a shell takes the quotes away."""
    key, _, value = setting.partition("=")
    for text in setting, f"{key}={value.strip()!r}":
        try:
            return tomllib.loads(text)
        except ValueError:
            continue
    raise Refused(f"'{setting}' is not KEY=VALUE")


def _merge(table: Table, changes: Table) -> None:
    """A table changes a list's entries by their names, or kinds. `more` adds entries to it."""
    for key, change in changes.items():
        old = table.get(key, [] if key in ("machines", "traffic", "faults", "goals") else None)
        if isinstance(change, dict) and isinstance(old, list):
            for name, inner in change.items():
                named = [each for each in old if each.get("name", each.get("kind")) == name]
                if name == "more":
                    table[key] = old = old + inner
                elif not named or not isinstance(inner, dict):
                    raise Refused(f"'{key}.{name}' names no entry's key")
                for entry in named:
                    _merge(entry, inner)
        elif isinstance(change, dict) and isinstance(old, dict):
            _merge(old, change)
        else:
            table[key] = change


def _with_defaults(entry: Table) -> Table:
    defaults = {"name": entry.get("kind")} | TRAFFIC_DEFAULTS.get(str(entry.get("kind")), {})
    if "sizes" in entry and isinstance(entry["sizes"], list):
        defaults["weights"] = [1] * len(entry["sizes"])
    return defaults | entry


def _convert(kind: Any, value: Any, where: str) -> object:
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if dataclasses.is_dataclass(kind) and isinstance(value, dict):
        return _convert_table(kind, value, where)
    if origin in (UnionType, typing.Union):
        choices = [each for each in arguments if each is not NoneType]
        if len(choices) > 1:
            return _convert(Literal[tuple(choices)], value, where)
        return _convert(choices[0], value, where)
    if origin is list:
        items = value if isinstance(value, list) else [value]
        return [_convert(arguments[0], item, where) for item in items]
    if origin is dict and isinstance(value, dict):
        pairs = (map(_convert, arguments, pair, [where] * 2) for pair in value.items())
        return {key: item for key, item in pairs}
    if origin is Literal:
        if value not in arguments:
            raise Refused(f"{where}: the rig takes {' or '.join(map(repr, arguments))}")
        return value
    if type(value) is kind or (kind is float and type(value) is int):
        if kind in (int, float) and not value >= 0 and not where.endswith(("start_s", "at_s")):
            raise Refused(f"{where} must not be negative")
        return value
    raise Refused(f"{where} cannot be {value!r}")


def _convert_table(kind: Any, table: Table, where: str) -> object:
    fields = {each.name.rstrip("_"): each for each in dataclasses.fields(kind)}
    if unknown := table.keys() - fields.keys():
        raise Refused(f"{where} has no key '{min(unknown)}'")
    for key, each in fields.items():
        if key not in table and each.default is each.default_factory is dataclasses.MISSING:
            raise Refused(f"{where} needs '{key}'")
    prefix = "" if kind is Scenario else f"{where}."
    return kind(**{fields[k].name: _convert(fields[k].type, table[k], prefix + k) for k in table})
