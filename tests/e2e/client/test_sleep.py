"""`sleep`, `wake` and `network changed`."""

import json
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

from harness import PATIENCE, echo, eventually, read_all, read_exactly, run
from harness.scenarios import needs_namespaces
from door.test_made_up_addresses import resolve


def echoes(stream):
    stream.sendall(b"ping")
    return read_exactly(stream, 4) == b"ping"


def links(network, daemon):
    ports = {str(node.port) for node in network.nodes()}
    rows = [row.split() for row in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()]
    own = [row for row in rows if f"pid={daemon.pid}," in row[-1]]
    return {row[3] for row in own if row[4].rpartition(":")[2] in ports}


def lies_still(*daemons):
    """For longer than the longest that an awake loop waits."""

    def switches():
        tasks = [task for each in daemons for task in Path(f"/proc/{each.pid}/task").iterdir()]
        return [re.findall(r"ctxt_switches:.*", (task / "status").read_text()) for task in tasks]

    before = switches()
    time.sleep(6)
    return switches() == before


def test_sleeping_daemons_do_nothing_and_work_again_once_woken(lab, network):
    host = lab.host(network, {7: lab.backend(echo)})
    address, client = host.address, lab.client(network)
    for daemon in (host, client):
        assert links(network, daemon)
        assert daemon.ask("sleep") == {"asleep": True}
        assert daemon.status()["trouble"] == "it is asleep"
    assert not host.status()["services"][0]["reachable"]
    listed = json.loads(run("service", "list", "--json", "--state", host.state).stdout)
    assert not listed["services"][0]["reachable"]
    assert host.ask("publish")["error"] == "asleep"
    assert b"asleep" in client.curl(f"http://{address}/", http=True).stdout
    eventually(lambda: lies_still(host, client))
    assert not links(network, host) | links(network, client)

    for daemon in (host, client):
        assert daemon.ask("wake") == {"asleep": False}
    eventually(lambda: "error" not in client.ask("check", f"{address}:7"), "a visit")
    host.ask("sleep")
    host.stop()


def test_sleep_answers_what_is_under_way(lab, network):
    host = lab.host(network, {7: lab.backend(echo)})
    address, client = host.address, lab.client(network)
    host.pause()
    lab.callback(host.resume)
    visit = lab.enter_context(socket.create_connection(("127.0.0.1", client.http_port), PATIENCE))
    with client.control() as control:
        answers = map(json.loads, control.makefile())

        def ask(**request):
            control.sendall(json.dumps(request).encode() + b"\n")

        def is_visiting():
            ask(command="status")
            return next(answers)["visits_under_way"]

        visit.sendall(f"CONNECT {address}:7 HTTP/1.1\r\n\r\n".encode())
        eventually(is_visiting, "the visit")
        ask(command="check", address=address, id=1)
        ask(command="sleep")
        assert next(answers).get("error") == "asleep"
        assert next(answers) == {"asleep": True}
    assert b"Lanternhouse-Error: asleep" in read_all(visit)


def test_a_sleeping_client_resolves_its_first_name(lab, network):
    address = run("service", "key", "--state", lab.folder("host"), "tips").stdout.strip()
    client = lab.client(network)
    client.ask("sleep")
    assert resolve(client, address).startswith("10.")


@needs_namespaces
def test_a_program_under_run_hears_that_its_client_is_asleep(lab, network):
    address = run("service", "key", "--state", lab.folder("host"), "tips").stdout.strip()
    client = lab.client(network)
    client.ask("sleep")
    program = f"import socket; socket.create_connection(('{address}', 7)).recv(1)"
    done = run("run", "--state", client.state, "--", sys.executable, "-c", program, status=1)
    assert "ConnectionResetError" in done.stderr and "put to sleep" in done.stderr


def test_after_a_change_of_network_a_stream_goes_on_over_new_links(lab, network):
    host = lab.host(network, {7: lab.backend(echo)})
    client = lab.client(network)
    with client.connect(host.address, 7) as stream:
        assert echoes(stream)
        for daemon in (client, host):
            before = links(network, daemon)
            run("network", "changed", "--state", daemon.state)
            assert echoes(stream)
            assert links(network, daemon) - before
