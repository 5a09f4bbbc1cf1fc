"""Both ends of a visit. A page depends on the service's tag and the request, so that bytes from
another service or another visit cannot pass for the right ones."""

import asyncio
import hashlib
import secrets
from contextlib import closing, suppress

from events import Event, History

PAGE_BYTES = 3000
PATIENCE = 40


def page(tag: int, request: str) -> bytes:
    return hashlib.shake_128(f"{tag} {request}".encode()).digest(PAGE_BYTES)


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


async def serve_site(port: int) -> asyncio.Server:
    """A service's backend. Its port is its tag."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError):
            writer.write(page(port, (await reader.readuntil()).decode().strip()))

    return await asyncio.start_server(answer, "127.0.0.1", port)


async def visit(history: History, socks: int, address: str, tag: int, /, **labels: object) -> Event:
    """A cold visit: new SOCKS credentials share no session or descriptor with any other."""
    request = secrets.token_hex(8)
    received = bytearray()
    clock = asyncio.get_running_loop().time
    began = clock()
    with history.during("visit", address=address, tag=tag, request=request, **labels) as event:
        event["outcome"] = "abandoned"
        try:
            async with asyncio.timeout(PATIENCE):
                reader, writer = await asyncio.open_connection("127.0.0.1", socks)
                with closing(writer):
                    if code := await connect(reader, writer, address, request):
                        event["outcome"] = f"socks_{code:02X}"
                        return event
                    writer.write(request.encode() + b"\n")
                    while more := await reader.read(PAGE_BYTES):
                        event.setdefault("first_byte", clock() - began)
                        received += more
                    event["outcome"] = "ended"
        except (OSError, EOFError) as error:
            event["outcome"] = "silence" if isinstance(error, TimeoutError) else "reset"
        finally:
            event.update(length=len(received), digest=digest(received))
    return event


async def connect(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, address: str, user: str
) -> int:
    writer.write(b"\x05\x01\x02")
    await reader.readexactly(2)
    writer.write(bytes([1, len(user)]) + user.encode() + b"\x01x")
    await reader.readexactly(2)
    writer.write(bytes([5, 1, 0, 3, len(address)]) + address.encode() + bytes([0, 80]))
    return (await reader.readexactly(10))[1]
