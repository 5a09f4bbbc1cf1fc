"""checks.py NAME [ARGUMENT...]: uses the Python package, in a folder with a `network.toml`."""

import asyncio
import fcntl
import os
import resource
import ssl
import sys
import time
from contextlib import suppress
from pathlib import Path

import lanternhouse
import pytest
from lanternhouse import Admit, Code, Node

# What a machine that is short of CPU can cause.
PASSING = (Code.OVERLOADED, Code.BUSY, Code.TIMEOUT)


async def dial(node, address, **options):
    for pause in range(1, 10):
        try:
            return await node.dial(address, 7, **options)
        except lanternhouse.DialError as error:
            if error.code not in PASSING:
                raise
            await asyncio.sleep(pause + error.retry_after)
    return await node.dial(address, 7, **options)


async def listen(node, **options):
    listener = await node.listen(7, **options)
    await listener.ready()
    return listener


async def carry(writer, reader, data):
    writer.write(data)
    writer.write_eof()
    heard, _ = await asyncio.gather(reader.read(), lanternhouse.flush(writer))
    assert heard == data


async def capped():
    with pytest.raises(lanternhouse.Error, match="bandwidth"):
        Node("a", "network.toml", bandwidth="fast")
    host = Node("a", "network.toml", bandwidth="200kB/s")
    async with host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        for way in ((writer, far_reader), (far_writer, reader)):
            began = time.monotonic()
            await carry(*way, os.urandom(600_000))
            assert time.monotonic() - began > 2


async def streams():
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        assert far_writer.get_extra_info("key") is None
        await carry(writer, far_reader, os.urandom(3_000_000))
        await carry(far_writer, reader, b"answer")
        writer.close()
        await writer.wait_closed()

        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        with pytest.raises(TimeoutError):
            for _ in range(64):
                writer.write(bytes(1 << 20))
                await asyncio.wait_for(writer.drain(), 0.5)
        far_writer.transport.abort()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        with pytest.raises(ConnectionResetError):
            await lanternhouse.flush(writer)

        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        waiting = [asyncio.create_task(each) for each in (far_reader.read(), listener.accept())]
        await host.close()
        for task in waiting:
            with pytest.raises(lanternhouse.ClosedError):
                await task
        with pytest.raises(lanternhouse.ResetError):
            await reader.read()

        visitor.sleep()
        assert visitor.status()["asleep"]
        with pytest.raises(lanternhouse.DialError) as failure:
            await visitor.dial(listener.address, 7)
        assert failure.value.code is Code.ASLEEP
        for address, port in ((listener.address, (1 << 32) + 7), (listener.address + "\0", 7)):
            with pytest.raises(ValueError):
                await visitor.dial(address, port)


async def send_file(writer, reader):
    data = os.urandom(3_000_000)
    Path("file").write_bytes(data)
    writer.write(data)
    hearing = asyncio.create_task(reader.readexactly(2 * len(data) + 4))
    with open("file", "rb") as file:
        assert await asyncio.get_running_loop().sendfile(writer.transport, file) == len(data)
    writer.write(b"tail")
    await writer.drain()
    assert await hearing == data + data + b"tail"


async def sendfile():
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        writer.write(b"ab")
        assert await far_reader.readexactly(1) == b"a"
        flushing = asyncio.create_task(lanternhouse.flush(writer))
        await send_file(far_writer, reader)
        assert not flushing.done()
        assert await far_reader.readexactly(1) == b"b"
        await flushing


def tls_contexts():
    server, client = map(ssl.SSLContext, (ssl.PROTOCOL_TLS_SERVER, ssl.PROTOCOL_TLS_CLIENT))
    for context in (server, client):
        # These ciphers need no certificate.
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers("AECDH+AES:@SECLEVEL=0")
    return server, client


async def tls():
    server, client = tls_contexts()
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        hello = asyncio.create_task(writer.start_tls(client))
        # So that it is waiting when the stream is accepted.
        await asyncio.sleep(0.5)
        far_reader, far_writer = await listener.accept()
        await asyncio.gather(far_writer.start_tls(server), hello)
        assert writer.get_extra_info("cipher")
        await send_file(writer, far_reader)
        far_writer.write(b"answer")
        far_writer.close()
        assert await reader.read() == b"answer"
        writer.close()
        await asyncio.gather(writer.wait_closed(), far_writer.wait_closed())


