"""The simulation, as scripts/simulate runs it."""

import json
import subprocess

import pytest
from harness.program import BINARY, ROOT

SCENARIOS = ROOT / "scenarios"
TINY = """
duration_s = 30
warm_up_s = 50
lead_in_s = 0

[[machines]]
name = "all"
count = 4
authorities = 1
relays = 24
hosts = 2
services = 4
clients = 200

[[traffic]]
kind = "visits"
rate = 2

[[traffic]]
kind = "fetches"
rate = 8

[[traffic]]
kind = "flood"
rate = 4
until_s = 12
"""


def simulate(file, *options):
    words = ["nice", "-n19", BINARY.parent / "tools/simulate", file, *options]
    return subprocess.run(words, capture_output=True, text=True, timeout=1500)


def simulate_tiny(tmp_path, more, *options):
    (tmp_path / "tiny.toml").write_text(TINY + more)
    return simulate(tmp_path / "tiny.toml", *options)


def test_small_meets_its_goals_and_two_runs_of_a_seed_agree():
    first = simulate(SCENARIOS / "small.toml", "--seed=7", "--threads=1")
    assert first.returncode == 0, first.stdout + first.stderr
    report = json.loads(first.stdout)
    assert all(promise["checked"] > 0 for promise in report["promises"].values())
    assert report["network"]["longest_queue_s"] > 0.01, "the packet limit was never felt"
    assert not any("unknown" in causes for causes in report["causes"].values())
    assert simulate(SCENARIOS / "small.toml", "--seed=7", "--threads=2").stdout == first.stdout


def test_another_seed_is_another_run(tmp_path):
    runs = [simulate_tiny(tmp_path, "", f"--seed={seed}") for seed in (1, 2)]
    assert [run.returncode for run in runs] == [0, 0]
    assert json.loads(runs[0].stdout)["network"] != json.loads(runs[1].stdout)["network"]


@pytest.mark.parametrize("promise", ["fetchable", "fresh", "streams", "logs", "replies", "errors"])
def test_each_check_finds_its_promise_broken(tmp_path, promise):
    # A host that starts again calls its guards anew.
    restart = '[[faults]]\nkind = "kill"\nrole = "host"\nat_s = 8\nuntil_s = 9\n'
    sabotage = f'[[faults]]\nkind = "sabotage"\npromise = "{promise}"\nat_s = 5\n'
    run = simulate_tiny(tmp_path, sabotage + (restart if promise == "logs" else ""))
    assert run.returncode == 1, run.stderr
    assert json.loads(run.stdout)["promises"][promise]["broken"] > 0


@pytest.mark.parametrize("name", ["hosts-failover", "hosts-chaos"])
def test_several_hosts_meet_their_goals_and_keep_their_promises(name):
    run = simulate(SCENARIOS / f"{name}.toml")
    assert run.returncode == 0, run.stdout[-6000:] + run.stderr
    promises = json.loads(run.stdout)["promises"]
    tried = ["once", "entries", "revoked", "alone"] if name == "hosts-chaos" else ["once"]
    assert all(promises[promise]["checked"] > 100 for promise in tried)


COPIES = """
duration_s = 40
warm_up_s = 50
lead_in_s = 0
machines = [
  { name = "network", count = 4, authorities = 1, relays = 24 },
  { name = "public", hosts = 1, services = 1 },
  { name = "copy", hosts = 1, copies = "public" },
  { name = "private", hosts = 1, services = 1, private = true },
  { name = "standby", hosts = 1, copies = "private", precedence = "standby" },
  { name = "members", clients = 4, clients_per_process = 1 },
  { name = "visitors", clients = 100 },
]
traffic = [
  { kind = "visits", from = "visitors", to = "public", rate = 2 },
  { kind = "visits", from = "members", to = "private", rate = 1 },
  { kind = "fetches", from = "visitors", to = "public", rate = 1, count = 1 },
]
[[faults]]
kind = "revoke"
machines = "private"
count = 2
at_s = 10
"""


