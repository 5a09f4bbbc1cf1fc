"""Debian's tor as the network under test, with authorities of its own.

It runs only on one machine, inside the rig's namespaces, where it can reach nothing else. Its
set-up is the yardstick's, but that each relay's weight is exactly its line's rate.
"""

import asyncio
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import ROOT, Refused
from .plan import Node, Plan
from .process import Process, wrong_by
from .scenario import Role
from .software import Software
from .station import Station

PROGRAMS = ROOT / "build/tor/usr/bin"
DIRECTORY_OFFSET = 4000
VOTES_APART, FIRST_VOTE = 1800, 20
UNLIMITED_MBIT = 100

EVERY_NODE = """
TestingTorNetwork 1
UseDefaultFallbackDirs 0
Log notice stdout
Log notice stderr
TestingEnableConnBwEvent 0
TestingEnableCellStatsEvent 0
TestingDirConnectionMaxStall 5 minutes
"""
LISTENER = """
Nickname {name}
Address {address}
ORPort {address}:{port}
SocksPort 0
ExitRelay 0
AssumeReachable 1
NumCPUs 2
ContactInfo none
ServerDNSDetectHijacking 0
"""
AUTHORITY = """
AuthoritativeDirectory 1
V3AuthoritativeDirectory 1
DirPort {directory}
V3BandwidthsFile {weights}
V3AuthVotingInterval {apart}
TestingV3AuthInitialVotingInterval {apart}
TestingV3AuthVotingStartOffset {offset}
TestingV3AuthInitialVoteDelay 3
TestingV3AuthInitialDistDelay 3
AuthDirTestReachability 0
AuthDirVoteStableGuaranteeMinUptime 0
TestingDirAuthVoteGuard {relays}
TestingDirAuthVoteGuardIsStrict 1
TestingDirAuthVoteHSDir {relays}
TestingDirAuthVoteHSDirIsStrict 1
ConsensusParams cc_alg=2 hsdir_n_replicas=2 hsdir_spread_store=4 cbtlearntimeout=10
ConsensusParams guard-n-primary-guards-to-use=2 guard-n-primary-dir-guards-to-use=2
"""


def prepare(plan: Plan) -> None:
    """Unpacks the package, since installing it would start a daemon on the public network."""
    scenario = plan.scenario
    if any(node.is_crowd for node in plan.nodes.values()):
        raise Refused("Tor has no crowds: its hosts and clients need daemons = true")
    for traffic in scenario.traffic:
        if traffic.kind not in ("visits", "downloads") or traffic.doors != ["socks"]:
            raise Refused(f"Tor takes only visits and downloads by SOCKS, not '{traffic.name}'")
    if any(f.aim or f.disk != "kept" or f.kind in ("storm", "power") for f in scenario.faults):
        raise Refused("Tor takes no storm, no power cut, no aimed fault and no harm to disks")
    if not (PROGRAMS / "tor").exists():
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run(["apt-get", "-q", "download", "tor"], cwd=folder, stdout=2, check=True)
            subprocess.run(
                ["dpkg", "-x", *Path(folder).glob("*.deb"), ROOT / "build/tor"], check=True
            )


