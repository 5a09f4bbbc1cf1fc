"""Hosts and networks that are offered more than their lines carry, in the seeded simulation."""

import json
import subprocess

import pytest
from harness.known import known_issue, promised
from harness.program import BINARY, ROOT


def simulate(tmp_path, scenario, seed=1):
    file = tmp_path / "scenario.toml"
    file.write_text(scenario)
    words = ["nice", "-n19", BINARY.parent / "tools/simulate", file, f"--seed={seed}"]
    result = subprocess.run(words, capture_output=True, text=True, timeout=1500)
    assert result.stdout, result.stderr
    return json.loads(result.stdout)


def one_host(line, duration_s, more):
    return f"""
        duration_s = {duration_s}
        warm_up_s = 45
        lead_in_s = 3
        machines = [
          {{ name = "authority", authorities = 1 }},
          {{ name = "relays", count = 24, relays = 24 }},
          {{ name = "host", hosts = 1, queue_ms = 200, {line} }},
          {{ name = "clients", clients = 200, wrong_clocks = 0 }},
        ]
        {more}
    """


def visits(rate, **more):
    times = "".join(f", {key} = {json.dumps(value)}" for key, value in more.items())
    return f'{{ kind = "visits", rate = {rate}, sizes = [1000], weights = [1]{times} }}'


def thin(up_mbit):
    return f'{{ kind = "line", machines = "host", up_mbit = {up_mbit}, down_mbit = 8, at_s = 0 }}'


def test_300_services_on_a_thin_line_come_back_after_an_outage(tmp_path):
    cut = '{ kind = "cut", machines = "host", at_s = 5, until_s = 25, apart = false }'
    more = f"traffic = [{visits(3, at_s=70)}]\nfaults = [{thin(1)}, {cut}]"
    seen = simulate(tmp_path, one_host("services = 300", 90, more))["groups"]["all"]
    assert seen["served"] == seen["started"] > 30, seen


def test_a_host_that_returns_to_a_large_network_spreads_its_audits(tmp_path):
    scenario = f"""
        duration_s = 350
        warm_up_s = 50
        lead_in_s = 3
        machines = [
          {{ name = "authority", authorities = 1 }},
          {{ name = "relays", count = 10, relays = 80 }},
          {{ name = "host", hosts = 1, services = 200 }},
          {{ name = "clients", clients = 20, wrong_clocks = 0 }},
        ]
        traffic = [{visits(2, at_s=60, until_s=80)}]
        faults = [{{ kind = "cut", machines = "host", at_s = 5, until_s = 40, apart = false }}]
    """
    report = simulate(tmp_path, scenario)
    seen = report["groups"]["all"]
    assert seen["served"] == seen["started"] > 20, seen
    causes = [each["causes"].get("host", {}) for each in report["slices"] if each["at_s"] >= 40]
    asked = [each.get("directory", {}).get("handshakes", 0) for each in causes]
    assert sum(asked[:4]) < 4 * 200 and sum(asked) >= 7 * 200, asked


def test_300_services_start_on_a_thin_line(tmp_path):
    line = "services = 300, up_mbit = 1, down_mbit = 8"
    seen = simulate(tmp_path, one_host(line, 200, f"traffic = [{visits(2, at_s=180)}]"))
    assert seen["groups"]["all"]["served"] == seen["groups"]["all"]["started"] > 20, seen["groups"]


def test_a_crowd_over_many_services_is_served_or_told_busy(tmp_path):
    more = f"traffic = [{visits(40, at_s=2)}]\nfaults = [{thin(1)}]"
    seen = simulate(tmp_path, one_host("services = 50", 12, more))["groups"]["all"]
    assert set(seen["outcomes"]) == {"busy"} and seen["served"] > 50, seen


@pytest.mark.parametrize("seed", [1, 2])
def test_a_flooded_host_on_a_thin_line_answers_each_introduction_once(tmp_path, seed):
    flood = '{ kind = "flood", from = "clients", rate = 200, count = 8 }'
    line = "services = 1, up_mbit = 0.5, down_mbit = 8"
    report = simulate(tmp_path, one_host(line, 25, f"traffic = [{visits(1)}, {flood}]"), seed)
    ledger = report["floods"]["flood"]
    assert report["promises"]["replies"]["broken"] == 0, report["promises"]
    assert ledger["balanced"] and ledger["served"] > 100, ledger
    assert ledger["repeated"]["gone"] + ledger["repeated"]["unheard"] == 0, ledger
    assert set(report["groups"]["all"]["outcomes"]) <= {"busy"}


