"""A recovery entry that turns time back, in a network that is short of directories."""

import os

from harness import eventually, run
from harness.clocks import wrong_by
from authority.test_recovery import PAGE, recover_by_the_guide, seen_by, trouble


def test_visits_go_on_after_time_is_turned_back_with_two_of_six_directories_dead(lab):
    network = lab.network(relays=12)
    host = lab.host(network, {80: lab.site(PAGE)})
    address = host.address
    for _ in range(6):
        owed = eventually(lambda: host.ask("publish").get("revision"), "an acknowledgement")
    *wrong, right = network.authorities()
    seats = eventually(lambda: host.ask("publish").get("acknowledged_by"), "its seats")
    dead = [network.node(seat) for seat in seats[:2]]
    network.kill(*dead)
    eventually(lambda: right.status()["relays_up"] == 10, "the marks")
    network.stop(*wrong)
    names = [each.name for each in wrong]
    run("testnet", "start", network.folder, *names, env=os.environ | wrong_by(2 * 3600))
    eventually(lambda: right.status()["clock"], "time to run ahead")
    network.stop(*wrong)
    network.start(*wrong)
    eventually(lambda: "past its clock" in trouble(right), "the advice")
    recover_by_the_guide(lab, wrong)
    eventually(lambda: seen_by(right)["epoch"] and right.status()["rings"], "a ring")

    client = lab.client(network)
    eventually(lambda: client.curl(f"http://{address}/").stdout == b"hello", "a visit")
    assert client.ask("fetch", address).get("revision", owed) >= owed
    network.start(*dead)
    assert eventually(lambda: host.ask("publish").get("revision"), "an acknowledgement") > owed


def test_an_authority_whose_clock_is_right_again_names_the_recovery_entry(lab):
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.stop(authority)
    run("testnet", "start", network.folder, authority.name, env=os.environ | wrong_by(86400))
    height = authority.status()["height"]
    eventually(lambda: authority.status()["height"] > height + 1, "entries in the future")
    network.stop(authority)
    network.start(authority)
    eventually(lambda: "waits for a recovery entry" in trouble(authority), "the advice")