class Tor(Software):
    def __init__(self) -> None:
        self._founding: asyncio.Task[None] | None = None
        self._trusted = ""
        self._voting: dict[str, object] = {}
        self._consensus = Path()
        self._names: dict[int, Path] = {}

    def describe(self) -> str:
        return subprocess.check_output([PROGRAMS / "tor", "--version"], text=True).splitlines()[0]

    async def found(self, station: Station) -> None:
        self._founding = self._founding or asyncio.create_task(
            asyncio.to_thread(self._found, station)
        )
        await self._founding

    async def until_open(self, station: Station) -> None:
        while not self._consensus.exists():
            await asyncio.sleep(0.5)
        await asyncio.sleep(2)
        # They asked for the consensus too early, and would now back off for minutes.
        for relay in station.of_role("relay"):
            relay.send(signal.SIGHUP)
        await asyncio.sleep(5)

    def listener(self, station: Station, node: Node) -> Process:
        lines = _listening(node)
        if node.role == "authority":
            lines += AUTHORITY.format(directory=_directory(node), **self._voting)
        elif mbit := node.machine.group.relay_mbit:
            lines += "".join(f"Bandwidth{key} {mbit * 125_000:.0f}\n" for key in ("Rate", "Burst"))
        return self._daemon(station, node.name, node.role, lines)

    async def host(
        self, station: Station, name: str, backends: Mapping[int, int], clock_error: int = 0
    ) -> Process:
        lines = "SocksPort 0\n"
        for service, port in backends.items():
            folder = station.folder / name / f"s{service}"
            self._names[service] = folder / "hostname"
            lines += f"HiddenServiceDir {folder}\nHiddenServicePort 80 127.0.0.1:{port}\n"
        return self._daemon(station, name, "host", lines, clock_error)

    def client(self, station: Station, name: str, port: int, clock_error: int = 0) -> Process:
        lines = f"SocksPort 127.0.0.1:{port} OnionTrafficOnly ExtendedErrors\n"
        return self._daemon(station, name, "client", lines, clock_error)

    async def address(self, service: int) -> str:
        while not (service in self._names and self._names[service].exists()):
            await asyncio.sleep(0.1)
        return self._names[service].read_text().strip()

    def _found(self, station: Station) -> None:
        run = station.run
        authorities, relays = run.plan.of_role("authority"), run.plan.of_role("relay")
        homes = {
            n.name: run.stations[n.machine.number].folder / n.name for n in authorities + relays
        }
        with ThreadPoolExecutor(8) as pool:
            ids = dict(zip(homes, pool.map(_identity, authorities + relays, homes.values())))
            signers = pool.map(_certify, authorities, [homes[node.name] for node in authorities])
        for node, signer in zip(authorities, signers):
            self._trusted += (
                f"DirAuthority {_nickname(node)} orport={node.port} no-v2 v3ident={signer}"
                f" {_directory(node)} {ids[node.name]}\n"
            )
        now = int(time.time())
        weights = [f"node_id=${ids[node.name]} bw={_weight(node)}" for node in authorities + relays]
        (file := station.scratch / "weights").write_text("\n".join([str(now), *weights, ""]))
        self._consensus = homes[authorities[0].name] / "cached-microdesc-consensus"
        self._voting = {
            "weights": file,
            "apart": VOTES_APART,
            "offset": (now + FIRST_VOTE) % VOTES_APART,
            "relays": ",".join(ids[node.name] for node in relays),
        }

    def _daemon(
        self, station: Station, name: str, role: Role, lines: str, clock_error: int = 0
    ) -> Process:
        assert self._trusted, "with no authorities of ours, tor would look for the public ones"
        command = _configure(station.folder / name, self._trusted + lines)
        command += station.run.scenario.rig.flags.get(role, [])
        process = Process(station, name, command, wrong_by(clock_error) if clock_error else None)
        process.ready_text = b"Bootstrapped 100%"
        return process


def _nickname(node: Node) -> str:
    return node.name.replace("-", "")


def _directory(node: Node) -> str:
    return f"{node.machine.address}:{node.port + DIRECTORY_OFFSET}"


def _listening(node: Node) -> str:
    return LISTENER.format(name=_nickname(node), address=node.machine.address, port=node.port)


def _weight(node: Node) -> int:
    """In kB a second."""
    group = node.machine.group
    mbit = min(filter(None, (group.relay_mbit, group.up_mbit)), default=UNLIMITED_MBIT)
    return 1 if node.role == "authority" else round(mbit * 125)


def _configure(home: Path, lines: str) -> list[object]:
    home.mkdir(mode=0o700, exist_ok=True)
    (home / "torrc").write_text(f"DataDirectory {home}{EVERY_NODE}{lines}")
    return [PROGRAMS / "tor", "--defaults-torrc", os.devnull, "-f", home / "torrc"]


def _quietly(words: Sequence[object], folder: Path) -> None:
    subprocess.run(
        list(map(str, words)), cwd=folder, input=b"rig\n", capture_output=True, check=True
    )


def _identity(node: Node, home: Path) -> str:
    nobody = f"DirAuthority nobody 127.0.0.1:1 {40 * '0'}"
    _quietly([*_configure(home, nobody + _listening(node)), "--list-fingerprint"], home)
    return (home / "fingerprint").read_text().split()[1]


def _certify(node: Node, home: Path) -> str:
    flags = "--create-identity-key", "--passphrase-fd", 0, "-a", _directory(node)
    _quietly([PROGRAMS / "tor-gencert", *flags], home / "keys")
    return str(
        re.findall(r"fingerprint (\w+)", (home / "keys/authority_certificate").read_text())[0]
    )
