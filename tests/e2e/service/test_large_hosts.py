"""What a host does for each of its services must not hold up the streams of the others."""

import os
import signal

import pytest
from harness import echo, eventually, read_exactly


def test_a_reload_that_waits_for_a_file_holds_up_no_stream(lab, network, client):
    host = lab.host_many(network, {name: {80: lab.backend(echo)} for name in ("busy", "slow")})
    key = host.state / "keys/slow.key"
    with client.connect(host.address_of("busy")) as stream:
        content = key.read_bytes()
        key.unlink()
        os.mkfifo(key, 0o600)
        os.kill(host.pid, signal.SIGHUP)
        with key.open("wb") as pipe:
            stream.sendall(b"ping")
            assert read_exactly(stream, 4) == b"ping"
            pipe.write(content)
        eventually(lambda: "reloaded: 2 services" in host.log.read_text())


@pytest.mark.skipif(os.geteuid() != 0, reason="naming a daemon's descriptors needs root")
def test_many_new_keys_are_made_without_listing_their_folder_for_each(lab, network):
    trace, site = lab.folder("trace") / "calls", {80: lab.backend(echo)}
    host = lab.host_many(
        network,
        {f"s{number}": site for number in range(100)},
        prefix=["strace", "-D", "-f", "--seccomp-bpf", "-e", "trace=getdents64", "-y", "-o", trace],
        env={"LSAN_OPTIONS": "detect_leaks=0"},
    )
    addresses = {host.address_of(f"s{number}") for number in range(100)}
    assert addresses == {note.read_text().strip() for note in (host.state / "addresses").iterdir()}
    assert len(addresses) == 100
    assert 0 < trace.read_text().count("/keys>") < 10


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_a_restarted_host_keeps_its_points_and_publishes_nothing(lab, network, client, end):
    host = lab.host(network, {80: lab.backend(echo)})
    address = host.address
    eventually((host.state / "points/default").exists)
    (before,) = host.status()["services"]
    getattr(host, end)()
    host.start()
    assert host.address == address
    (after,) = host.status()["services"]
    assert (after["instance"], after["revision"]) == (before["instance"], before["revision"])
    with client.connect(address) as stream:
        stream.sendall(b"ping")
        assert read_exactly(stream, 4) == b"ping"
