"""A SOCKS5 client that shows what curl hides: reply codes, half-closes and resets."""

import socket

from .program import PATIENCE


class SocksError(Exception):
    def __init__(self, code: int) -> None:
        super().__init__(f"SOCKS reply {code:02X}")
        self.code = code


def read_exactly(stream: socket.socket, size: int) -> bytes:
    received = bytearray()
    while len(received) < size:
        more = stream.recv(min(size - len(received), 1 << 20))
        if not more:
            raise EOFError(f"the stream ended after {len(received)} of {size} bytes")
        received += more
    return bytes(received)


def read_all(stream: socket.socket) -> bytes:
    """Everything up to a clean end. A reset raises ConnectionResetError."""
    return b"".join(iter(lambda: stream.recv(1 << 20), b""))


def _counted(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode()


def connect(proxy_port: int, name: str, port: int, user: str | None) -> socket.socket:
    stream = socket.create_connection(("127.0.0.1", proxy_port), PATIENCE)
    try:
        method = 0 if user is None else 2
        stream.sendall(bytes([5, 1, method]))
        assert read_exactly(stream, 2) == bytes([5, method])
        if user is not None:
            stream.sendall(b"\x01" + _counted(user) + _counted("password"))
            assert read_exactly(stream, 2) == b"\x01\x00"
        stream.sendall(b"\x05\x01\x00\x03" + _counted(name) + port.to_bytes(2, "big"))
        if code := read_exactly(stream, 10)[1]:
            raise SocksError(code)
    except BaseException:
        stream.close()
        raise
    return stream
