"""The package's alert rules and dashboard, against the metrics of running daemons."""

import json
import os
import re
import shlex
import shutil
import subprocess
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
from harness import eventually
from harness.guides import Guide
from harness.program import ROOT, run

MONITORING = ROOT / "packaging/monitoring"
ALERTS = re.findall(r"expr: (.*)", (MONITORING / "alerts.yml").read_text())
PANELS = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
GRAPHS = [target["expr"] for panel in PANELS for target in panel.get("targets", [])]
SECTION = "Alerts and a dashboard"


class Watched:
    """A network in which an authority, a relay and a host offer metrics."""

    def __init__(self, lab):
        self.network = lab.network(relays=12, authorities=1)
        self.targets = [f"127.0.0.1:{lab.port()}" for _ in range(3)]
        self.folder = lab.folder("founder")
        words = {
            '"127.0.0.1:9452"': ", ".join(f'"{target}"' for target in self.targets),
            "127.0.0.1:9452": self.targets[0],
            "network.toml": self.network.file,
            "/usr/share/lanternhouse/monitoring": MONITORING,
            "30s": "2s",
        }
        self.guide = Guide("founding.md", self.folder, words)
        (node,) = self.network.authorities()
        self.network.stop(node)
        command = shlex.split(self.guide.take(SECTION))[1:]
        self.authority = lab.daemon(*command, state=node.state, env={"LANTERNHOUSE_MEASURE": "1"})
        flags = [f"--listen=127.0.0.1:{lab.port()}", f"--metrics={self.targets[1]}"]
        relay = lab.daemon("relay", "--network", self.network.file, *flags)
        host = lab.host(self.network, {80: lab.site({})}, f"--metrics={self.targets[2]}")
        for daemon in (self.authority, relay, host):
            eventually(lambda: daemon.status().get("healthy"), f"{daemon.log} to be well")

    def page(self, number=0):
        return urlopen(f"http://{self.targets[number]}/metrics").read().decode()

    def total(self, start):
        lines = self.page().splitlines()
        return sum(float(it.split()[-1]) for it in lines if it.startswith(f"lanternhouse_{start}"))

    def relays(self):
        words = ["network", "status", "--json", "--state", self.authority.state]
        return json.loads(run(*words).stdout)["relays"]


def test_an_authority_shows_the_whole_network_and_names_no_relay(lab):
    watched = Watched(lab)
    eventually(lambda: watched.total('test_visits_total{outcome="served"}'), "a test visit")
    assert watched.total("test_visit_seconds_sum") > 0
    eventually(lambda: watched.total("network_releases") == 13, "every relay's release")
    eventually(lambda: watched.total("network_arcs_without_quorum") == 0, "every quorum")

    def weight():
        return 1000 * sum(relay["weight"] for relay in watched.relays())

    eventually(lambda: watched.total("network_capacity") == weight(), "the sum of the weights")
    labels = set(re.findall(r'(\w+)="', watched.page()))
    assert labels == {"version", "class", "outcome", "le"}

    offered = set(re.findall(r"lanternhouse_\w+", "".join(map(watched.page, range(3)))))
    asked = set(re.findall(r"lanternhouse_\w+", " ".join(ALERTS + GRAPHS)))
    assert asked and asked <= offered

    seats = {relay["id"] for relay in watched.relays() if "directory" in relay["roles"]}
    watched.network.kill(*[node for node in watched.network.relays() if node.id in seats])
    eventually(lambda: watched.total("network_arcs_without_quorum"), "quorums to be missed")


def test_an_authority_says_which_other_it_does_not_hear(lab):
    network = lab.network(relays=12, authorities=4)
    own, other, *_ = network.authorities()
    network.stop(own, other)
    address = f"127.0.0.1:{lab.port()}"
    words = ["authority", "--network", network.file, f"--metrics={address}"]
    authority = lab.daemon(*words, state=own.state)
    eventually(lambda: authority.status().get("out_of_touch") == [other.id])
    page = urlopen(f"http://{address}/metrics").read().decode()
    assert "\nlanternhouse_authority_out_of_touch 1\n" in page
    said = f"it has lost touch with authority {other.id}"
    eventually(lambda: said in authority.log.read_text())
    network.start(other)
    eventually(lambda: f"no longer so: {said}" in authority.log.read_text())
    assert authority.status()["out_of_touch"] == []


def test_prometheus_finds_data_for_every_query(lab):
    program = shutil.which("prometheus", path=f"{ROOT}/build/servers/usr/bin:{os.environ['PATH']}")
    if not program:
        pytest.skip("prometheus is missing; scripts/test fetches it if build/servers is removed")
    watched = Watched(lab)
    config, address = watched.guide.write(SECTION), f"127.0.0.1:{lab.port()}"
    log = watched.folder / "prometheus.log"
    command = [program, f"--config.file={config}", f"--web.listen-address={address}"]
    command.append(f"--storage.tsdb.path={watched.folder}/data")
    server = subprocess.Popen(command, stderr=lab.enter_context(log.open("w")))
    lab.callback(lab.enter_context(server).kill)
    eventually(lambda: server.poll() or "Server is ready" in log.read_text(), "Prometheus")
    assert server.poll() is None, log.read_text()

    def result(query):
        url = f"http://{address}/api/v1/query?{urlencode({'query': query})}"
        try:
            return json.load(urlopen(url))["data"]["result"]
        except HTTPError as error:
            pytest.fail(f"{query}: {error.read()}")

    # With `bool` a comparison has a result even if it is false, as long as its sides match.
    conditions = [re.sub(r" (==|<=|<|>) ", r" \1 bool ", alert) for alert in ALERTS]
    for query in conditions + GRAPHS:
        # Only a host whose identity key is offline has that sample.
        if "signing_keys" not in query:
            eventually(lambda: result(query), query)
