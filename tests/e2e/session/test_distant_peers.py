"""Applications and backends on other machines, whose sockets no daemon can look into."""

import select
import socket
import struct
import sys
import time
from contextlib import suppress

import pytest
from harness import PATIENCE, eventually, read_all, read_exactly
from harness.delivery import A_WHILE, ALERTS, HELLO, IN_DOUBT, SEND_AND_END
from harness.delivery import before_setsockopt, command
from harness.known import known_issue, promised
from harness.machines import Internet


@pytest.fixture
def internet(lab):
    """The test and its daemons run on the router."""
    made = Internet(lab)
    lab.enter_context(made.router.entered())
    return made


class Distant:
    """A machine with a listener, and a host for that on the router."""

    def __init__(self, lab, internet, network, **options):
        self._lab = lab
        self.machine, self.ip, _ = internet.machine()
        with self.machine.entered():
            self._listener = lab.enter_context(socket.create_server((self.ip, 7)))
        self._listener.settimeout(PATIENCE)
        self.address = lab.host(network, {7: f"{self.ip}:7"}, **options).address
        self.accept().close()  # The host's probe.

    def accept(self):
        stream = self._lab.enter_context(self._listener.accept()[0])
        stream.settimeout(PATIENCE)
        return stream

    def unplug(self):
        chain = "type filter hook input priority 0; policy drop;"
        self.machine.shell(f"nft 'table ip gone {{ chain in {{ {chain} }}; }}'")


def test_a_backend_that_cannot_be_seen_is_never_said_to_have_read(lab, internet):
    network = lab.network(relays=12, authorities=1)
    backend, client = Distant(lab, internet, network), lab.client(network)

    def connect(data, closes):
        process = command(lab, client, "connect", f"{backend.address}:7")
        stream = backend.accept()
        stream.close() if closes else stream.shutdown(socket.SHUT_WR)
        assert process.stdout.read() == b""
        errors = process.communicate(data, PATIENCE)[1]
        assert (b"cannot see" in errors) == (process.returncode == IN_DOUBT)
        return process.returncode

    assert connect(b"a record", closes=False) == IN_DOUBT
    assert connect(b"a record", closes=True) == 1
    assert connect(b"", closes=False) == 0
    program = [sys.executable, "-c", SEND_AND_END, backend.address, 8]
    assert command(lab, client, "run", "--", *program).wait(PATIENCE) == IN_DOUBT


def test_the_reset_that_an_alert_draws_from_a_closed_backend_is_no_loss(lab, internet):
    """As when curl fetches from a web server that closes after its answer."""
    network = lab.network(relays=12, authorities=1)
    backend, client = Distant(lab, internet, network), lab.client(network)

    def status(last):
        script = f"""
import socket
with socket.create_connection(("{backend.address}", 7)) as stream:
    stream.send({HELLO})
    stream.recv(4, socket.MSG_WAITALL)
    stream.send({last})
"""
        process = command(lab, client, "run", "--", sys.executable, "-c", script)
        with backend.accept() as stream:
            stream.sendall(read_exactly(stream, 3))
        return process.wait(PATIENCE)

    assert [status(alert) for alert in ALERTS] == [IN_DOUBT] * 2
    assert [status(b"a record" + alert) for alert in (b"", *ALERTS)] == [1] * 3


@known_issue
def test_a_read_and_a_reset_are_no_loss_on_another_machine(lab, internet):
    """Its kernel puts off the acknowledgement. A host that sees that first reports a doubt."""
    network = lab.network(relays=12, authorities=1)
    backend, client = Distant(lab, internet, network), lab.client(network)
    after_greeting = SEND_AND_END.replace("s.sendall", "s.recv(1); s.sendall")
    program = [sys.executable, "-uc", after_greeting, backend.address, 8]
    process = command(lab, client, "run", "--", *program)
    with backend.accept() as stream:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        stream.sendall(b"!")
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        read_exactly(stream, 8)
    status = process.wait(PATIENCE)
    with promised():
        assert status == IN_DOUBT


def fill(stream):
    """Writes until the reader's window has closed, and returns how much."""
    size = 0
    stream.settimeout(A_WHILE)
    with suppress(TimeoutError):
        while True:
            size += stream.send(bytes(1 << 16))
    stream.settimeout(PATIENCE)
    return size


def is_reset(stream):
    broken = select.poll()
    broken.register(stream, 0)
    return any(events & select.POLLERR for _, events in broken.poll(0))


def test_a_peer_that_vanishes_is_noticed_and_one_that_pauses_is_kept(lab, internet):
    """All at once, since the kernel's probes go by the real clock."""
    network = lab.network(relays=12, authorities=1)
    gone, stays = (Distant(lab, internet, network) for _ in range(2))
    client = lab.client(network)

    def visit(backend):
        return lab.enter_context(client.connect(backend.address, 7)), backend.accept()

    doomed = {name: visit(gone)[0] for name in ("idle", "writing", "ended")}
    doomed["ended"].shutdown(socket.SHUT_WR)
    with suppress(OSError):  # Before TCP_RTO_MAX_MS this takes up to six minutes.
        doomed["idle"].getsockopt(socket.IPPROTO_TCP, 44)
        doomed["blocked"] = visit(gone)[0]
        fill(doomed["blocked"])
    place = (gone.ip[:-1] + "1", lab.port())
    words = [f"{stays.address}:7", "--listen", "{}:{}".format(*place)]
    command(lab, client, "connect", *words).stdout.readline()
    with gone.machine.entered():
        lab.enter_context(socket.create_connection(place))
    doomed["backend"] = stays.accept()

    idle, uploading, paused = visit(stays), visit(stays), visit(stays)
    size = fill(uploading[0])
    # Its machine forgets a closed socket, and then answers a probe with a reset.
    stays.machine.shell("echo 1 > /proc/sys/net/ipv4/tcp_fin_timeout")
    with paused[1] as stream:
        stream.sendall(bytes(1_000_000))

    gone.unplug()
    doomed["writing"].sendall(b"more")
    with suppress(AssertionError):
        eventually(lambda: all(map(is_reset, doomed.values())), seconds=120)
    assert [name for name, stream in doomed.items() if not is_reset(stream)] == []
    time.sleep(A_WHILE)
    idle[0].sendall(b"!")
    assert idle[1].recv(1) == b"!"
    assert len(read_exactly(uploading[1], size)) == size
    assert len(read_all(paused[0])) == 1_000_000


@known_issue
def test_an_older_kernel_notices_a_peer_that_pauses_and_vanishes(lab, internet, tmp_path):
    library = before_setsockopt(tmp_path, "if (level == 6 && name == 44) return -1;")
    network = lab.network(relays=12, authorities=1)
    backend = Distant(lab, internet, network, prefix=["env", f"LD_PRELOAD={library}"])
    # Probes start as far apart as they get after a pause of two minutes.
    route = f"{backend.ip} $(ip -o route get {backend.ip} | grep -o 'dev [^ ]*')"
    internet.router.shell(f"ip route add {route} rto_min 100s")
    with lab.client(network).connect(backend.address, 7) as stream:
        backend.accept()
        fill(stream)
        backend.unplug()
        with promised():
            eventually(lambda: is_reset(stream), seconds=120)
