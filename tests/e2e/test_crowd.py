"""The crowd tool and the arithmetic of its report. Waits belong to bench/scale."""

import json
import math
import os
import signal
import subprocess
import sys
import time
from collections import Counter

import pytest
from harness.machines import Machine
from harness.program import BINARY, PATIENCE, ROOT, assert_no_crash, eventually

SERVICES = "--services=8"


class Crowd:
    def __init__(self, lab, name, *words):
        self._out = lab.folder(name) / "records"
        command = [str(word) for word in (BINARY.parent / "tools" / "crowd", *words)]
        with self._out.open("w") as out:
            self.process = subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, text=True)
        lab.enter_context(self.process)
        lab.callback(self.process.kill)

    def lines(self):
        return [json.loads(line) for line in self._out.read_text().split("\n")[:-1]]

    def outcomes(self, *kinds):
        """Once all that started has ended. A success counts as "ok"."""
        total = Counter()
        for _, group, counts in (row for line in self.lines() for row in line["counts"]):
            for key, count in counts.items() if group.split()[0] in kinds else ():
                total["ok" if key.isdigit() else key] += count
        started = total.pop("started", 0)
        return set(total) if started == total.total() else None

    def stop(self):
        self.process.terminate()
        assert_no_crash(self.process.communicate(timeout=PATIENCE)[1], "crowd")
        assert self.process.returncode == 0


def test_visits_succeed_and_a_page_from_another_host_is_caught(lab, network):
    common = ["--network", network.file, SERVICES]
    host = Crowd(lab, "host", "host", *common, "--state", lab.folder("state"))
    eventually(lambda: any(line["reachable"] == 8 for line in host.lines()))
    common += ["--clients=5", "--ramp=0s", "--begin", int(time.time()), "--duration=4s"]
    right = Crowd(lab, "right", "visit", *common, "--visits=8", "--dead=5", "--chats=2")
    misled = Crowd(lab, "misled", "visit", *common, "--visits=8", "--hosts=8")
    time.sleep(4)
    seen = len(misled.lines()) + len(right.lines())
    eventually(lambda: len(misled.lines()) + len(right.lines()) >= seen + 2)
    for kind in ("popular", "dead", "chat"):
        assert eventually(lambda: right.outcomes(kind)) == {"ok"}
    assert "wrong_bytes" in eventually(lambda: misled.outcomes("popular"))
    for crowd in (right, misled, host):
        crowd.stop()


def test_it_refuses_a_network_that_is_not_for_tests(lab, network):
    other = lab.folder("other") / "network.toml"
    other.write_text(network.file.read_text().replace("addresses = true", "addresses = false"))
    crowd = Crowd(lab, "refused", "visit", "--network", other, SERVICES, "--begin=0")
    assert "test network" in crowd.process.communicate(timeout=PATIENCE)[1]
    assert crowd.process.returncode == 2


def test_the_switch_delays_packets_and_cuts_the_last_port_off(lab):
    hub, near, far = (Machine(lab) for _ in range(3))
    if not os.path.exists("/dev/net/tun"):
        pytest.skip("this machine has no TUN devices")
    command = [*hub.prefix, BINARY.parent / "tools" / "switch", "--round-trip-ms=400"]
    switch = lab.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    lab.callback(switch.kill)
    assert switch.stdout.readline() == b"ready\n"
    for i, machine in enumerate((near, far)):
        hub.shell(f"ip link set port{i} netns {machine.pid}")
        machine.shell(f"ip address add 10.0.0.{i + 1}/24 dev port{i}", f"ip link set port{i} up")

    def refused():
        knock = [*near.prefix, "curl", "-s", "--noproxy", "*", "-m", "2", "10.0.0.2:9"]
        return subprocess.run(knock).returncode == 7

    began = time.monotonic()
    assert refused() and time.monotonic() - began > 0.39
    switch.send_signal(signal.SIGUSR1)
    eventually(lambda: not refused())
    switch.send_signal(signal.SIGUSR1)
    eventually(refused)


@pytest.fixture
def merged(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench" / "scale")
    yield __import__("merged")
    for name in ("merged", "plan", "records"):
        del sys.modules[name]


def test_what_failed_or_never_ended_waits_for_ever(merged):
    parts = [Counter({"started": 100, "90": 50}), Counter({"110": 48, "timeout": 1})]
    outcomes = merged.Outcomes(parts)
    assert (outcomes.wait(0.5), outcomes.wait(0.98), outcomes.wait(0.99)) == (0.9, 1.1, math.inf)
    assert outcomes.success == 0.98 and outcomes.faults == {"timeout": 1, "unfinished": 1}


@pytest.mark.parametrize("bad, seconds", [((), 0), ((20, 30), 20), ((20, 40), math.inf)])
def test_a_run_that_is_still_failing_has_not_recovered(merged, bad, seconds):
    plan = merged.Plan([""], 1, *[0] * 9, 1, 600, 1, 0, 60)
    counts = [[t, "usual", {"started": 1, "timeout" if t in bad else "90": 1}] for t in range(60)]
    machine = {"machine": [{"plan": vars(plan), "number": 0}], "crowd": [{"counts": counts}]}
    assert merged.Run([machine], (20, 50)).recovery("all", 20, 50) == seconds


@pytest.mark.parametrize("machines, hosts_each", [(1, 1), (7, 2), (55, 1), (500, 3)])
def test_the_machines_shares_add_up(merged, machines, hosts_each):
    plan = merged.Plan([""] * machines, 4, 3000, 400_000, 1_500_000, *[0] * 6, hosts_each, *[1] * 4)
    everyone = range(machines)
    assert sum(plan.share(plan.relays, machine) for machine in everyone) == 3000
    assert sum(sum(plan.crowds_on(machine)) for machine in everyone) == 1_500_000
    hosts = [host for machine in everyone for host in plan.hosts_on(machine)]
    assert sorted(hosts) == list(range(plan.hosts + 1))
    cut = sorted(host for machine in plan.cut for host in plan.hosts_on(machine))
    assert cut == list(range(plan.hosts - len(cut), plan.hosts))