async def pause_before_tls_has_started():
    """Newer Pythons give the reader TLS's transport, though it may have paused the one beneath."""
    if not hasattr(asyncio.StreamReader, "_replace_transport"):
        asyncio.StreamReader._replace_transport = lambda it, new: setattr(it, "_transport", new)
    server, client = tls_contexts()
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        far = far_writer.transport
        await asyncio.gather(far_writer.start_tls(server), writer.start_tls(client))
        writer.write(bytes(1_000_000))
        while far.is_reading():
            await asyncio.sleep(0.05)
        far_reader._replace_transport(far_writer.transport)
        await asyncio.wait_for(far_reader.readexactly(1_000_000), 120)


async def close_behind_tls():
    server, client = tls_contexts()
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        _, far_writer = await listener.accept()
        await asyncio.gather(far_writer.start_tls(server), writer.start_tls(client))
        # More than the service takes ahead of its program, which reads nothing.
        writer.write(bytes(20_000_000))
        writer.close()
        assert not await visitor.close()


async def unread_alert(unread):
    """The service takes TLS's bytes off the stream no further than it must."""
    server, client = tls_contexts()
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        near, far = writer.transport, far_writer.transport
        await asyncio.gather(far_writer.start_tls(server), writer.start_tls(client))
        writer.write(b"order")
        await far_reader.readexactly(5)
        far.pause_reading()
        writer.write(bytes(int(unread)))
        writer.close()
        if unread == "0":
            # So that a slow machine has its receipt before the node's few seconds begin.
            await near.flush()
        assert await visitor.close() == (unread == "0")


