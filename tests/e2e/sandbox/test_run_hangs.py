"""`run` ends, or gives an error, where it could wait for ever."""

import os
import subprocess
from contextlib import suppress

import pytest
from harness import PATIENCE, run
from harness.clocks import jumping
from harness.delivery import (
    A_WHILE,
    IN_DOUBT,
    SEND_AND_END,
    command,
    narrow_listener,
    read_to_any_end,
)


def test_a_lookup_ends_in_half_a_minute_if_the_client_cannot_store_its_count(lab, network):
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    client = lab.client(network)
    (client.state / "address-numbers").mkdir()
    assert client.get(address) == b"hello"
    words = ["timeout", 31, "curl", "-sS", f"http://{address}/"]
    result = run("run", "--state", client.state, "--", *words, status=None, cwd="/")
    client.kill()
    assert "Could not resolve" in result.stderr


# The second is more than a stream's window, so some of it is still with `run`.
@pytest.mark.parametrize(("size", "status"), [(8, IN_DOUBT), (1_400_000, 0)])
def test_run_ends_if_a_backend_never_reads_unless_that_would_lose_bytes(
    lab, network, client, tmp_path, size, status
):
    listener, target = narrow_listener(lab)
    address, clock = lab.host(network, {7: target}).address, tmp_path / "clock"
    widen = "s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20);"
    program = SEND_AND_END.replace("s.sendall", widen + "s.sendall")
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", program, address, size]
    process = command(lab, client, "run", *words, env=os.environ | jumping(clock))
    with listener.accept()[0] as backend:
        backend.settimeout(PATIENCE)
        process.stdout.readline()
        for hours in range(1, 5):
            clock.write_text(f"+{3600 * hours}")
            with suppress(subprocess.TimeoutExpired):
                process.wait(A_WHILE)
        if status == IN_DOUBT:
            process.wait(PATIENCE)
        assert len(read_to_any_end(backend)) == size
        assert process.wait(PATIENCE) == status
