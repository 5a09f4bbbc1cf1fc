"""Visitors who still wait for a listener outlast its service."""

import subprocess
import sys
from contextlib import suppress

from daemon.test_fixed_limits import allow_files
from harness import PATIENCE, SocksError
from harness.apps import python_env

APP = """
import asyncio, sys, lanternhouse
async def main():
    async with lanternhouse.Node(*sys.argv[1:]) as node:
        for _ in range(3):
            behind = await node.listen(80, name="behind")
            await behind.ready()
            print(behind.address, flush=True)
            await asyncio.to_thread(input)
            behind.close()
        await node.listen(80, name="behind")
asyncio.run(main())
"""


def test_a_node_outlives_listening_again_after_a_full_listeners_close(lab, network):
    allow_files(lab, 8192)
    words = [sys.executable, "-c", APP, lab.folder("app"), network.file]
    app = lab.enter_context(subprocess.Popen(words, stdin=-1, stdout=-1, env=python_env()))
    lab.callback(app.kill)
    for _ in range(3):
        address = app.stdout.readline().decode().strip()
        assert address
        client = lab.client(network, "--quick-connect")
        # More than its backlog of 1,024.
        for number in range(1500):
            with suppress(OSError, EOFError, SocksError):
                stream = lab.enter_context(client.connect(address, user=str(number % 10)))
                stream.sendall(b"hello")
        app.stdin.write(b"\n")
        app.stdin.flush()
    assert app.wait(PATIENCE) == 0
