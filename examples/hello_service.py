#!/usr/bin/env python3
"""Serve a page at a new address until this program ends. Usage: hello_service.py HOST_STATE"""

import json
import os
import socket
import sys
import tempfile
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingUnixStreamServer


class Hello(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(200)  # No Date or Server header, which describe this machine.
        self.end_headers()
        self.wfile.write(b"Hello from a hidden service\n")


def main(state: str) -> None:
    with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as control:
        server = ThreadingUnixStreamServer(f"{folder}/web.sock", Hello)
        request = {
            "command": "add",
            "name": f"hello-{os.getpid()}",
            "ports": {"80": f"unix:{folder}/web.sock"},
            "framed": True,  # An HTTP request states its length, so a cut one is noticed.
            "ephemeral": True,  # It lasts as long as `control` stays open.
        }
        control.connect(f"{state}/control.sock")
        control.sendall(json.dumps(request).encode() + b"\n")
        answer = json.loads(control.makefile().readline())
        if "error" in answer:
            sys.exit(answer["message"])
        print(answer["address"], flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main(sys.argv[1])
