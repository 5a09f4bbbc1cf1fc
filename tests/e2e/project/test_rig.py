"""The rig: scenarios, lines, reports and whole runs. A time is only ever a lower bound here."""

import asyncio
import math
import socket
import struct
import subprocess
import threading
import time
from collections import Counter

import pytest
from harness.program import BINARY, PATIENCE, ROOT
from harness.scenarios import RIG, needs_namespaces, play, report_of, rig

from rig.checks.events import read_log
from rig.checks.timeline import Timeline
from rig.fabric import Fabric
from rig.plan import Plan, local_addresses
from rig.report import time_spent
from rig.report.blame import Blame, table_of
from rig.report.cases import RECORDED, classes_of, read_cases
from rig.report.goals import check_goals, judge_goal
from rig.report.steadiness import recovery
from rig.report.waits import Outcomes, Requests
from rig.run import fit_clock
from rig.scenario import Fault, Goal, Scenario, read_table
from rig.script import Script
from rig.traffic.doors import Refusal
from rig.traffic.pump import End
from rig.traffic.visitor import judge_command


def every_case():
    for file in sorted(ROOT.glob("scenarios/rig/*.toml")):
        lines = file.read_text().splitlines()
        cases = {line.split(".")[2].strip("]") for line in lines if line.startswith("[rig.cases.")}
        yield from (f"{file.stem}:{case}" for case in ["", *sorted(cases)])


def test_every_scenario_can_be_planned():
    for name in ["small", "calm", "collapse", *every_case()]:
        scenario = Scenario.of(read_table(name))
        check_goals(scenario)
        Script(Plan(scenario), 1)


@pytest.mark.parametrize(
    "setting, message",
    [
        ("colour=red", "has no key 'colour'"),
        ("congestion=reno", "'cubic' or 'bbr'"),
        ("machines.workers.speed=0.5", "machines.speed"),
        ("machines.nobody.count=2", "names no entry"),
        ("machines.workers.hosts=0", "services a host"),
        ("traffic.visits.rate=fast", "traffic.rate cannot be 'fast'"),
        ("traffic.visits.to=nowhere", "no group of machines"),
        ("machines.workers.daemons=true", "cannot come from daemons"),
        ("faults.kill.count=61", "61 victims"),
        ("faults.kill.at_s=90", "after the traffic"),
        ("rig.rules=kindness", "no rule 'kindness'"),
    ],
)
def test_what_cannot_be_honoured_is_refused(setting, message):
    result = rig("run", "small", "--set", setting)
    assert result.returncode == 2 and message in result.stderr


def test_a_file_from_another_editor_is_read(tmp_path):
    text = (ROOT / "scenarios/calm.toml").read_text().replace("\n", "\r\n")
    (tmp_path / "calm.toml").write_text(text, encoding="utf-8-sig")
    assert read_table(str(tmp_path / "calm.toml")) == read_table("calm")


def test_the_machines_shares_add_up():
    plan = Plan(Scenario.of(read_table("scale")))
    crowds, chats = plan.of_role("client", ["workers"]), plan.scenario.traffic[2]
    assert sum(crowd.clients for crowd in crowds) == 1_500_000
    assert sum(plan.part_of(chats, crowd)[1] for crowd in crowds) == chats.count
    hosts = plan.of_role("host")
    assert sorted(each for host in hosts for each in host.services) == list(range(400_013))
    assert all(plan.host_of(host.services[-1]) is host for host in hosts)
    assert len({node.endpoint for node in plan.nodes.values() if node.port}) == 3004


def test_a_seed_fixes_the_faults_and_the_clock_fits_the_rollover():
    scenario = Scenario.of(read_table("churn", ["rollover_s=17"]))
    one, again, other = ([s.describe() for s in Script(Plan(scenario), n).steps] for n in (1, 1, 2))
    assert one == again != other
    origin, period = fit_clock(scenario, 1_900_000_000)
    assert (origin + 17) % period == 0 and 60 <= period <= 62 and origin >= 1_900_000_000


