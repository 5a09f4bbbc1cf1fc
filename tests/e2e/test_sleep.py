"""`sleep`, `wake` and `network changed`."""

import re
import subprocess
import time
from pathlib import Path

from harness import echo, eventually, read_exactly, run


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
    assert host.ask("publish")["error"] == "asleep"
    assert b"asleep" in client.curl(f"http://{address}/", http=True).stdout
    eventually(lambda: lies_still(host, client))
    assert not links(network, host) | links(network, client)

    for daemon in (host, client):
        assert daemon.ask("wake") == {"asleep": False}
    eventually(lambda: "error" not in client.ask("check", f"{address}:7"), "a visit")
    host.ask("sleep")
    host.stop()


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
