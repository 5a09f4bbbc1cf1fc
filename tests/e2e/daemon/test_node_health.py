"""What relays and hosts say of themselves is true, however they are started."""

import json
import re
import shutil
import subprocess

import pytest
from harness import BINARY, Host, eventually, run
from harness.apps import is_sanitized
from harness.drops import after
from harness.scenarios import needs_namespaces
from harness.valves import Valve
from daemon.test_machine_faults import delay_syncs
from daemon.test_operators import metrics


def assert_a_restarted_relay_opens_its_store(lab, prefix):
    network = lab.network(relays=12, authorities=1)
    host = lab.host(network, {80: lab.site({})})
    assert host.address
    seat = network.node(eventually(lambda: host.ask("publish").get("acknowledged_by"))[0])
    network.stop(seat)
    folder = lab.folder("relay")
    (folder / "state").symlink_to(seat.state)
    flags = ["--network", network.file, "--listen", seat.listen]
    lab.daemon("relay", *flags, folder=folder, prefix=prefix)
    eventually(lambda: seat.id in host.ask("publish").get("acknowledged_by", []), "its word")


def test_a_relay_started_with_sigchld_ignored_opens_its_store(lab):
    assert_a_restarted_relay_opens_its_store(lab, ["env", "--ignore-signal=CHLD"])


@needs_namespaces
def test_the_store_is_checked_by_a_fresh_program(lab):
    trace = lab.folder("trace") / "trace"
    strace = ["strace", "-Df", "-o", str(trace), "--trace=execve,exit_group"]
    assert_a_restarted_relay_opens_its_store(lab, [*strace, "-E", "LSAN_OPTIONS=detect_leaks=0"])
    checked = r'(?ms)^(\d+) +execve\("/proc/self/exe".*^\1 +exit_group\(0'
    assert re.search(checked, trace.read_text())


@needs_namespaces
def test_a_relay_that_needs_a_library_path_opens_its_store(lab):
    linked = subprocess.check_output(["ldd", BINARY], text=True)
    library = re.search(r"libresolv\S* => (\S+)", linked)[1]
    folder = lab.folder("libraries")
    shutil.copy(library, folder)
    hidden = after(f"mount --bind /dev/null {library}")
    assert_a_restarted_relay_opens_its_store(lab, [*hidden, "env", f"LD_LIBRARY_PATH={folder}"])


@needs_namespaces
def test_a_relay_without_proc_opens_its_store(lab):
    if is_sanitized():
        pytest.skip("the sanitizers need /proc")
    assert_a_restarted_relay_opens_its_store(lab, after("mount -t tmpfs none /proc"))


def test_a_relay_with_a_hung_disk_is_unwell(lab):
    network = lab.network(relays=12, authorities=1)
    flags = ["--network", network.file, "--listen", f"127.0.0.1:{lab.port()}"]
    relay = lab.daemon("relay", *flags)
    eventually(lambda: relay.status().get("healthy"), "health")
    delay_syncs(lab, [relay.pid], 600)
    eventually(lambda: "stopped answering" in relay.status().get("trouble", ""), "the trouble")


@pytest.mark.parametrize("flags", [[], ["--shared", "--loops=2"]], ids=["plain", "shared"])
def test_the_healthy_metric_counts_a_warning(lab, network, flags):
    port = lab.port()
    host = lab.host(network, {80: lab.site({})}, "--metrics", f"127.0.0.1:{port}", *flags)
    assert host.address
    eventually(lambda: metrics(port)["lanternhouse_healthy"] == 1)
    host.stop()
    (host.state / "guards").unlink()
    host.start()
    assert host.address and host.status()["warning"]
    eventually(lambda: host.status()["healthy"])
    assert metrics(port)["lanternhouse_healthy"] == 0


@pytest.mark.parametrize("kind", ["--standby", "--shared"])
def test_a_standby_with_guards_of_its_own_is_healthy_in_its_metrics_too(lab, network, kind):
    port, site = lab.port(), lab.site({})
    first = lab.host(network, {80: site}, *[kind] * (kind == "--shared"))
    assert first.address
    folder = lab.folder("standby")
    shutil.copytree(first.state / "keys", folder / "state/keys")
    words = ["serve", "--network", network.file, f"--port=80={site.target}", "--framed"]
    standby = lab.own(Host(folder, [*words, kind, "--metrics", f"127.0.0.1:{port}"]))
    eventually(lambda: standby.status().get("healthy"))
    eventually(lambda: metrics(port)["lanternhouse_healthy"] == 1)
    assert "draws new ones" in standby.status()["note"]


@needs_namespaces
def test_a_name_that_gives_no_usable_address_may_be_tried_again(lab, network):
    hosts = lab.folder("names") / "hosts"
    hosts.write_text("0.0.0.0 relay.example\n")
    names = ["unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
    words = ["relay", "--network", network.file, "--state", lab.folder("relay"), "--advertise"]
    assert "cannot dial" in run(*words, "relay.example:9", prefix=names, status=1).stderr
    assert "needs an IPv4" in run(*words, "[::1]:9", status=2).stderr


def test_a_relay_needs_the_ip_version_that_all_have(lab):
    network, port = lab.network(relays=12, authorities=1), lab.port()
    flags = ["--network", network.file, "--advertise", f"[::1]:{port}"]
    flags += ["--listen", f"127.0.0.1:{port}"]
    refusal = run("relay", *flags, "--state", lab.folder("relay"), status=2)
    assert "needs an IPv4 address" in refusal.stderr
    relay = lab.daemon("relay", *flags, "--advertise", f"127.0.0.1:{port}")
    eventually(lambda: relay.status().get("listed"))


def test_the_network_is_not_usable_for_a_client_that_reaches_no_relay(lab, network):
    valve = Valve(lab)
    client = lab.client(network, *valve.flags)

    def status():
        return json.loads(run("network", "status", "--json", "--state", client.state).stdout)

    eventually(lambda: status()["usable"])
    valve.hold()
    valve.break_links()
    eventually(lambda: not status()["usable"])
    valve.release()
    eventually(lambda: status()["usable"])


def test_a_relay_lifts_its_quota_without_waiting_for_the_disk(lab):
    network = lab.network(relays=12, authorities=1)
    config = lab.folder("etc") / "relay.toml"
    config.write_text('quota = "100TB"')
    flags = ["--network", network.file, "--listen", f"127.0.0.1:{lab.port()}", "--config", config]
    relay = lab.daemon("relay", *flags)
    eventually(lambda: relay.status().get("quota_used_bytes"))
    delay_syncs(lab, [relay.pid], 600)
    config.write_text("")
    assert relay.ask("reload") == {"reloaded": True}
