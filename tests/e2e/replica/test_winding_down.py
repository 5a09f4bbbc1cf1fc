"""A host that stops or stands by takes no new connection, and loses none that it has."""

import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from harness import echo, eventually, known_issue, promised, read_exactly, run
from harness.valves import Valve
from session.test_early_data import ask
from replica.test_standby import answerer, host_with, service


def first_host(lab, network, *flags):
    vault = lab.folder("vault")
    run("service", "key", "default", "--state", vault)
    return host_with(lab, network, vault / "keys", b"1", *flags)


def replace(lab, network, first, *flags):
    second = host_with(lab, network, first.state / "keys", b"2", *flags)
    assert second.address == first.address
    return second


def has_given_way(host):
    return service(host)["standing_by"] and not service(host)["introduction_points"]


def sessions_begun(host):
    """A session whose last stream had not quite ended may still resume at its own host."""
    counts = service(host)
    return counts["joined"] - counts["resumed"]


def open_stream(lab, client, address, user):
    stream = lab.enter_context(client.connect(address, user=user))
    assert stream.recv(1) == b"1"
    return stream


def await_resume_by_newest_descriptor(client):
    """One lookup may be under way, so it waits until a later one has ended."""
    before = client.status()["since_start"]["lookups"]
    eventually(lambda: client.status()["since_start"]["lookups"] >= before + 2, "its lookups")


def assert_alive(stream):
    stream.sendall(b"still here")
    assert read_exactly(stream, 10) == b"still here"


@pytest.mark.parametrize("old, new", [([], ["--take-over"]), (["--standby"], [])])
def test_a_host_that_stands_by_takes_no_returning_visitor(lab, network, client, old, new):
    first = first_host(lab, network, *old)
    assert answerer(client, first.address, "idle") == b"1"
    stream = open_stream(lab, client, first.address, "busy")
    replace(lab, network, first, *new)
    eventually(lambda: service(first)["standing_by"])
    assert [answerer(client, first.address, user) for user in ("idle", "busy")] == [b"2", b"2"]
    assert_alive(stream)
    stream.close()
    eventually(lambda: not service(first)["sessions"], "its last session to end")


def test_a_host_that_has_given_way_keeps_its_streams_through_a_broken_path(lab, network):
    valve = Valve(lab)
    client, first = lab.client(network, *valve.flags), first_host(lab, network)
    stream = open_stream(lab, client, first.address, "user")
    replace(lab, network, first, "--take-over")
    eventually(lambda: has_given_way(first))
    # The client now holds the second host's descriptor.
    assert answerer(client, first.address, "user") == b"2"
    valve.break_links()
    assert_alive(stream)
    assert service(first)["resumed"]


def test_a_stream_that_outlasts_the_drain_is_reset_by_its_host(lab, network):
    client, host = lab.client(network), first_host(lab, network, "--drain", "1s")
    stream = open_stream(lab, client, host.address, "user")
    host.stop()
    with pytest.raises(ConnectionResetError):
        stream.recv(1)
    # A client that is told nothing makes a visit every few seconds until it gives up.
    assert client.status()["since_start"]["visits"] < 5


def test_a_draining_host_keeps_the_points_that_its_streams_need(lab):
    network, valve = lab.network(authorities=1), Valve(lab)
    client, host = lab.client(network, *valve.flags), first_host(lab, network, "--drain", "10m")
    stream = open_stream(lab, client, host.address, "user")
    points = eventually(lambda: len(all := service(host)["introduction_points"]) == 3 and all)
    host.signal(signal.SIGTERM)
    eventually(lambda: "stopping" in service(host).get("trouble", ""))
    for point in points:
        network.stop(network.node(point))
        time.sleep(1)
        network.start(network.node(point))
        assert_alive(stream)
    valve.break_links()
    assert_alive(stream)
    stream.close()
    assert host.wait() == 0


def test_a_stopping_host_serves_a_stream_that_it_has_confirmed(lab, network):
    valve = Valve(lab)
    client = lab.client(network, *valve.flags)
    host = lab.host(network, {80: lab.backend(echo)}, "--drain", "10m")
    address = host.address
    valve.delay = 0.15
    with client.connect(address) as stream:
        host.signal(signal.SIGTERM)
        assert_alive(stream)
    assert host.wait() == 0


