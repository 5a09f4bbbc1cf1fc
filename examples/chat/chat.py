"""chat.py STATE NETWORK [ADDRESS]: calls that address, or prints its own and waits for a call."""

import asyncio
import sys

import lanternhouse


async def speak(writer: asyncio.StreamWriter) -> None:
    typed = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(typed)
    if sys.stdin.seekable():  # A file, for which asyncio cannot wait.
        typed.feed_data(sys.stdin.buffer.read())
        typed.feed_eof()
    else:
        await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async for line in typed:
        writer.write(line)
        await writer.drain()
    writer.write_eof()


async def chat(state: str, network: str, address: str = "") -> None:
    async with lanternhouse.Node(state, network) as node, asyncio.TaskGroup() as tasks:
        if address:
            reader, writer = await node.dial(address, 7000)
        else:
            me = await node.listen(7000, name="chat")
            await me.ready()
            print(me.address, flush=True)
            reader, writer = await me.accept()
        tasks.create_task(speak(writer))
        async for line in reader:
            print(line.decode(errors="replace"), end="", flush=True)


asyncio.run(chat(*sys.argv[1:]))
