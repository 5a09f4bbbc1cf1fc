"""For tests of whether the other side of a stream has every byte."""

import socket
import subprocess
import sys
import time
from contextlib import suppress

from .program import BINARY, PATIENCE
from .socks import read_exactly

# More than a small receive buffer takes, and less than the sender's kernel does.
TAIL = b"t" * 60_000
# For something wrong to happen. A slow machine only makes that less likely.
A_WHILE = 1.5
IN_DOUBT = 121

SEND_AND_END = (
    "import signal, socket, sys; signal.signal(signal.SIGTERM, signal.SIG_IGN);"
    "s = socket.create_connection((sys.argv[1], 7));"
    "s.sendall(b'x' * int(sys.argv[2])); s.close(); print()"
)

# Longer than an end waits for the bytes before it.
PAST_THE_END = 3

# As TLS 1.3 and TLS 1.2 close.
ALERTS = [b"\x17\3\3\0\x13" + b"a" * 19, b"\x15\3\3\0\x1a" + b"a" * 26]
# What a TLS handshake begins with, both ways.
HELLO = b"\x16\3\3"
# The first may also be two bytes of data.
STATUS_IF_UNREAD = {ALERTS[0]: IN_DOUBT, ALERTS[1]: 0}


def command(lab, client, name, *words, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    line = [str(word) for word in (BINARY, name, "--state", client.state, *words)]
    process = lab.enter_context(subprocess.Popen(line, **pipes | options))
    lab.callback(process.kill)
    return process


def forward(lab, client, target):
    port = lab.port()
    command(lab, client, "connect", target, "--listen", f"127.0.0.1:{port}").stdout.readline()
    return port


def narrow_socket(lab):
    stream = lab.enter_context(socket.socket())
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    stream.settimeout(PATIENCE)
    return stream


def narrow_listener(lab):
    listener = narrow_socket(lab)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", lab.port()))
    listener.listen()
    return listener, "{}:{}".format(*listener.getsockname())


def sender_is_open(reader):
    """Whether a process holds the other end. If none does, the kernel soon drops what it owes."""
    # The kernel filters, because a whole listing can miss a row while other sockets come and go.
    ends = ["sport", f"= :{reader.getpeername()[1]}", "dport", f"= :{reader.getsockname()[1]}"]
    row = subprocess.check_output(["ss", "-Htne", *ends], text=True)
    return " ino:" in row and " ino:0 " not in row


def read_to_any_end(stream):
    received = b""
    with suppress(ConnectionError):
        while more := stream.recv(1 << 16):
            received += more
    return received


def status_after_an_answer(lab, network, client, last, then, ending="close()", first=HELLO):
    """The program asks, reads the answer, writes `last` and ends. `then` is the service's part."""
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    script = f"""
import select, socket, struct
stream = socket.create_connection(("{host.address}", 7))
stream.send({first})
stream.recv(3, socket.MSG_WAITALL)
input()
stream.sendall({last})
abort = lambda: stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
close = lambda: None
def wait_for_the_end():
    print()
    select.select([stream], [], [])
{ending}
stream.close()
print()
"""
    process = command(lab, client, "run", "--", sys.executable, "-uc", script, bufsize=0)
    with listener.accept()[0] as stream:
        stream.sendall(read_exactly(stream, len(first))[-3:])
        process.stdin.write(b"\n")
        process.stdout.readline()
        then(stream, host)
    return process.wait(PATIENCE)


def hang_up_unread(stream, _):
    stream.recv(1, socket.MSG_PEEK)
    time.sleep(0.5)


def before_setsockopt(folder, statements):
    """A library to preload, which runs that C ahead of each call."""
    source = f"""
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void* value, socklen_t size) {{
  {statements}
  return syscall(SYS_setsockopt, fd, level, name, value, size);
}}
"""
    library = folder / "setsockopt.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(build, input=source, text=True, check=True)
    return library
