"""An upstream proxy through which a test can slow, hold or break one node's links."""

import socket
import threading
import time
from contextlib import suppress

from .lab import Lab


class Valve:
    """Give `flags` to a client or a host. What that sends is held for `delay` seconds."""

    def __init__(self, lab: Lab) -> None:
        self.delay = 0.0
        self._open = threading.Event()
        self._open.set()
        self._backend = lab.backend(self._serve)
        lab.callback(self.release)
        self.flags = ["--upstream-proxy", f"http://{self._backend.target}"]

    def hold(self) -> None:
        """Nothing passes either way, and nothing is lost."""
        self._open.clear()

    def release(self) -> None:
        self._open.set()

    def break_links(self) -> None:
        for stream in self._backend.connections:
            with suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def _serve(self, near: socket.socket) -> None:
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            if not (byte := near.recv(1)):
                return
            head += byte
        port = int(head.split()[1].rpartition(b":")[2])
        with socket.create_connection(("127.0.0.1", port)) as far:
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            inward = threading.Thread(target=self._copy, args=[far, near, False], daemon=True)
            inward.start()
            self._copy(near, far, True)
            inward.join()

    def _copy(self, source: socket.socket, sink: socket.socket, outward: bool) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                time.sleep(self.delay if outward else 0)
                self._open.wait()
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