def test_a_host_that_wakes_to_find_itself_replaced_takes_no_visit(lab, network, client):
    first = first_host(lab, network)
    address = first.address
    earlier = [f"earlier{number}" for number in range(5)]
    assert {answerer(client, address, user) for user in earlier} == {b"1"}
    begun = sessions_begun(first)
    first.pause()
    second = host_with(lab, network, first.state / "keys", b"2", "--take-over")
    assert second.address == address
    time.sleep(6)
    first.resume()
    # It is awake once it answers.
    assert not service(first)["reachable"]
    assert {answerer(client, address, user) for user in earlier} == {b"2"}
    eventually(lambda: has_given_way(first))
    assert sessions_begun(first) == begun and "giving up" not in second.log.read_text()


def test_a_lone_host_that_wakes_serves_again(lab, network, client):
    host = first_host(lab, network)
    stream = open_stream(lab, client, host.address, "user")
    host.pause()
    time.sleep(6)
    host.resume()
    assert_alive(stream)
    assert answerer(client, host.address, "user") == b"1"
    assert "taking over" not in host.log.read_text()


def test_a_host_that_was_cut_off_and_replaced_displaces_nobody(lab, network, client):
    valve = Valve(lab)
    first = first_host(lab, network, *valve.flags)
    assert answerer(client, first.address, "earlier") == b"1"
    valve.hold()
    valve.break_links()
    second = replace(lab, network, first, "--take-over")
    eventually(lambda: second.status()["healthy"] and service(second)["revision"])
    begun = sessions_begun(first)
    time.sleep(11)
    valve.release()
    eventually(lambda: has_given_way(first))
    assert [answerer(client, first.address, user) for user in ("earlier", "new")] == [b"2", b"2"]
    assert sessions_begun(first) == begun and "giving up" not in second.log.read_text()


def stream_older_than_its_hosts_points(lab, network, valve):
    client, first = lab.client(network, *valve.flags), first_host(lab, network, "--private")
    for name, state in (("alice", client.state), ("bob", lab.folder("bob"))):
        key = run("client", "key", first.address, "--state", state).stdout.strip()
        run("service", "allow", "--state", first.state, "default", name, key)
    stream = open_stream(lab, client, first.address, None)
    # This renews every point, as a day would.
    before = service(first)["revision"]
    run("service", "revoke", "--state", first.state, "default", "bob")
    eventually(lambda: service(first)["revision"] > before)
    time.sleep(2)
    run("publish", "--state", first.state)
    return client, first, stream


def test_a_stream_older_than_its_hosts_points_outlives_a_take_over_and_a_broken_path(lab, network):
    valve = Valve(lab)
    _, first, stream = stream_older_than_its_hosts_points(lab, network, valve)
    replace(lab, network, first, "--private", "--take-over")
    eventually(lambda: has_given_way(first))
    assert_alive(stream)
    valve.break_links()
    stream.sendall(b"?")
    assert select.select([stream], [], [], 20)[0], "the stream has not resumed"
    assert stream.recv(1) == b"?"


def test_a_restart_resets_the_streams_of_a_host_that_was_once_frozen(lab, network):
    host, client = lab.host(network, {7: lab.backend(echo)}), lab.client(network)
    stream = lab.enter_context(client.connect(host.address, 7))
    host.pause()
    time.sleep(6)
    host.resume()
    stream.sendall(b"p")
    assert stream.recv(1) == b"p"
    time.sleep(2)
    host.kill()
    host.start()
    assert host.address
    assert select.select([stream], [], [], 15)[0]
    with pytest.raises(ConnectionResetError):
        stream.recv(1)


def test_a_second_signal_resets_the_streams_that_were_draining(lab, network):
    client, host = lab.client(network), first_host(lab, network, "--drain", "10m")
    stream = open_stream(lab, client, host.address, "user")
    host.signal(signal.SIGTERM)
    eventually(lambda: "stopping" in service(host).get("trouble", ""))
    assert_alive(stream)
    host.stop()
    assert select.select([stream], [], [], 15)[0]
    with pytest.raises(ConnectionResetError):
        stream.recv(1)


def test_a_host_that_takes_a_service_back_by_reload_is_the_only_one_to_serve(lab, network, client):
    config = lab.folder("config") / "host.toml"
    config.write_text("")
    first = first_host(lab, network, "--config", config)
    assert first.address
    second = replace(lab, network, first, "--take-over")
    eventually(lambda: has_given_way(first))
    assert answerer(client, first.address, "returning") == b"2"
    config.write_text("take-over = true")
    run("reload", "--state", first.state)
    eventually(lambda: has_given_way(second), "the second host to give way")
    assert answerer(client, first.address, "returning") == b"1"


