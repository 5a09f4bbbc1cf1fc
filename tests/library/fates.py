"""fates.py WAY ADDRESS PORT:SIZE...: sends zeros to each port, and prints what became of them.

Run it in a folder with a `network.toml`.
"""

import asyncio
import ctypes
import json
import sys
import time
from contextlib import suppress

import lanternhouse
from lanternhouse._c import NodeOptions

c = ctypes.CDLL("liblanternhouse.so.0")
c.lh_error_name.restype = ctypes.c_char_p
PATIENCE_MS = 120_000


def in_c(address, port, size, flushes):
    node, stream = ctypes.c_void_p(), ctypes.c_void_p()
    options = NodeOptions(state=b"state", network=b"network.toml")
    assert c.lh_node_open(ctypes.byref(options), ctypes.byref(node)) == 0
    assert c.lh_node_ready(node, PATIENCE_MS) == 0
    assert c.lh_dial(node, address.encode(), port, None, ctypes.byref(stream)) == 0
    written = c.lh_write(stream, bytes(size), ctypes.c_size_t(size), PATIENCE_MS)
    if flushes or written < 0:
        result = c.lh_flush(stream, PATIENCE_MS)
        delivered = ctypes.c_uint64()
        c.lh_delivered(stream, ctypes.byref(delivered))
        assert (delivered.value == size) == (result == 0)
        c.lh_node_close(node)
    else:
        c.lh_shutdown(stream)
        await_ending(node)
        c.lh_close(stream)
        result = c.lh_node_close(node)
    return c.lh_error_name(result).decode()


def await_ending(node):
    """So that the close's few seconds are no limit. It asks the stream nothing."""
    status = ctypes.create_string_buffer(1 << 16)
    while True:
        c.lh_node_status(node, status, ctypes.c_size_t(len(status)))
        client = json.loads(status.value)["client"]
        if client["since_start"]["visits"] and not client["active_sessions"]:
            return
        time.sleep(0.05)


async def in_python(address, port, size, flushes):
    async with lanternhouse.Node("state", "network.toml") as node:
        await node.ready()
        reader, writer = await node.dial(address, port, wait=False)
        writer.write(bytes(size))
        if flushes:
            try:
                return await lanternhouse.flush(writer) or "returns"
            except lanternhouse.Error as error:
                return type(error).__name__
        writer.write_eof()
        with suppress(lanternhouse.Error):
            await reader.read()
        return await node.close()


way, address = sys.argv[1:3]
for case in sys.argv[3:]:
    arguments = address, *map(int, case.split(":")), way.endswith("flush")
    print(in_c(*arguments) if way.startswith("lh_") else asyncio.run(in_python(*arguments)))
