"""A small network, and two machines that would take it over."""

import json
import re
from collections import Counter

from harness import eventually, run
from harness.machines import Internet

PORT = 9400
ORDINARY = 16
# The most that one address may have.
ON_EACH_MACHINE = 8


def test_strangers_get_no_role_until_all_are_admitted(lab):
    internet = Internet(lab)
    machine, address, _ = internet.machine(v6=False)
    folder = lab.folder("authority")
    card = folder / "card"
    advertise = ["--advertise", f"{address}:{PORT}"]
    card.write_text(run("authority", "init", "--state", folder / "state", *advertise).stdout)
    file = folder / "network.toml"
    text = run("network", "create", "--relays", ORDINARY, card).stdout
    file.write_text(re.sub("probation = .*", 'probation = "2s"', text))
    authority = lab.daemon("authority", "--network", file, folder=folder, prefix=machine.prefix)

    def start_relays(count, *flags):
        machine, address, _ = internet.machine(v6=False)
        for port in range(PORT, PORT + count):
            words = ["relay", "--network", file, "--advertise", f"{address}:{port}", *flags]
            lab.daemon(*words, folder=lab.folder("relay"), prefix=machine.prefix)

    def relays():
        status = run("network", "status", "--state", authority.state, "--json").stdout
        return {relay["id"]: relay for relay in json.loads(status)["relays"]}

    for _ in range(ORDINARY):
        start_relays(1)
    eventually(lambda: authority.status().get("usable"), "the network to open")
    founders = relays()
    for _ in range(2):
        start_relays(ON_EACH_MACHINE, "--bandwidth", "100MB/s")
    eventually(lambda: len(relays()) == ORDINARY + 2 * ON_EACH_MACHINE, "the strangers to join")

    def strangers_roles():
        strangers = (relay for relay in relays().values() if relay["id"] not in founders)
        return Counter(role for relay in strangers for role in relay["roles"])

    height = authority.status()["height"]
    eventually(lambda: authority.status()["height"] > height + 1, "their probation to end")
    assert strangers_roles() == {"middle": 2 * ON_EACH_MACHINE}
    assert all(("guard" in r["roles"]) != ("directory" in r["roles"]) for r in founders.values())

    run("authority", "vote", "--state", authority.state, "admit", "all")
    eventually(lambda: strangers_roles()["guard"], "strangers to become guards")