def test_a_stream_outlives_a_take_over_that_its_client_was_not_told_of(lab, network):
    valve = Valve(lab)
    client, first = lab.client(network, *valve.flags), first_host(lab, network)
    stream = open_stream(lab, client, first.address, "user")
    assert_alive(stream)
    valve.hold()
    replace(lab, network, first, "--take-over")
    eventually(lambda: has_given_way(first))
    client.pause()
    valve.break_links()
    valve.release()
    client.resume()
    assert answerer(client, first.address, "user") == b"2"
    assert_alive(stream)


@pytest.mark.parametrize("flags", [[], ["--standby"]], ids=["newcomer", "standby"])
def test_a_stream_outlives_a_take_over_by_a_host_of_lower_rank(lab, network, flags):
    client, first = lab.client(network), first_host(lab, network)
    stream = open_stream(lab, client, first.address, "user")
    assert_alive(stream)
    first.pause()
    second = host_with(lab, network, first.state / "keys", b"2", *flags)
    eventually(lambda: service(second)["reachable"])
    stream.sendall(b"?")
    await_resume_by_newest_descriptor(client)
    assert answerer(client, first.address, "user") == b"2"
    first.resume()
    assert stream.recv(1) == b"?"


def test_a_stream_outlives_its_hosts_closed_links_while_a_newcomer_starts(lab, network):
    valve = Valve(lab)
    client, first = lab.client(network), first_host(lab, network, *valve.flags)
    stream = open_stream(lab, client, first.address, "user")
    valve.hold()
    valve.break_links()
    replace(lab, network, first)
    assert not select.select([stream], [], [], 25)[0], "the stream was reset"
    valve.release()
    assert_alive(stream)


def test_a_stream_older_than_its_hosts_points_outlives_an_untold_take_over(lab, network):
    valve = Valve(lab)
    client, first, stream = stream_older_than_its_hosts_points(lab, network, valve)
    first.pause()
    replace(lab, network, first, "--private", "--take-over")
    valve.break_links()
    await_resume_by_newest_descriptor(client)
    first.resume()
    stream.sendall(b"?")
    assert select.select([stream], [], [], 15)[0], "the stream has not resumed"
    assert not stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), "the stream was reset"
    assert stream.recv(1) == b"?"


@known_issue
def test_an_early_request_on_a_broken_path_outlives_its_hosts_stop(lab, network):
    valve = Valve(lab)
    client, first = lab.client(network, "--quick-connect", *valve.flags), first_host(lab, network)
    assert first.address
    second = host_with(lab, network, first.state / "keys", b"2", "--standby")
    eventually(lambda: service(second)["standing_by"])
    open_stream(lab, client, first.address, "user")
    valve.hold()
    stream = lab.enter_context(client.connect(first.address, user="user"))
    stream.sendall(b"?")
    first.stop()
    valve.break_links()
    valve.release()
    eventually(lambda: select.select([stream], [], [], 0)[0], "an answer or a reset")
    with promised():
        assert not stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), "the stream was reset"
    assert read_exactly(stream, 2) == b"2?"


@pytest.mark.parametrize("flags", [[], ["--separate-hello=false"]], ids=["plain", "riding"])
def test_a_visit_with_early_data_outlives_a_hand_over(lab, network, flags):
    valve, client = Valve(lab), lab.client(network, *flags)
    first = first_host(lab, network, "--early-data", *flags, *valve.flags)
    ends = SimpleNamespace(host=first, client=client)
    assert first.address
    second = host_with(lab, network, first.state / "keys", b"2", "--standby")
    eventually(lambda: service(second)["standing_by"])
    assert ask(ends, b"?", 80) == (0, b"1?")
    open_stream(lab, client, first.address, "user")
    # Its points give out its early key for this long after it has begun to stop.
    valve.delay = 0.3
    first.signal(signal.SIGTERM)
    with ThreadPoolExecutor(16) as pool:
        visits = []
        for _ in range(16):
            visits.append(pool.submit(ask, ends, b"?", 80))
            time.sleep(0.02)
    assert [visit.exception() or visit.result()[0] for visit in visits] == [0] * 16
