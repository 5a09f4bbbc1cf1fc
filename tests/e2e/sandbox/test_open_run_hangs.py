"""Open bugs: `run` waits where it should end, or give an error."""

import os
import resource
import subprocess
from contextlib import suppress

from harness import known_issue, promised, run
from harness.clocks import jumping
from harness.delivery import A_WHILE, SEND_AND_END, command, narrow_listener


@known_issue
def test_a_lookup_ends_in_half_a_minute_while_the_clients_disk_is_full(lab, network):
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    client = lab.client(network)
    resource.prlimit(client.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    assert client.get(address) == b"hello"
    words = ["timeout", 31, "curl", "-sS", f"http://{address}/"]
    result = run("run", "--state", client.state, "--", *words, status=None, cwd="/")
    client.kill()
    with promised():
        assert result.returncode != 124


@known_issue
def test_run_ends_if_its_program_succeeds_and_a_backend_never_reads(lab, network, client, tmp_path):
    listener, target = narrow_listener(lab)
    address, clock = lab.host(network, {7: target}).address, tmp_path / "clock"
    words = ["--", "env", "-i", "/usr/bin/python3", "-uc", SEND_AND_END, address, 8]
    process = command(lab, client, "run", *words, env=os.environ | jumping(clock))
    with listener.accept()[0]:
        process.stdout.readline()
        for hours in range(1, 8):
            clock.write_text(f"+{3600 * hours}")
            with suppress(subprocess.TimeoutExpired):
                process.wait(A_WHILE)
        with promised():
            assert process.poll() is not None