def test_what_failed_or_never_ended_waits_for_ever():
    first = Counter({"started": 100, "first:900000": 50})
    outcomes = Outcomes([first, Counter({"first:1100000": 48, "timeout": 1})])
    assert (outcomes.wait(50), outcomes.wait(98), outcomes.wait(99)) == (0.9, 1.1, math.inf)
    assert outcomes.served == 98 and outcomes.failures == {"timeout": 1, "unfinished": 1}


def blame_of(cases, *events):
    """Each relay has a machine of its own. Relay 1 is throttled, and 2 is full at first."""
    nodes = {"client-0": 10, "host-0": 11, "host-1": 12} | {f"relay-{n}": n for n in range(4)}
    endpoints = {f"10.0.0.{n}:1": f"relay-{n}" for n in range(4)}
    run = {"origin": 0, "period": 60, "shaped": False, "nodes": nodes, "endpoints": endpoints}
    usage = {"kind": "usage", "cpu_s": 30, "lag_ms": 9}
    events += (
        {"kind": "network"} | run,
        {"kind": "crowd", "node": "client-0", "at_s": 20, "cases": cases},
        {"kind": "crowd", "node": "host-0", "at_s": 0, "guards": {"amber": ["10.0.0.1:1"]}},
        usage | {"machine": 2, "at_s": 0, "busy_s": 26},
        usage | {"machine": 2, "at_s": 20, "busy_s": 25},
        usage | {"machine": 12, "at_s": 0, "busy_s": 30, "lag_ms": 900},
        {"kind": "fault", "machine": 1, "node": "relay-1", "action": "throttle", "start": 0},
    )
    timeline, slices = Timeline([event | {"end": 30} for event in events]), range(0, 30, 10)
    return Blame(timeline, slices, read_cases(timeline, slices)).describe()


def case(at_s, outcome, weight, steps=(4, 4, 4, 7), host=0, said="", **relays):
    relays = {"guard": [0], "hosts_guard": [3]} | relays
    path = [relays.get(position, []) for position in RECORDED]
    return [at_s, 2, outcome, said, weight, host, "amber", steps, path]


def test_a_failure_is_laid_at_its_host_its_guards_and_their_machines():
    unjoined = case(0, "timeout", 3, hosts_guard=[])
    blame = blame_of([unjoined, case(0, "busy", 2, host=1, said="host"), case(20, "slow", 7)])
    assert blame["starved_machines"] == {"12": [0]} and blame["full_machines"] == [2, 0, 0]
    counts = {cause: (row["failed"], row["slow"]) for cause, row in blame["positions"].items()}
    assert counts == {"host full": (2, 0), "hosts_guard faulted": (3, 0), "none of these": (0, 7)}
    assert blame["failed"]["guard"] == {"relay-0 on 0": 5}
    assert blame["failed"]["machine"] == {"0": 5, "10": 5, "1": 3, "11": 3, "3": 2, "12": 2}
    assert blame["failed"]["said"] == {"timeout": 3, "busy by host": 2}


def test_slow_visits_are_set_beside_quick_ones_that_met_the_same():
    cases = [
        case(0, "slow", 10, steps=(4, 4, 9, 10), rendezvous=[2]),
        case(0, "slow", 5, steps=(4, 4, 4, 40), rendezvous=[2], hosts_middle=[1]),
        case(0, "slow", 5, steps=(40, 4, 4, 7), middle=[3, 0, 1]),
        case(0, "quick", 30, rendezvous=[2]),
        case(20, "quick", 70, rendezvous=[2]),
    ]
    assert list(table_of(blame_of(cases)))[2:] == [
        "| rendezvous full | 0 | 15 | 75.0% | 30.0% | 25.0% | 0; 0; 10; 5 |",
        "| later_try faulted | 0 | 5 | 25.0% | 0.0% | 100.0% | 5; 0; 0; 0 |",
        "| none of these | 0 | 0 | 0.0% | 70.0% | 0.0% | 0; 0; 0; 0 |",
    ]


