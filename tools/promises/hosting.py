"""A host machine's load: services that publish, their backends, and hosts that die for good."""

import asyncio
import itertools
import random
import shutil
import socket
import time

from daemons import Daemon
from layout import FIRST_BACKEND, LIFE, mortal_services
from pump import End, Order
from rig import Rig

RESPONSE = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
PUBLISH_PAUSE = 3


class Hosting:
    def __init__(self, rig: Rig) -> None:
        self._rig = rig

    def start(self) -> None:
        rig = self._rig
        ports = itertools.count(rig.port + FIRST_BACKEND)
        for name in rig.own([*rig.layout.hosts, rig.layout.flooded]):
            services = dict(zip(rig.layout.services_of(name), ports))
            host = self._host(name, services)
            for service, port in services.items():
                rig.spawn(self._listen(service, socket.create_server(("127.0.0.1", port))))
                rig.spawn(self._keep_publishing(host, service))
        rig.spawn(self._breed(next(ports)))

    def _host(self, name: str, services: dict[str, int]) -> Daemon:
        rig = self._rig
        config = rig.scratch / f"{name}.toml"
        entry = (
            '[[service]]\nname = "{}"\n'
            'ports.80 = {{ backend = "127.0.0.1:{}", proxy-header = true }}\n'
        )
        config.write_text("".join(entry.format(*each) for each in services.items()))
        host = rig.daemon(
            name, "serve", f"--config={config}", f"--source={rig.address}", "--threads=1"
        )
        for service in services:
            rig.give_key(host.state / f"keys/{service}.key", "service", service)
        host.start()
        return host

    async def _publish(self, host: Daemon, service: str) -> None:
        start = time.time()
        answer = await host.ask(70, command="publish", name=service)
        self._rig.recorder.note("publish", start, service=service, answer=answer)

    async def _keep_publishing(self, host: Daemon, service: str) -> None:
        while self._rig.seconds_left() > 0:
            await asyncio.sleep(random.uniform(0, 2 * PUBLISH_PAUSE / self._rig.load))
            await self._publish(host, service)

    async def _breed(self, closed_port: int) -> None:
        """Nothing repairs a dead service's descriptor, so only the directories can keep it."""
        rig = self._rig
        while rig.seconds_left() > LIFE:
            await asyncio.sleep(LIFE - time.time() % LIFE + 0.01)
            services = mortal_services(rig.number, time.time())
            host = self._host(f"mortal-{rig.number}", dict.fromkeys(services, closed_port))
            work = asyncio.gather(*(self._publish_thrice(host, each) for each in services))
            try:
                await asyncio.wait_for(work, LIFE - 1)
            except TimeoutError:
                pass
            host.kill()
            rig.recorder.note("death", services=services)
            shutil.rmtree(host.state)

    async def _publish_thrice(self, host: Daemon, service: str) -> None:
        while not host.is_ready():
            await asyncio.sleep(0.1)
        for _ in range(3):
            await self._publish(host, service)

    async def _listen(self, service: str, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            self._rig.spawn(self._answer(service, End(connection)))

    async def _answer(self, service: str, end: End) -> None:
        recorder = self._rig.recorder
        start, order = time.time(), None
        try:
            with end.watched():
                source = (await end.read_until(b"\r\n")).split()[2].decode()
                order = Order.parse(await end.read_until(b"\r\n\r\n"))
                recorder.note("arrival", tag=order.tag, service=service, source=source)
                await end.write(RESPONSE)
                up, down = (f"{service} {order.tag} {way}" for way in ("up", "down"))
                await end.exchange(down, order.down, up, order.seconds, fin=True)
        except (ValueError, IndexError):
            end.ending = "wrong"
        finally:
            tag, expected = (order.tag, order.up) if order else (None, None)
            seen = end.account() | {"expected": expected}
            recorder.note("backend", start, tag=tag, service=service, **seen)
