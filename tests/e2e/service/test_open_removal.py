"""An open bug: a service that is removed does not wait for its backend to read."""

import socket
import time

from harness import known_issue, promised, run
from harness.delivery import narrow_listener


@known_issue
def test_removing_a_service_drops_no_byte_that_had_arrived(lab, network, client):
    listener, target = narrow_listener(lab)
    host = lab.host(network, {7: target})
    assert host.address
    added = run("service", "add", "other", f"--port=7={target}", "--state", host.state)
    with client.connect(added.stdout.split()[1], 7) as visitor:
        visitor.sendall(bytes(200_000))
        visitor.shutdown(socket.SHUT_WR)
        stream, size = lab.enter_context(listener.accept()[0]), 0
        time.sleep(2)
        run("service", "remove", "other", "--state", host.state)
        try:
            while more := stream.recv(1 << 16):
                size += len(more)
        except ConnectionResetError:
            pass
    with promised():
        assert size == 200_000