def test_an_introduction_with_no_answer_is_laid_at_its_guard():
    misses = [[0, "silent", "unsent", "10.0.0.2:1", "", 9]]
    answer = {"circuits_by_guard": {"10.0.0.2:1": 40}, "misses": misses}
    event = {"kind": "flood", "machine": 10, "start": 0, "answer": answer}
    (flood,) = blame_of([], event)["floods"]
    assert flood["by_stage"] == {"silent, unsent": 9} and not flood["late_from_point"]
    assert flood["guards"] == {"relay-2 on 2": 40}
    assert flood["misses"] == {"from 0 s: silent, unsent, guard relay-2 on 2 (full)": 9}


def test_the_slowest_visits_steps_are_set_beside_the_typical_ones():
    quick = [1000, 99, 0, 99 * 300, 99 * 200, 99 * 150, 99 * 340]
    crowds = [{"steps": [quick]}, {"steps": [quick, [3000, 4, 2, 1200, 8000, 800, 1600]]}, {}]
    crowds.append({"steps": [quick, [1000, 99, 0, *quick[3:]]]})
    steps = time_spent.visit_steps(crowds)
    assert list(steps["typical"].values()) == [0.3, 0.2, 0.15, 0.34, 0]
    assert list(steps["slowest_1"].values()) == [0.3, 2, 0.2, 0.4, 0.5]


def test_a_crowd_that_is_never_ready_is_the_last():
    ready = {"a": [2, 2, 2], "b": [1, 2, 2], "c": [0, 1, 1]}
    crowds = [
        {"node": node, "at_s": at_s, "clients": 2, "ready": count}
        for node, counts in ready.items()
        for at_s, count in zip((-20, -10, 0), counts)
    ]
    assert time_spent.ready_at(crowds) == {"clients": {"half": 0, "90": math.inf, "last": math.inf}}


def test_a_machines_shares_add_up():
    nodes = {"relay-0": {"cpu_s": 6, "kernel_s": 2, "queued_s": 3}}
    usage = {"cpu_s": 20, "busy_s": 15, "rig_s": 1, "stolen_s": 2, "disk_s": 1, "packets": 1000}
    shares = time_spent.shares([usage | {"nodes": nodes}] * 2)
    assert list(shares.values()) == [0.2, 0.1, 0.05, 0.1, 0.3, 0.05, 0.2, 0.5, 1000, 15000]


def requests_failing_in(*bad):
    ends = {at_s: "timeout" if at_s in bad else "first:900000" for at_s in range(0, 60, 10)}
    counts = [[at_s, "visits\trare", {"started": 1, end: 1}] for at_s, end in ends.items()]
    counts.append([20, "visits\tcut_off", {"started": 1}])
    run = {"kind": "network", "origin": 0, "period": 60, "shaped": True, "nodes": {}, "end": 0}
    timeline = Timeline([run, {"kind": "crowd", "counts": counts, "end": 0}])
    return Requests(timeline, Scenario.of(read_table("calm")))


@pytest.mark.parametrize("bad, seconds", [((), 0), ((20, 30), 20), ((20, 40), math.inf)])
def test_a_run_that_is_still_failing_has_not_recovered(bad, seconds):
    assert recovery(requests_failing_in(*bad), "all", 20, 50) == seconds


@pytest.mark.parametrize(
    "goal, met",
    [
        (Goal(0.8, group="all", measure="success"), True),
        (Goal(0.8, group="all", measure="success", each_slice=True), False),
        (Goal(1, group="rare", measure="success", at_s=30), True),
        (Goal(None, 2, group="all", measure="p99_s"), False),
        (Goal(None, 0.1, group="all", measure="share:timeout"), False),
        (Goal(None, 2, group="popular", measure="p99_s"), False),
        (Goal(None, 4, value="network.packets"), False),
        (Goal(None, 5, value="network.packets"), True),
        (Goal(None, 5, value="network.nothing"), False),
    ],
)
def test_goals(goal, met):
    assert judge_goal(goal, requests_failing_in(20), {"network": {"packets": 5}})["met"] is met