async def upload_under_tls(address, size, impatient):
    """The backend reads once there is a file `read`, and leaves a file `done`."""
    if impatient == "timeout":
        asyncio.constants.SSL_SHUTDOWN_TIMEOUT = 1
    async with Node("b", "network.toml") as visitor:
        _, writer = await dial(visitor, address)
        await writer.start_tls(tls_contexts()[1])
        for _ in range(10):
            writer.write(bytes(int(size) // 10))
        writer.close()
        Path("closed").touch()
        if impatient == "node":
            assert not await visitor.close()
        else:
            with pytest.raises(TimeoutError if impatient == "timeout" else ssl.SSLError):
                await writer.wait_closed()
        Path("read").touch()
        while not Path("done").exists():
            await asyncio.sleep(0.05)
        assert await visitor.close() == (impatient != "node")


async def tls_pair(host, visitor):
    listener = await listen(host)
    reader, writer = await dial(visitor, listener.address)
    _, far_writer = await listener.accept()
    near = writer.transport
    server, client = tls_contexts()
    await asyncio.gather(far_writer.start_tls(server), writer.start_tls(client))
    return reader, writer, near, far_writer


async def paused_tls_visitor(size):
    asyncio.constants.SSL_SHUTDOWN_TIMEOUT = 1
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        reader, writer, near, far_writer = await tls_pair(host, visitor)
        near.pause_reading()
        for _ in range(10):
            far_writer.write(bytes(int(size) // 10))
        far_writer.close()
        await asyncio.sleep(2)
        near.resume_reading()
        assert len(await reader.read()) == int(size)
        with pytest.raises(TimeoutError):
            await far_writer.wait_closed()
        assert await host.close()


async def greeting_meets_tls_upload(size):
    """Prints how much the service gets, which begins to read once its greeting has arrived."""
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        near, far = writer.transport, far_writer.transport
        server, client = tls_contexts()
        await asyncio.gather(far_writer.start_tls(server), writer.start_tls(client))
        far.pause_reading()
        writer.write(bytes(int(size)))
        writer.close()
        far_writer.write(b"220 hello\n")
        while not near.is_closing():
            await asyncio.sleep(0.05)
        far.resume_reading()
        received = 0
        with suppress(ConnectionResetError):
            while block := await far_reader.read(1 << 20):
                received += len(block)
        with suppress(ssl.SSLError):
            await writer.wait_closed()
        print(received)


async def late_tls_reader(address):
    """Prints the node's verdict, once there is a file `read`."""
    asyncio.constants.SSL_SHUTDOWN_TIMEOUT = 1
    async with Node("b", "network.toml") as visitor:
        _, writer = await dial(visitor, address)
        await writer.start_tls(tls_contexts()[1])
        writer.write(b"order")
        writer.close()
        with suppress(TimeoutError):
            await writer.wait_closed()
        while not Path("read").exists():
            await asyncio.sleep(0.05)
        print(await visitor.close())


async def write_after_tls():
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        reader, writer, _, far_writer = await tls_pair(host, visitor)
        far_writer.write(b"answer")
        far_writer.close()
        while not writer.is_closing():
            await asyncio.sleep(0)
        writer.write(b"order")
        with pytest.raises(lanternhouse.ResetError):
            await writer.drain()
        assert await reader.read() == b"answer"
        assert not await visitor.close()


async def late_write(size, end):
    """The service has left, and its visitor writes before it reads."""
    answer = os.urandom(int(size))
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        _, far_writer = await listener.accept()
        far_writer.write(answer)
        if end == "whole":
            far_writer.write_eof()
            await lanternhouse.flush(far_writer)
        else:
            await reader.readexactly(1)
        far_writer.transport.abort()
        with pytest.raises(ConnectionResetError):
            for _ in range(1200):
                writer.write(b".")
                await writer.drain()
                await asyncio.sleep(0.05)
        if end == "whole":
            assert await reader.read() == answer
            writer.close()
            assert not await visitor.close()
        else:
            with pytest.raises(lanternhouse.ResetError):
                await reader.read()
        with pytest.raises(lanternhouse.ResetError):
            await lanternhouse.flush(writer)


async def read_before_a_reset(who):
    """The reader pauses, and then takes the bytes a few at a time."""
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        ends = [await dial(visitor, listener.address), await listener.accept()]
        (reader, own_writer), (_, writer) = ends if who == "visitor" else reversed(ends)
        # An end that a reset follows: it closes, and more comes.
        writer.write(bytes(1_000_000))
        writer.close()
        await writer.wait_closed()
        own_writer.write(b"unread")
        await asyncio.sleep(2)
        received = 0
        with suppress(lanternhouse.ResetError):
            while block := await reader.read(1000):
                received += len(block)
                await asyncio.sleep(0)
        assert received == 1_000_000


async def close_at_once():
    async def take(listener):
        reader, writer = await listener.accept()
        await asyncio.sleep(0.5)
        message = await reader.read()
        writer.close()
        return message

    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        taking = asyncio.create_task(take(listener))
        _, writer = await dial(visitor, listener.address)
        writer.write(b"one")
        writer.write_eof()
        closing = asyncio.create_task(visitor.close())
        for _ in range(4):
            await asyncio.sleep(0)
        # The library has begun to close by then, and the service has not read.
        time.sleep(0.2)
        writer.transport.resume_reading()
        assert await asyncio.gather(taking, closing) == [b"one", True]


async def endings():
    async def pour():
        while True:
            writer.write(bytes(100_000))
            await writer.drain()
            await asyncio.sleep(0)

    async def last_bytes():
        last = b""
        while more := await reader.read(1 << 20):
            last = (last + more)[-3:]
        return last

    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        reader, _ = await listener.accept()
        writer.write(b"one")
        pouring, reading = asyncio.create_task(pour()), asyncio.create_task(last_bytes())
        await lanternhouse.flush(writer)
        pouring.cancel()
        await lanternhouse.flush(writer)
        # More than the library takes at once.
        writer.write(bytes(300_000) + b"end")
        writer.close()
        began = time.monotonic()
        if await visitor.close():
            assert await reading == b"end"
        else:
            assert time.monotonic() - began >= 5
            await asyncio.gather(reading, return_exceptions=True)


async def read_ahead():
    """What waits in a service's StreamReader has not been read."""
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        _, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        writer.write(b"one\ntwo")
        assert await far_reader.readline() == b"one\n"
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(lanternhouse.flush(writer), 1)
        line = asyncio.create_task(far_reader.readline())
        await lanternhouse.flush(writer)
        writer.write(b"\nthree")
        assert await line == b"two\n"
        far_writer.close()
        with pytest.raises(lanternhouse.InDoubtError):
            await lanternhouse.flush(writer)


async def backlog():
    """A listener's room is its backlog, however few files the process may open."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as crowd:
        listener = await listen(host)
        waiting = []
        for _ in range(32):
            waiting += await asyncio.gather(*(dial(crowd, listener.address) for _ in range(32)))
        async with Node("c", "network.toml") as newcomer:
            for _ in range(5):
                with pytest.raises(lanternhouse.DialError) as refusal:
                    await newcomer.dial(listener.address, 7)
                if refusal.value.code == Code.BUSY:
                    break
            assert refusal.value.code == Code.BUSY
        for _, writer in waiting:
            writer.transport.abort()


async def full_log():
    """A stray key is logged twice: to an empty pipe, and to a full one."""
    async with Node("state", "network.toml") as node:
        await node.store_key((await node.listen(7)).address)
    Path("state/client/keys/stray.client").touch(0o600)
    from_log, to_log = os.pipe()
    os.set_blocking(from_log, False)
    lanternhouse.log_to(to_log)
    for _ in range(2):
        async with Node("state", "network.toml") as node:
            await node.ready()
        assert os.read(from_log, 1 << 20)
        os.write(to_log, bytes(fcntl.fcntl(to_log, fcntl.F_GETPIPE_SZ)))


async def contacts(count):
    """Prints the service's address."""
    secrets = {f"contact {number}": lanternhouse.generate_key() for number in range(int(count))}
    names = {lanternhouse.public_key(secret): name for name, secret in secrets.items()}

    async def greet():
        async for _, writer in listener:
            key = writer.get_extra_info("key")
            writer.write(names.get(key, f"stranger {key}").encode())
            writer.close()

    async def greeting(**options):
        async with turns:
            reader, writer = await dial(visitor, listener.address, **options)
            heard = await reader.read()
            writer.close()
            return heard.decode()

    turns = asyncio.Semaphore(4)
    async with Node("host", "network.toml") as host, Node("visitor", "network.toml") as visitor:
        listener = await listen(host, admit=Admit.ANY_KEY)
        greeter = asyncio.create_task(greet())
        heard = await asyncio.gather(*(greeting(secret_key=each) for each in secrets.values()))
        assert heard == list(secrets)
        key = await visitor.store_key(listener.address)
        assert await greeting() == f"stranger {key}"
    await greeter
    print(listener.address)


async def indirect(upstream_proxy, transport_proxy=None, *bridges):
    route = {"upstream_proxy": upstream_proxy or None, "transport_proxy": transport_proxy}
    async with Node("state", "network.toml", bridges=bridges, **route) as node:
        listener = await listen(node)
        _, writer = await dial(node, listener.address)
        reader, _ = await listener.accept()
        await carry(writer, reader, os.urandom(100_000))


async def after_a_reset(call):
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        far_reader, far_writer = await listener.accept()
        writer.write(b"order")
        await asyncio.gather(far_reader.readexactly(5), lanternhouse.flush(writer))
        far_writer.transport.abort()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        if call == "flush":
            await lanternhouse.flush(writer)
        else:
            writer.write(b"too late")
        writer.close()
        assert await visitor.close() == (call == "flush")


async def unwatched():
    """Neither stream is being read as the node closes."""
    async with Node("a", "network.toml") as host, Node("b", "network.toml") as visitor:
        listener = await listen(host)
        reader, writer = await dial(visitor, listener.address)
        _, far_writer = await listener.accept()
        far_writer.write(b"whole")
        far_writer.write_eof()
        _, paused = await dial(visitor, listener.address)
        paused.transport.pause_reading()
        while writer.transport.is_reading():
            await asyncio.sleep(0.01)
        assert await visitor.close()
        async with asyncio.timeout(60):
            await writer.wait_closed()
            with pytest.raises(lanternhouse.ClosedError):
                await paused.wait_closed()
        assert await reader.read() == b"whole"


async def manners():
    """It returns with its node open and at work."""

    def of_process():
        lines = open("/proc/self/status").readlines()
        return [line for line in lines if line.startswith(("SigBlk", "SigIgn", "Umask"))]

    def handled_signals():
        # The C library takes two real-time signals with a process's first thread.
        return int(open("/proc/self/status").read().split("SigCgt:")[1].split()[0], 16) % (1 << 31)

    before = of_process(), handled_signals()
    node = Node("state", "network.toml")
    _, writer = await dial(node, (await listen(node)).address)
    assert (of_process(), handled_signals()) == before
    for task in os.listdir("/proc/self/task"):
        assert not open(f"/proc/self/task/{task}/children").read()
    listening = os.popen("env -u LD_PRELOAD ss -Htuxlp").read()
    assert f"pid={os.getpid()}," not in listening
    writer.write(bytes(1 << 20))


asyncio.run(globals()[sys.argv[1]](*sys.argv[2:]))