def test_an_idle_network_with_long_links_serves_every_visit(tmp_path):
    scenario = f"""
        duration_s = 20
        warm_up_s = 90
        lead_in_s = 3
        machines = [
          {{ name = "authority", authorities = 1 }},
          {{ name = "relays", count = 24, relays = 24, delay_ms = 200 }},
          {{ name = "host", hosts = 1, services = 1, delay_ms = 200 }},
          {{ name = "clients", clients = 100, wrong_clocks = 0 }},
        ]
        traffic = [{visits(40)}]
    """
    seen = simulate(tmp_path, scenario)["groups"]["all"]
    assert seen["served"] == seen["started"] > 700, seen


@known_issue
def test_a_flood_that_fills_the_relays_leaves_nobody_unanswered_or_starved(tmp_path):
    flood = '{ kind = "flood", from = "clients", rate = 200, count = 8 }'
    scenario = one_host("services = 1", 12, f"traffic = [{visits(10)}, {flood}]")
    report = simulate(tmp_path, scenario.replace("relays = 24", "relays = 24, relay_mbit = 4"))
    ledger, honest = report["floods"]["flood"], report["groups"]["all"]
    assert ledger["served"] and not ledger["surplus"], ledger
    assert ledger["silent_at_point"] == 0 and ledger["longest_from_point_s"] <= 9.5, ledger
    assert honest["served"] >= 0.95 * honest["started"], honest
    with promised():
        assert ledger["silent"] == ledger["repeated"]["silent"] == 0, ledger
        assert honest["served"] == honest["started"], honest


@known_issue
def test_a_flood_from_many_clients_starves_nobody(tmp_path):
    flood = '{ kind = "flood", from = "clients", rate = 200, count = 100 }'
    scenario = one_host("services = 1", 12, f"traffic = [{visits(10)}, {flood}]")
    report = simulate(tmp_path, scenario.replace("relays = 24", "relays = 24, relay_mbit = 2"))
    ledger, honest = report["floods"]["flood"], report["groups"]["all"]
    assert honest["served"] > honest["started"] / 2 and not ledger["surplus"], (ledger, honest)
    assert ledger["silent_at_point"] == 0 and ledger["longest_from_point_s"] <= 9.5, ledger
    with promised():
        assert ledger["silent"] == ledger["repeated"]["silent"] == 0, ledger
        assert honest["served"] == honest["started"], honest


def test_a_flood_among_stalling_relays_is_answered_in_time(tmp_path):
    flood = '{ kind = "flood", from = "clients", rate = 84, count = 4 }'
    stalls = '{ kind = "throttle", count = 3, running = 0.03, cycle_ms = 4000 }'
    scenario = one_host("services = 1", 20, f"traffic = [{flood}]\nfaults = [{stalls}]")
    report = simulate(tmp_path, scenario.replace("relays = 24", "relays = 72"))
    ledger = report["floods"]["flood"]
    assert ledger["balanced"] and ledger["served"] == ledger["sent"] > 1000, ledger
    assert report["promises"]["replies"]["broken"] == 0, ledger


@known_issue
def test_a_point_that_holds_an_introduction_replies_in_time_among_stalling_relays(tmp_path):
    flood = '{ kind = "flood", from = "clients", rate = 50, count = 4 }'
    stalls = '{ kind = "throttle", share = 0.25, running = 0.03, cycle_ms = 5000, at_s = 3 }'
    line = "services = 1, up_mbit = 0.5, down_mbit = 8"
    report = simulate(tmp_path, one_host(line, 8, f"traffic = [{flood}]\nfaults = [{stalls}]"))
    ledger = report["floods"]["flood"]
    assert ledger["busy"] and not ledger["surplus"], ledger
    with promised():
        assert ledger["silent_at_point"] == 0 and ledger["longest_from_point_s"] <= 9.5, ledger


