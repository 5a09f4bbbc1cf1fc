"""The roster goes on, as one chain, through faults of authorities and relays."""

from harness.program import eventually


def height(node):
    return node.status()["height"]


def wait_for_relays(node, count):
    eventually(lambda: node.status()["relays_up"] == count, f"{count} relays to be up")


def wait_for_one_chain(nodes, least):
    def agreed():
        states = [node.status() for node in nodes]
        good = all(state["healthy"] and state["height"] >= least for state in states)
        return good and len({state["head"] for state in states}) == 1

    eventually(agreed, "the authorities to agree")


def test_dead_and_frozen_relays_are_marked_while_an_authority_is_frozen(lab):
    network = lab.network(relays=12)
    frozen, witness, *_ = network.authorities()
    dead, stopped, *_ = network.relays()
    network.pause(frozen, stopped)
    network.kill(dead)
    wait_for_relays(witness, 10)
    network.resume(stopped)
    network.start(dead)
    wait_for_relays(witness, 12)
    network.resume(frozen)
    wait_for_one_chain(network.authorities(), height(witness))


def test_a_wiped_authority_comes_back_and_its_vote_counts(lab):
    network = lab.network(relays=12)
    wiped, other, *_ = network.authorities()
    before = height(other)
    network.kill(wiped)
    wiped.empty_state()
    network.start(wiped)
    wait_for_one_chain(network.authorities(), before)
    network.kill(other, network.relays()[0])
    wait_for_relays(wiped, 11)


def test_a_whole_network_restarts(lab):
    network = lab.network(relays=12)
    before = height(network.authorities()[0])
    network.kill(*network.nodes())
    network.start(*network.nodes())
    wait_for_one_chain(network.authorities(), before + 1)
    relays = network.relays()
    eventually(lambda: all(relay.status()["healthy"] for relay in relays), "relays to be well")