class Wires:
    """Three machines. The first is the `near` group, and the others are at another site."""

    def __init__(self, lab, near={}, far={}, **top):
        groups = [{"name": "near"} | near, {"name": "far", "count": 2, "site": "far"} | far]
        scenario = Scenario.of({"duration_s": 1, "round_trip_ms": 0, "machines": groups} | top)
        self.fabric = lab.enter_context(Fabric(scenario))
        self._lab = lab

    def connect(self, origin, target, seconds=PATIENCE):
        with self.fabric.networks[target].entered():
            server = self._lab.enter_context(socket.create_server(("", 0)))
        with self.fabric.networks[origin].entered():
            address = local_addresses(3)[target], server.getsockname()[1]
            ours = self._lab.enter_context(socket.create_connection(address, seconds))
        return ours, self._lab.enter_context(server.accept()[0])

    def send(self, size):
        """From the first machine to the second. Returns the seconds that it took."""
        ours, theirs = self.connect(0, 1)
        began = time.monotonic()
        threading.Thread(target=ours.sendall, args=(bytes(size),)).start()
        assert len(theirs.recv(size, socket.MSG_WAITALL)) == size
        return time.monotonic() - began


@needs_namespaces
def test_sites_and_lines_add_their_delays(lab):
    far = [{"sites": ["main", "far"], "round_trip_ms": 300}]
    wires = Wires(lab, near={"delay_ms": 200}, distances=far)
    began = time.monotonic()
    wires.connect(0, 1)
    assert time.monotonic() - began > 0.49
    assert [each["connections"] > 0 for each in wires.fabric.take_counts()] == [True, False, False]


@needs_namespaces
@pytest.mark.parametrize(
    "near, far", [({"up_mbit": 2}, {}), ({}, {"down_mbit": 2}), ({"packets": 170}, {})]
)
def test_a_line_holds_its_rate_and_its_queue_drops(lab, near, far):
    wires = Wires(lab, near | {"queue_ms": 20}, far | {"queue_ms": 20})
    assert wires.send(250_000) > 0.99
    assert sum(each["dropped"] for each in wires.fabric.take_counts())
    assert wires.fabric.networks[0].counter("Tcp", "RetransSegs")


@needs_namespaces
def test_packets_keep_to_the_mtu_and_a_fault_makes_a_line_lose_them(lab):
    wires = Wires(lab, mtu=600)
    wires.send(548_000)
    counts = wires.fabric.take_counts()[0]
    assert 1000 <= counts["data_packets"] < counts["packets"] and not counts["lost"]
    with wires.fabric.changed([0], Fault("line", loss=0.05)):
        wires.send(548_000)
    counts = wires.fabric.take_counts()[0]
    assert 0.02 < counts["lost"] / counts["packets"] < 0.09


@needs_namespaces
@pytest.mark.parametrize("congestion", ["cubic", "bbr"])
def test_both_ends_have_the_congestion_control_that_was_chosen(lab, congestion):
    if congestion not in open("/proc/sys/net/ipv4/tcp_available_congestion_control").read():
        pytest.skip(f"this kernel has no {congestion}")
    for end in Wires(lab, congestion=congestion).connect(0, 1):
        name = end.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        assert name.rstrip(b"\0").decode() == congestion


@needs_namespaces
def test_a_cut_goes_one_way_and_spares_the_others(lab):
    wires = Wires(lab)
    ours, theirs = wires.connect(0, 1)
    with wires.fabric.cut([0], into=False):
        wires.connect(1, 2)
        ours.send(b"out")
        theirs.send(b"in")
        assert ours.recv(9) == b"in"
        theirs.settimeout(0.5)
        pytest.raises(TimeoutError, theirs.recv, 9)
    theirs.settimeout(PATIENCE)
    assert theirs.recv(9) == b"out"


TINY = """
duration_s = 20
warm_up_s = 30
lead_in_s = 0
round_trip_ms = 10
machines = [
  { name = "relays", count = 2, authorities = 1, relays = 12 },
  { name = "crowd", hosts = 1, services = 10, clients = 10 },
  { name = "spare" },
]
traffic = [{ kind = "visits", rate = 3, sizes = [1000] }]
faults = [
  { kind = "kill", count = 1, at_s = 2, until_s = 4 },
  { kind = "cut", machines = "spare", at_s = 5, until_s = 17 },
]
goals = [{ group = "all", measure = "p50_s", at_most = 0.01 }]
"""


