"""`run` stops whatever its program has left running."""

import select

from harness import PATIENCE
from harness.delivery import command
from harness.scenarios import needs_namespaces


@needs_namespaces
def test_a_process_in_namespaces_of_its_own_is_stopped_too(lab, client):
    """It holds the output open for as long as it runs."""
    program = f"unshare -Un sh -c 'echo left; exec sleep {2 * PATIENCE}' & read line"
    process = command(lab, client, "run", "--", "sh", "-c", program, bufsize=0)
    assert process.stdout.readline() == b"left\n"
    process.stdin.write(b"end\n")
    assert process.wait(PATIENCE) == 0
    assert select.select([process.stdout], [], [], 5)[0] and process.stdout.read(1) == b""
