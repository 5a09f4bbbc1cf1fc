"""The crowd tool. Waits belong to the rig's scenarios."""

import json
import subprocess
import time
from collections import Counter

from harness.program import BINARY, PATIENCE, assert_no_crash, eventually


def orders(lab, *entries, hosts=1, **more):
    """Each entry is a kind and its other keys."""
    common = {"rate": 0, "count": 0, "at_s": 0, "until_s": 4, "lead_in_s": 0, "pause_s": 1}
    common |= {"cold": 0.5, "sizes": [1000, 100_000], "weights": [3, 1], "zipf": 0.85}
    common["to"] = [{"service": 0, "services": 8, "host": 0, "hosts": hosts}]
    traffic = [common | {"name": kind, "kind": kind} | keys for kind, keys in entries]
    whole = {"clients": 5, "wrong_clocks": 0.2, "revisit": False, "usual": 1, "rare": 4}
    file = lab.folder("orders") / "orders.json"
    file.write_text(json.dumps(whole | {"hosts_apart_s": [], "traffic": traffic} | more))
    return file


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

    def outcomes(self, label):
        """Once its traffic has ended. A success counts as "ok"."""
        eventually(lambda: {} in self.lines())
        eventually(lambda: self.lines()[-1])
        total = Counter()
        for _, labels, counts in (row for line in self.lines() for row in line.get("counts", [])):
            for key, count in counts.items() if label in labels.split("\t") else ():
                total[key.split(":")[0]] += count
        assert total.pop("last", 0) == total["first"]
        assert total.pop("started", 0) == total.total()
        return {key.replace("first", "ok") for key in +total}

    def stop(self):
        self.process.terminate()
        assert_no_crash(self.process.communicate(timeout=PATIENCE)[1], "crowd")
        assert self.process.returncode == 0


def test_visits_succeed_and_a_page_from_another_host_is_caught(lab, network):
    common = ["--network", network.file, "--slice=1"]
    host = Crowd(lab, "host", "host", *common, "--services=8", "--state", lab.folder("state"))
    eventually(lambda: any(line["reachable"] == 8 for line in host.lines()))
    common += ["--begin", int(time.time())]
    visits = "visits", {"rate": 8}
    others = ("dead", {"rate": 5}), ("chats", {"count": 2})
    right = Crowd(lab, "right", "visit", orders(lab, visits, *others), *common)
    misled = Crowd(lab, "misled", "visit", orders(lab, visits, hosts=8), *common)
    apart = orders(lab, visits, revisit=True, hosts_apart_s=[[0, 0]])
    again = Crowd(lab, "again", "visit", apart, *common)
    for label in ("visits", "dead", "chats"):
        assert right.outcomes(label) == {"ok"}
    assert not right.outcomes("cut_off") and again.outcomes("cut_off") == {"ok"}
    assert "wrong_bytes" in misled.outcomes("visits")
    for crowd in (right, misled, again, host):
        crowd.stop()


def test_it_refuses_a_network_that_is_not_for_tests(lab, network):
    other = lab.folder("other") / "network.toml"
    other.write_text(network.file.read_text().replace("addresses = true", "addresses = false"))
    crowd = Crowd(lab, "refused", "visit", orders(lab), "--network", other)
    assert "test network" in crowd.process.communicate(timeout=PATIENCE)[1]
    assert crowd.process.returncode == 2
