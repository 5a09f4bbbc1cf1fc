"""A running network goes to a later release, one node at a time."""

import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, Client, Node, ask, echo, eventually, read_all, read_exactly, run
from harness.next_release import NEXT, NextRelease

RESERVED_TAG = str(0x2A2A)
TAGS_OF_STEADY = {("HopRequest", "1"), ("ForkRequest", "1"), ("Extend", "1")}
TAGS_OF_FIXES2 = {("DirectoryRequest", "1"), ("FromHost", "1")}
# What an origin says to others than its guard.
PAST_THE_GUARD = {
    *("HopRequest", "Extend", "ForkRequest", "IntroRequest", "FromHost", "DirectoryRequest"),
    *("Descriptor", "DescriptorBody", "Hello", "Greeting", "Frame"),
}
FROM_PAST_THE_GUARD = {"Extended", "RendezvousReply", "IntroReply", "ToHost", "DirectoryReply"}
BETWEEN_NEIGHBOURS = {
    *("LinkOffer", "LinkAnswer", "AskForUpdate", "UpdatePart"),
    *("CheckInMessage", "CheckInVerdict", "AgreementMessage"),
}


def exchange(stream, size):
    data = os.urandom(size)
    stream.sendall(data)
    assert read_exactly(stream, size) == data


def end_cleanly(stream):
    stream.shutdown(socket.SHUT_WR)
    assert read_all(stream) == b""


def first_visit(client, address):
    """Under a new identity, so with a lookup, an introduction and a session of its own."""
    with client.connect(address, 7, user=os.urandom(8).hex()) as stream:
        exchange(stream, 3000)
        end_cleanly(stream)


def vote(network, later, *words):
    for authority in network.authorities()[:3]:
        run("authority", "vote", "--state", authority.state, "set", *words, **later.for_run())


def says_upgrade(node):
    return "upgrade" in str(node.status().get("trouble")).lower()


def names(records):
    return {record[0] for record in records}


class Repeated:
    """Runs `work(going)` on a thread. `going()` paces it, and is false once it is to end."""

    def __init__(self, lab, work):
        self.steps = 0
        self._work = work
        self._ending = threading.Event()
        self._thread = lab.enter_context(ThreadPoolExecutor(1))
        lab.callback(self._ending.set)
        self.start()

    def start(self):
        self._ending.clear()
        self._result = self._thread.submit(self._work, self._going)

    def finish(self):
        self._ending.set()
        self._result.result()

    def has_passed(self, steps):
        if self._result.done():
            self._result.result()
        return self.steps > steps

    def _going(self):
        self.steps += 1
        return not self._ending.wait(0.1)


class Load:
    """From each client to each host, one first visit after another and one lasting stream."""

    def __init__(self, lab, clients, hosts):
        self._all = []
        self.ending_with = {origin: [] for origin in (*clients, *hosts)}
        for client in clients:
            for host in hosts:
                self._add(lab, client, host, host.address)

    def _add(self, lab, client, host, address):
        def visit(going):
            while going():
                first_visit(client, address)

        def talk(going):
            with client.connect(address, 7) as stream:
                while going():
                    exchange(stream, 20_000)
                end_cleanly(stream)

        visits, stream = Repeated(lab, visit), Repeated(lab, talk)
        self._all += [visits, stream]
        # A stream cannot outlive the process at either of its ends. Visits to a host go on.
        self.ending_with[client] += [visits, stream]
        self.ending_with[host].append(stream)

    def await_progress(self):
        marks = [(each, each.steps + 1) for each in self._all]
        eventually(lambda: all([each.has_passed(mark) for each, mark in marks]), "the load")

    def finish(self):
        for each in self._all:
            each.finish()