@pytest.mark.parametrize("promise", [None, "once", "entries", "revoked", "alone"])
def test_each_check_of_several_hosts_finds_its_promise_broken(tmp_path, promise):
    sabotage = f'[[faults]]\nkind = "sabotage"\npromise = "{promise}"\nat_s = 1\n'
    (tmp_path / "copies.toml").write_text(COPIES + (sabotage if promise else ""))
    run = simulate(tmp_path / "copies.toml")
    assert run.returncode == (1 if promise else 0), run.stdout[-3000:] + run.stderr
    assert not promise or json.loads(run.stdout)["promises"][promise]["broken"] > 0


def test_a_missed_goal_fails_the_run(tmp_path):
    goals = """
        [[goals]]
        group = "all"
        measure = "p99_s"
        each_slice = true
        at_most = 0.01
        [[goals]]
        value = "network.packets"
        at_least = 1
        [[goals]]
        group = "nobody"
        measure = "success"
        at_least = 0
    """
    run = simulate_tiny(tmp_path, goals)
    assert run.returncode == 1, run.stderr
    assert [goal["met"] for goal in json.loads(run.stdout)["goals"]] == [False, True, False]


@pytest.mark.parametrize(
    "more, named",
    [
        ('[[faults]]\nkind = "cut"\nmachines = "nowhere"', "must be one of: all"),
        ('[[traffic]]\nkind = "visits"\nrate = -1', "'rate' must be a number"),
        ('[[traffic]]\nkind = "chats"\nrate = 1', "rate"),
        ('[[machines]]\nname = "x"\nservices = 3', "need a host"),
    ],
)
def test_a_mistake_in_a_scenario_is_named_with_its_line(tmp_path, more, named):
    run = simulate_tiny(tmp_path, more)
    assert run.returncode == 2
    assert "tiny.toml:" in run.stderr and named in run.stderr


def test_the_first_byte_of_a_long_page_does_not_wait_for_the_rest_of_its_frame(tmp_path):
    def median_wait(size):
        visits = TINY.split("[[traffic]]")[0] + '[[traffic]]\nkind = "visits"\nrate = 2\n'
        (tmp_path / "pages.toml").write_text(visits + f"sizes = [{size}]\nweights = [1]\n")
        return json.loads(simulate(tmp_path / "pages.toml").stdout)["groups"]["all"]["p50_s"]

    assert median_wait(20000) < median_wait(1000) + 0.05


def test_a_dead_lookup_takes_few_cells_and_fewer_acknowledgements(tmp_path):
    traffic = """
        [[traffic]]
        kind = "dead"
        rate = 20
    """
    scenario = TINY.split("[[traffic]]")[0].replace("count = 4", "count = 12") + traffic
    (tmp_path / "dead.toml").write_text(scenario)
    report = json.loads(simulate(tmp_path / "dead.toml").stdout)
    lookups, sent = report["groups"]["dead"]["started"], report["causes"]["client"]["directory"]
    # One cell out and one back on three links, and one each way for five seats.
    assert sent["messages"] < 17 * lookups
    assert sent["packets"] < 1.7 * sent["data_packets"]


def test_an_idle_clients_roster_comes_in_less_than_whole_cells(tmp_path):
    (tmp_path / "idle.toml").write_text(
        """
        duration_s = 600
        warm_up_s = 200
        settling_s = 60
        machines = [
          { name = "network", authorities = 1, relays = 100, relays_share_roster = true },
          { name = "phones", clients = 4, clients_per_process = 1 },
        ]
        """
    )
    report = json.loads(simulate(tmp_path / "idle.toml").stdout)
    # Whole cells would take 135.
    assert report["nodes"]["phones"]["mb_per_month"] < 70


def test_hellos_ride_in_lookups_only_if_the_scenario_asks(tmp_path):
    def wait_and_circuits(top):
        (tmp_path / "hellos.toml").write_text(top + TINY)
        run = simulate(tmp_path / "hellos.toml")
        assert run.returncode == 0, run.stderr
        report = json.loads(run.stdout)
        to_points = report["causes"]["client"]["introduction"]["handshakes"]
        return report["groups"]["all"]["p50_s"], to_points

    wait, circuits = wait_and_circuits("")
    riding_wait, riding_circuits = wait_and_circuits('hellos = "in-lookup"')
    assert riding_wait < wait and riding_circuits < 0.7 * circuits
