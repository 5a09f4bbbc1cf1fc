"""One machine's share of a run. Started again after a power cut, it goes on where the run is."""

import asyncio
import json
import socket
import time

import layout
from daemons import Answer, Daemon
from hosting import Hosting
from leaks import Searcher
from rig import Rig, output_of
from scenes import DRAIN, ON_MACHINES, Fault
from visiting import Visiting

POLL = 0.5
BEAT, SILENCE = 0.25, 1.0
FLOOD_RATE = 400
"""Introductions a second, from all client machines together."""


class Share:
    def __init__(self, rig: Rig) -> None:
        self._rig = rig
        self._statuses: dict[str, Answer] = {}

    async def run(self) -> None:
        rig = self._rig
        try:
            await self._start()
            await rig.sleep_until(rig.script.end + DRAIN)
            for daemon in rig.daemons.values():
                await self._search(daemon)
            rig.recorder.note("finish")
        finally:
            rig.cancel()
            await asyncio.sleep(0.2)
            for daemon in rig.daemons.values():
                daemon.kill()

    async def _start(self) -> None:
        rig = self._rig
        rig.spawn(self._beat())
        await self._found()
        for name in rig.own(rig.layout.authorities):
            rig.daemon(name, "authority").start()
        for i, name in enumerate(rig.own(rig.layout.relays)):
            port = rig.port + layout.FIRST_RELAY + i
            rig.daemon(name, "relay", f"--listen={rig.address}:{port}").start()
        if rig.number in rig.layout.host_machines:
            Hosting(rig).start()
        if rig.number in rig.layout.client_machines:
            Visiting(rig).start()
        for name in rig.own(rig.layout.daemons):
            rig.spawn(self._watch(rig.daemons[name]))
        for fault in rig.script.faults:
            if fault.action not in ON_MACHINES and rig.origin + fault.at > time.time():
                rig.spawn(self._inflict(fault))

    async def _found(self) -> None:
        rig = self._rig
        cards = []
        for machine, name in enumerate(rig.layout.authorities):
            founding = machine == rig.number and not (rig.folder / name).exists()
            state = (rig.folder if founding else rig.scratch) / name
            rig.give_key(state / "keys/authority.key", "authority", name)
            advertise = f"--advertise={rig.addresses[machine]}:{rig.port + layout.AUTHORITY}"
            cards.append(rig.scratch / f"{name}.card")
            words = "authority", "init", f"--state={state}", advertise
            cards[-1].write_text(await output_of(rig.program, *words))
        options = f"--period={rig.period}s", f"--relays={len(rig.layout.relays)}"
        rig.network.write_text(await output_of(rig.program, "network", "create", *cards, *options))

    async def _beat(self) -> None:
        """Machines ping each other, so that the record shows each cut as it really was."""
        rig = self._rig
        heard = dict.fromkeys(rig.addresses, 0.0)
        port = rig.port + layout.BEAT
        with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as beacon:
            beacon.bind((rig.address, port))
            start = time.time()
            while True:
                for address in rig.addresses:
                    try:
                        beacon.sendto(b".", (address, port))
                    except OSError:
                        pass
                await asyncio.sleep(BEAT)
                now = time.time()
                try:
                    while True:
                        heard[beacon.recvfrom(1)[1][0]] = now
                except BlockingIOError:
                    pass
                deaf = [i for i, each in enumerate(rig.addresses) if heard[each] < now - SILENCE]
                rig.recorder.note("beat", start, deaf_to=deaf)
                if int(now) != int(start):
                    rig.spawn(asyncio.to_thread(rig.recorder.sync))
                start = now

    async def _watch(self, daemon: Daemon) -> None:
        """A `status` event says what held at both its ends, in one process."""
        recorder = self._rig.recorder
        before: Answer = {}
        while True:
            if (code := daemon.crash_status()) is not None:
                recorder.note("crash", node=daemon.name, status=code)
                daemon.start()
            run, status = daemon.run, await daemon.ask(2, command="status")
            directory = status.get("directory", {})
            now = {"run": run, "time": time.time(), "healthy": status.get("healthy", False)}
            now["trouble"] = status.get("trouble")
            now["sure"] = 0 < directory.get("arcs", 0) == directory.get("sure_arcs")
            if "error" not in status and before.get("run") == run:
                self._statuses[daemon.name] = status
                seen = {key: now[key] and before[key] for key in ("healthy", "sure")}
                seen |= {"id": status["id"]} if "id" in status else {}
                seen["trouble"] = now["trouble"] or before["trouble"]
                seen |= {key: status[key] for key in ("height", "head") if "head" in status}
                recorder.note("status", before["time"], node=daemon.name, **seen)
            before = {} if "error" in status else now
            await asyncio.sleep(POLL)

    async def _inflict(self, fault: Fault) -> None:
        rig = self._rig
        await rig.sleep_until(fault.at)
        if fault.action == "flood" and rig.number in rig.layout.client_machines:
            await self._flood(fault.seconds)
        elif fault.action == "flood" and rig.own([rig.layout.flooded]):
            await self._slow(rig.daemons[rig.layout.flooded], fault.seconds + 2)
        for name in rig.own(list(map(str, fault.targets))):
            daemon = rig.daemons[name]
            rig.spawn(daemon.copy_disk() if fault.action == "copy" else self._harm(daemon, fault))

    async def _harm(self, daemon: Daemon, fault: Fault) -> None:
        lasts = {"end": time.time() + fault.seconds, "aftermath": fault.aftermath}
        self._rig.recorder.note("fault", None, node=daemon.name, action=fault.action, **lasts)
        if fault.action == "freeze":
            return await daemon.throttle(fault.seconds, stopped=fault.seconds, running=0)
        if fault.action == "starve":
            return await daemon.throttle(fault.seconds, stopped=0.2, running=0.001)
        pause = asyncio.create_task(asyncio.sleep(fault.seconds))
        daemon.kill()
        await self._search(daemon)
        disks = {"old": daemon.restore_disk, "empty": daemon.empty_disk}
        (disks | {"damage": daemon.damage_disk, "kill": lambda: None})[fault.action]()
        await pause
        daemon.start()

    async def _flood(self, seconds: float) -> None:
        rig = self._rig
        start = time.time()
        output = await output_of(
            rig.programs / "tools/flood",
            await rig.lantern(rig.layout.flooded),
            f"--network={rig.network}",
            f"--rate={FLOOD_RATE // len(rig.layout.client_machines)}",
            f"--duration={seconds}s",
            "--clients=2",
            "--solvers=1",
        )
        rig.recorder.note("flood", start, answer=json.loads(output or "{}"))

    async def _slow(self, host: Daemon, seconds: float) -> None:
        """Leaves it a twentieth of a core, so that a flood overloads it and not the relays."""
        start = time.time()
        await host.throttle(seconds, stopped=0.095, running=0.005)
        self._rig.recorder.note("slowed", start, node=host.name)

    async def _search(self, daemon: Daemon) -> None:
        """The roster names every relay, so finding those shows that the search works."""
        rig = self._rig
        if layout.role_of(daemon.name) not in ("relay", "authority"):
            return
        relays = len(rig.layout.relay_machines)
        services = [await rig.lantern(each) for each in rig.layout.services]
        parts = [path.read_bytes() for path in (daemon.log, *daemon.files()) if path.exists()]
        content = b"\n".join([*parts, json.dumps(self._statuses.get(daemon.name)).encode()])
        found = Searcher(rig.addresses[relays:], services).find(content)
        control = Searcher(rig.addresses[:relays]).find(content)
        seen = {"found": found, "relays_found": len(control), "bytes": len(content)}
        rig.recorder.note("search", None, node=daemon.name, **seen)