def test_a_flood_that_fills_the_relays_fails_no_owed_fetch(tmp_path):
    flood = '{ kind = "flood", from = "clients", rate = 200, count = 8 }'
    fetches = '{ kind = "fetches", rate = 5, count = 4 }'
    scenario = one_host("services = 8", 12, f"traffic = [{fetches}, {flood}]")
    report = simulate(tmp_path, scenario.replace("relays = 24", "relays = 24, relay_mbit = 1"))
    owed = report["promises"]["fetchable"]
    assert owed["checked"] > 30, owed
    assert owed["broken"] == 0, owed


def test_a_network_short_of_packets_recovers_from_a_cut(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/collapse-small.toml").read_text(), 73)
    late = [each["groups"]["all"] for each in report["slices"] if each["at_s"] >= 90]
    started, served = (sum(each[count] for each in late) for count in ("started", "served"))
    assert started > 300 and served >= 0.99 * started


@known_issue
def test_a_network_short_of_packets_serves_every_visit_during_a_cut(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/collapse-small.toml").read_text())
    seen = report["groups"]["all"]
    assert seen["success"] > 0.6, seen
    with promised():
        assert seen["success"] >= 0.999, seen


@known_issue
def test_busy_relays_serve_every_visit_during_a_cut(tmp_path):
    scenario = """
        hellos = "separate"
        duration_s = 30
        warm_up_s = 60
        lead_in_s = 10
        machines = [
          { name = "authority", authorities = 1 },
          { name = "relays", count = 11, relays = 66, cores = 1, speed = 0.05 },
          { name = "users", count = 11, hosts = 11, services = 600, clients = 2000 },
        ]
        traffic = [{ kind = "visits", rate = 64 }, { kind = "dead", rate = 32 }]
        faults = [{ kind = "cut", machines = "relays", count = 1, at_s = 10 }]
    """
    report = simulate(tmp_path, scenario)
    seen = report["groups"]["all"]
    assert seen["success"] > 0.3, seen
    with promised():
        assert seen["success"] >= 0.999, seen


def test_a_network_short_of_packets_recovers_from_a_restart_of_its_relays(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/restart-small.toml").read_text())
    assert report["goals"] and all(goal["met"] for goal in report["goals"]), report["goals"]


def fetches_across_a_restart(tmp_path, packets):
    scenario = (ROOT / "scenarios/restart-small.toml").read_text().partition("goals")[0]
    scenario = scenario.replace("duration_s = 70", "duration_s = 40")
    scenario = scenario.replace("packets = 1800", f"packets = {packets}")
    fetches = '{ kind = "fetches", rate = 2, count = 3 }'
    report = simulate(tmp_path, scenario.replace("traffic = [", f"traffic = [{fetches}, "))
    owed = report["promises"]["fetchable"]
    assert owed["checked"] > 0, owed
    return owed


def test_a_fetch_outlasts_the_redials_at_1000_packets_a_second(tmp_path):
    owed = fetches_across_a_restart(tmp_path, 1000)
    assert owed["broken"] == 0, owed


@known_issue
def test_a_fetch_outlasts_the_redials_after_a_restart_of_all_relays(tmp_path):
    owed = fetches_across_a_restart(tmp_path, 700)
    with promised():
        assert owed["broken"] == 0, owed


def test_dead_guards_do_not_keep_the_tail_of_a_cut_long(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/cut-small.toml").read_text())
    assert report["goals"] and all(goal["met"] for goal in report["goals"]), report["goals"]


def test_a_network_short_of_packets_recovers_from_a_restart_of_every_node(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/restart-all-small.toml").read_text())
    assert report["goals"] and all(goal["met"] for goal in report["goals"]), report["goals"]


def test_many_services_are_back_45_seconds_after_a_restart_of_every_node(tmp_path):
    scenario = (ROOT / "scenarios/restart-all-small.toml").read_text()
    report = simulate(tmp_path, scenario.replace("services = 100", "services = 2000"))
    assert report["goals"] and all(goal["met"] for goal in report["goals"]), report["goals"]


def full_network(duration_s, traffic, fault):
    network = (ROOT / "scenarios/restart-all-small.toml").read_text().partition("traffic")[0]
    network = network.replace("duration_s = 80", f"duration_s = {duration_s}")
    return f"""{network.replace("services = 100", "services = 2000")}
        traffic = [{traffic}]
        faults = [{{ kind = "line", machines = "workers", packets = 1200 }}, {fault}]
    """


@pytest.fixture(scope="module")
def checks_of_a_restart(tmp_path_factory):
    fetches = '{ kind = "fetches", rate = 4, count = 3 }'
    restart = '{ kind = "kill", role = "all", apart = false, at_s = 10, until_s = 15 }'
    scenario = full_network(90, f"{fetches}, {visits(30)}", restart)
    checks = simulate(tmp_path_factory.mktemp("restart"), scenario)["promises"]
    assert checks["fetchable"]["checked"] > 100 and checks["errors"]["checked"] > 1000, checks
    assert checks["fresh"]["broken"] == checks["streams"]["broken"] == 0, checks
    return checks


@known_issue
@pytest.mark.xdist_group("restart")
def test_a_restart_of_every_node_fails_no_owed_fetch(checks_of_a_restart):
    with promised():
        assert checks_of_a_restart["fetchable"]["broken"] == 0


@known_issue
@pytest.mark.xdist_group("restart")
@pytest.mark.parametrize("error", ["timeout", "no_quorum"])
def test_a_full_network_blames_no_host_or_directory(checks_of_a_restart, error):
    with promised():
        assert error not in checks_of_a_restart["errors"]["by_error"]


@known_issue
def test_silent_relays_fail_no_owed_fetch_in_a_full_network(tmp_path):
    fetches = '{ kind = "fetches", rate = 8, count = 8 }'
    freeze = '{ kind = "freeze", share = 0.3, at_s = 10 }'
    report = simulate(tmp_path, full_network(50, f"{fetches}, {visits(20)}", freeze))
    owed = report["promises"]["fetchable"]
    assert owed["checked"] > 30, owed
    with promised():
        assert owed["broken"] == 0, owed


def test_a_network_serves_its_capacity_in_a_surge_and_then_recovers(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/surge-small.toml").read_text())
    assert report["goals"] and all(goal["met"] for goal in report["goals"]), report["goals"]


@known_issue
def test_relays_that_are_short_of_cpu_keep_serving_and_keep_streams_in_a_surge(tmp_path):
    report = simulate(tmp_path, (ROOT / "scenarios/stays-overloaded-small.toml").read_text())
    checks = report["promises"]
    assert report["groups"]["all"]["served"] > 1000 and checks["streams"]["broken"] == 0, checks
    with promised():
        assert report["passed"], (report["goals"], checks["errors"])


@pytest.fixture(scope="module")
def report_of_churn(tmp_path_factory):
    """The relays and visits of the rig's `churn`, whose relay also freezes 2.6 s before a slice."""
    scenario = """
        duration_s = 40
        warm_up_s = 60
        lead_in_s = 10
        machines = [
          { name = "authority", authorities = 1 },
          { name = "relays", count = 60, relays = 60 },
          { name = "hosts", count = 20, hosts = 20, services = 200 },
          { name = "clients", count = 18, clients = 1800, wrong_clocks = 0 },
        ]
        traffic = [
          { kind = "visits", rate = 50, sizes = [3000], weights = [1] },
          { kind = "dead", rate = 2 },
        ]
        faults = [{ kind = "freeze", count = 1, at_s = 17.4 }]
    """
    report = simulate(tmp_path_factory.mktemp("churn"), scenario)
    assert report["groups"]["visits"]["success"] > 0.99, report["groups"]
    return report


@known_issue
@pytest.mark.xdist_group("churn")
def test_not_found_takes_a_quarter_of_a_second(report_of_churn):
    with promised():
        assert report_of_churn["groups"]["dead"]["p50_s"] <= 0.25


@known_issue
@pytest.mark.xdist_group("churn")
def test_a_frozen_relay_slows_no_visit_that_begins_over_two_seconds_later(report_of_churn):
    p99s = {each["at_s"]: each["groups"]["visits"]["p99_s"] for each in report_of_churn["slices"]}
    with promised():
        # The rig compares with its median slice, which is a calm one.
        assert p99s[20] <= 1.5 * p99s[0], p99s
