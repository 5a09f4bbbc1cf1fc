"""A relay does not judge the network by a roster that nobody is left to change."""

import json

from harness import eventually, run


def test_the_network_is_not_usable_for_the_last_relay(lab):
    network = lab.network(relays=12, authorities=1)
    last = network.relays()[0]

    def is_usable():
        said = run("network", "status", "--json", "--state", last.state).stdout
        return json.loads(said)["usable"]

    eventually(is_usable)
    network.kill(*(node for node in network.nodes() if node.name != last.name))
    eventually(lambda: not is_usable(), "it to notice", 20)
