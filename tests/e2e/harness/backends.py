"""Servers for a host to put behind a service. They run on threads of the test process."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path

Handler = Callable[[socket.socket], object]


class Backend:
    """Calls `handler` on a thread for each connection, and closes the connection afterwards."""

    def __init__(self, handler: Handler, where: int | Path) -> None:
        self.target = f"127.0.0.1:{where}" if isinstance(where, int) else f"unix:{where}"
        self.connections: list[socket.socket] = []
        self._handler = handler
        self._where = where
        self.start()

    def start(self) -> None:
        """Listen, or listen again at the same place after `stop`."""
        if isinstance(self._where, int):
            self._listener = socket.create_server(("127.0.0.1", self._where), backlog=1024)
        else:
            self._where.unlink(missing_ok=True)
            self._listener = socket.create_server(str(self._where), family=socket.AF_UNIX)
        self._thread = threading.Thread(target=self._accept, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        for each in (self._listener, *self.connections):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._listener.close()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                stream, _ = self._listener.accept()
                self.connections.append(stream)
                threading.Thread(target=self._serve, args=[stream], daemon=True).start()

    def _serve(self, stream: socket.socket) -> None:
        with stream, suppress(OSError, EOFError):
            self._handler(stream)


def echo(stream: socket.socket) -> None:
    while data := stream.recv(1 << 16):
        stream.sendall(data)


class Site:
    """A handler that answers GET from `pages`, and keeps what is PUT or POSTed there."""

    def __init__(self, pages: dict[str, bytes]) -> None:
        self.pages = pages

    def __call__(self, stream: socket.socket) -> None:
        pages = self.pages

        class Requests(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                self.answer(200 if self.path in pages else 404, pages.get(self.path, b""))

            def do_PUT(self) -> None:
                pages[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
                self.answer(200, b"")

            do_POST = do_PUT

            def answer(self, code: int, body: bytes) -> None:
                self.send_response_only(code)
                self.send_header("Content-Length", str(len(body)))
                if self.path.endswith(".js"):
                    self.send_header("Content-Type", "text/javascript")
                self.end_headers()
                self.wfile.write(body)

        Requests(stream, ("", 0), None)  # type: ignore[arg-type]