@needs_namespaces
def test_a_run_here_makes_its_faults_and_misses_an_impossible_goal(tmp_path):
    (scenario := tmp_path / "tiny.toml").write_text(TINY)
    report = play(tmp_path, scenario)
    assert not report["void"] and not report["passed"] and not report["goals"][0]["met"]
    assert report["faults"]["kill"] == 1 and report["faults"]["cut"] > 5
    assert report["groups"]["all"]["served"] and report["network"]["data_packets"]
    assert report["congestion"] == "cubic" and report["promises"]["logs"]["checked"]
    if "bbr" in open("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read():
        assert report["congestion_of_sockets"]["bbr"], "links choose their own"
    assert report == report_of("report", tmp_path / "events.jsonl.xz")


@needs_namespaces
def test_a_slow_visit_is_recorded_with_both_halves_of_its_paths(tmp_path):
    scenario = TINY.partition("faults")[0].replace("round_trip_ms = 10", "round_trip_ms = 300")
    (file := tmp_path / "far.toml").write_text(scenario.replace("rate = 3", "rate = 3, cold = 1"))
    blame = play(tmp_path, file)["blame"]
    assert blame["slow"]["visits"] > 20 and not blame["lacking_hosts_half"]
    cases = list(read_cases(Timeline(read_log([tmp_path])), range(0, 20, 10)))
    assert all(case.nodes[position] for case in cases for position in RECORDED), cases
    assert Counter(classes_of(cases).values()).keys() == {"pinnable", "visible"}


@needs_namespaces
def test_separate_machines_make_one_log_and_a_cut_that_nobody_made_voids_it(lab, tmp_path):
    (scenario := tmp_path / "tiny.toml").write_text(TINY)
    fabric = lab.enter_context(Fabric(Scenario.of(read_table(str(scenario)))))
    common = [RIG, "machine", scenario, *local_addresses(4), f"--begin={int(time.time()) + 30}"]
    machines = []
    for number, network in enumerate(fabric.networks):
        own = f"--number={number}", f"--folder={tmp_path}/{number}", f"--state={tmp_path}/s{number}"
        machines.append(lab.enter_context(subprocess.Popen([*network.prefix, *common, *own])))
        lab.callback(machines[-1].terminate)
    done = [RIG, "done", tmp_path / "3"]
    assert subprocess.run(done).returncode == 1
    assert subprocess.run([*done, f"--wait={4 * PATIENCE}"]).returncode == 0
    assert [machine.wait(2 * PATIENCE) for machine in machines] == [0] * 4
    report = report_of("report", tmp_path)
    assert report["void"] == ["the fault 'cut' at 5 s did not happen"]
    assert report["machines_are"] == "real" and report["groups"]["all"]["served"]


@pytest.mark.skipif(not (ROOT / "../shared/yardstick").exists(), reason="needs the yardstick")
def test_the_yardstick_takes_our_scenarios():
    result = rig("yardstick", "--help")
    assert result.returncode == 0, result.stderr
    assert all(name in result.stdout for name in ("bulk-wan", "upload", "quick-bulk"))


def test_an_error_of_connect_is_that_error_and_only_a_broken_stream_is_a_reset(lab, network):
    def reset(connection):
        connection.recv(1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()

    host, client = lab.host(network, {80: lab.backend(reset)}), lab.client(network)

    async def ending(port):
        ours, theirs = socket.socketpair()
        words = [BINARY, "connect", f"{host.address}:{port}", f"--state={client.state}"]
        with theirs:
            command = subprocess.Popen(words, stdin=theirs, stdout=theirs, stderr=subprocess.PIPE)
        with command:
            end = End(ours)
            with end.watched():
                await end.write(b"x")
                await end.read(1)
            await judge_command(command, end, {})
        return end.ending

    assert asyncio.run(ending(80)) == "reset"
    with pytest.raises(Refusal, match="^refused$"):
        asyncio.run(ending(81))