def test_every_node_is_upgraded_under_load_and_some_go_back(lab):
    network = lab.network(relays=12)
    hosts = [lab.host(network, {7: lab.backend(echo)}) for _ in range(2)]
    clients = [lab.client(network) for _ in range(2)]
    straggler = lab.client(network)
    address = hosts[0].address
    authorities = network.authorities()
    later = NextRelease(lab)
    load = Load(lab, clients, hosts)

    def height():
        return min(ask("status", each.state).get("height", 0) for each in authorities)

    def restart(node, program):
        print(f"{time.strftime('%X')} {node.state} goes to {program.name}")
        if isinstance(node, Node):
            before = height()
            network.stop(node)
            network.start(node, executable=program, env=later.env)
            eventually(lambda: node.status().get("healthy"), node.name)
            if node.role == "relay":
                eventually(lambda: height() > before, "the roster to note the restart")
        else:
            for each in load.ending_with[node]:
                each.finish()
            if isinstance(node, Client):
                later.restart(node, program)
                node.wait_until_ready()
            else:
                later.replace(node, program)
                assert node.address
            for each in load.ending_with[node]:
                each.start()
        load.await_progress()

    groups = [authorities, network.relays(), hosts, clients]
    nodes = [node for group in groups for node in group]
    # Each restart changes the node's release, so one of each role goes there, back and there again.
    restarts = nodes + 2 * [random.choice(group) for group in groups]
    random.shuffle(restarts)
    for at, node in enumerate(restarts):
        restart(node, BINARY if restarts[:at].count(node) == 1 else NEXT)
    assert names(later.recorded("used")) >= BETWEEN_NEIGHBOURS
    assert not names(later.recorded("used")) & PAST_THE_GUARD

    vote(network, later, "start.next", "soon")
    eventually(lambda: len(later.recorded("started")) == len(nodes), "the feature to start")
    restart(hosts[0], NEXT)  # For a new descriptor.
    restart(network.relays()[0], NEXT)  # For an entry with changes.
    added = PAST_THE_GUARD | FROM_PAST_THE_GUARD | {"Change"}
    eventually(lambda: names(later.recorded("used")) >= added, "every new field to be used")

    # A client that was never upgraded steps over all that is new, until it is required.
    first_visit(straggler, address)
    vote(network, later, "require.next", "soon")
    eventually(lambda: says_upgrade(straggler))
    eventually(lambda: names(later.recorded("moved")) == {"HopRequest", "Hello"})

    load.await_progress()
    load.finish()
    assert not later.recorded("refused")


def test_nobody_past_the_guard_can_tell_an_origins_release_until_the_feature_starts(lab):
    observers, origins = NextRelease(lab), NextRelease(lab)
    network = lab.network(relays=12, **observers.for_run())
    far_host = lab.host(network, {7: lab.backend(echo)}, **observers.for_daemon()).address
    far_client = lab.client(network, **observers.for_daemon())

    def seen_of(**release):
        """Each message's name, kind, size and tags, as relays and the far ends read them."""
        observers.forget()
        host = lab.host(network, {7: lab.backend(echo)}, **release)
        client = lab.client(network, **release)
        for _ in range(5):
            first_visit(client, far_host)
            first_visit(far_client, host.address)
        host.stop()
        client.stop()
        return {seen for seen in observers.recorded("read") if seen[0] in PAST_THE_GUARD}

    def tags(seen):
        return {(name, tag) for name, _, _, *all_tags in seen for tag in [None, *all_tags]}

    def sizes(seen):
        """Of those whose size does not depend on timing."""
        fixed = {"Hello", "Greeting", "Descriptor", "DescriptorBody", "IntroRequest"}
        return {(name, kind, size) for name, kind, size, *_ in seen if name in fixed}

    old, new = seen_of(), seen_of(**origins.for_daemon())
    assert names(old) == PAST_THE_GUARD
    # A new network has started `steady`, so every origin asks for late signals and marks leaders.
    # It has started `fixes2` too, so every new host names the counts that it skips.
    started = TAGS_OF_STEADY | TAGS_OF_FIXES2
    assert {tag for _, tag in tags(old) - started} == {None, RESERVED_TAG}
    assert tags(new) == tags(old) and sizes(new) == sizes(old)

    vote(network, observers, "start.next", "soon")
    eventually(lambda: len(observers.recorded("started")) == len(network.nodes()) + 2)
    assert tags(seen_of(**origins.for_daemon())) > tags(old)


@pytest.mark.parametrize("program", [BINARY, NEXT], ids=["shipped", "next"])
def test_nor_can_the_far_end_tell_it_by_sending_what_is_new(lab, network, program):
    def origins(**release):
        host = lab.host(network, {7: lab.backend(echo)}, **release)
        return lab.client(network, **release), host.address

    client, address = origins(program=program)
    far_client, far_address = origins(**NextRelease(lab, probe="false").for_daemon())
    first_visit(client, far_address)
    first_visit(far_client, address)

    probe = NextRelease(lab, probe="moved")
    far_client = lab.client(network, **probe.for_daemon())
    with ThreadPoolExecutor(1) as thread:
        thread.submit(first_visit, far_client, address)
        gone, greeted = ("IntroReply", "3"), ("Greeting", "0")
        heard = eventually(lambda: {seen[:2] for seen in probe.recorded("read")} & {gone, greeted})
        far_client.kill()
    assert heard == {gone}
