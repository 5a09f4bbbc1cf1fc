"""The ways in which an application reaches a service through a client."""

import base64
import re

from ..scenario import Door
from .pump import End, Order

SOCKS_ERRORS = {
    0x01: "overloaded",
    0x03: "no_quorum",
    0x05: "refused",
    0xF0: "not_found",
    0xF1: "bad_descriptor",
    0xF2: "offline",
    0xF3: "rendezvous_failed",
    0xF7: "timeout",
    0xF8: "busy",
}


class Refusal(Exception):
    """The proxy gave an error, which this names."""


def named_error(complaint: str) -> str | None:
    """`connect` names the error of a visit that failed, and none for a stream that broke."""
    named = re.search(r"^lanternhouse: ([a-z_]+): ", complaint, re.MULTILINE)
    return named[1] if named else None


async def enter(end: End, door: Door, address: str, identity: str, order: Order) -> None:
    """Returns after the head of the backend's response."""
    credentials = b"Proxy-Authorization: Basic %b\r\n\r\n" % base64.b64encode(identity.encode())
    if door == "get":
        await end.write(order.request(f"http://{address}").removesuffix(b"\r\n") + credentials)
    elif door == "socks-early":
        await _open_socks(end, address, identity, order.request())
    else:
        if door == "socks":
            await _open_socks(end, address, identity, b"")
        elif door == "tunnel":
            await end.write(f"CONNECT {address}:80 HTTP/1.1\r\n".encode() + credentials)
            await _read_http_head(end)
        await end.write(order.request())
    await _read_http_head(end)


async def _open_socks(end: End, address: str, identity: str, early: bytes) -> None:
    def counted(text: str) -> bytes:
        return bytes([len(text)]) + text.encode()

    try:
        await end.write(b"\5\1\2")
        await end.read(2)
        await end.write(b"\1" + counted(identity) + counted("x"))
        await end.read(2)
        await end.write(b"\5\1\0\3" + counted(address) + (80).to_bytes(2) + early)
        code = (await end.read(10))[1]
    except EOFError:
        raise Refusal("hung_up") from None
    if code:
        raise Refusal(SOCKS_ERRORS.get(code, hex(code)))


async def _read_http_head(end: End) -> None:
    head = (await end.read_until(b"\r\n\r\n")).decode(errors="replace")
    if not head.startswith("HTTP/1.1 200"):
        named = re.search(r"Lanternhouse-Error: (\w+)", head)
        raise Refusal(named[1] if named else "garbled")
