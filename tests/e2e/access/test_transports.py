"""Pluggable transports that use other parts of the specification than obfs4proxy does."""

import os
import re
import shutil
import signal
import sys

import pytest
from harness import eventually

# It disguises nothing, and speaks SOCKS4 alone.
PLAIN = """
import asyncio, os, socket, sys
ARGUMENTS = rb"a=1;b=2\\="

async def copy(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()

async def join(reader, writer, host, port):
    far_reader, far_writer = await asyncio.open_connection(host, port)
    await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))

async def serve(reader, writer):
    print("a user at", writer.get_extra_info("peername"), file=sys.stderr, flush=True)
    await join(reader, writer, *os.environ["TOR_PT_ORPORT"].split(":"))

async def socks4(reader, writer):
    head = await reader.readexactly(8)
    assert head[:2] == bytes([4, 1]) and await reader.readuntil(bytes(1)) == ARGUMENTS + bytes(1)
    writer.write(bytes([0, 90]) + bytes(6))
    await join(reader, writer, socket.inet_ntoa(head[4:]), int.from_bytes(head[2:4], "big"))

async def main():
    print("VERSION 1")
    print("FUTURE-ERROR to be ignored")
    if places := os.environ.get("TOR_PT_SERVER_BINDADDR"):
        place = dict(each.split("-") for each in places.split(","))["Plain"]
        server = await asyncio.start_server(serve, *place.split(":"))
        print(f"SMETHOD Plain {place} ARGS:a=1,b=2" + r"\\=")
        print("SMETHODS DONE", flush=True)
    else:
        assert "Plain" in os.environ["TOR_PT_CLIENT_TRANSPORTS"].split(",")
        server = await asyncio.start_server(socks4, "127.0.0.1", 0)
        print("CMETHOD Plain socks4 %s:%d" % server.sockets[0].getsockname())
        print("CMETHODS DONE", flush=True)
    await asyncio.to_thread(sys.stdin.read)
    os._exit(0)

asyncio.run(main())
"""


def start_bridge(lab, network, *flags, colour="amber"):
    place = f"--advertise=127.0.0.1:{lab.port()}"
    bridge = lab.daemon("bridge", "--network", network.file, f"--colour={colour}", place, *flags)
    eventually(bridge.lines, "the bridge's line")
    return bridge


def scripted_bridge(lab, network, before, after):
    """Its transport runs those commands in its state folder, and gets ready between them."""
    script = lab.folder("transport") / "script"
    ready = "echo SMETHOD obfs4 127.0.0.1:1; echo SMETHODS DONE"
    script.write_text(f'cd "$TOR_PT_STATE_LOCATION"\n{before}\n{ready}\n{after}\n')
    return start_bridge(lab, network, f"--transport-program=sh {script}")


def test_a_transport_with_capitals_and_socks4_carries_a_visit_and_logs_no_user(lab, network):
    script = lab.folder("transport") / "plain.py"
    script.write_text(PLAIN)
    program = f"--transport-program={sys.executable} {script}"
    bridges = [
        start_bridge(lab, network, program, "--transport=Plain", colour=colour)
        for colour in ("amber", "blue")
    ]
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    client = lab.client(network, program, *(f"--bridge={each.lines()[0]}" for each in bridges))
    assert client.get(host.address) == b"hello"
    assert not [each for each in bridges if "a user at" in each.log.read_text()]


def test_capitals_that_are_only_the_typists_do_no_harm(lab, network):
    assert start_bridge(lab, network, "--transport=Obfs4").lines()[0].startswith("obfs4 ")


def test_a_bridge_is_unhealthy_while_its_transport_is_frozen(lab, network):
    script = lab.folder("transport") / "script"
    script.write_text(f"echo $$ > {script}.pid; exec obfs4proxy")
    bridge = start_bridge(lab, network, f"--transport-program=sh {script}")
    eventually(lambda: bridge.status().get("healthy"))
    transport = int(script.with_suffix(".pid").read_text())
    os.kill(transport, signal.SIGSTOP)
    try:
        eventually(lambda: "takes no connections" in bridge.status().get("trouble", ""))
    finally:
        os.kill(transport, signal.SIGCONT)
    eventually(lambda: bridge.status()["healthy"])


def test_a_transports_standard_error_is_not_logged(lab, network):
    bridge = scripted_bridge(lab, network, "echo 192.0.2.7 >&2", "cat")
    bridge.stop()
    assert "192.0.2.7" not in bridge.log.read_text()


@pytest.mark.parametrize("waiting", ["cat; sleep 0.1; leave", "while :; do sleep 0.1; done"])
def test_a_transport_is_asked_to_stop_and_what_it_then_stores_is_kept(lab, network, waiting):
    leave = "leave() { echo seen > replays; exit 0; }; trap leave TERM"
    bridge = scripted_bridge(lab, network, leave, waiting)
    bridge.stop()
    assert (bridge.state / "keys/transport/replays").read_text() == "seen\n"


def test_a_transport_that_will_not_stop_is_killed(lab, network):
    bridge = scripted_bridge(lab, network, "trap '' TERM; echo $$ > pid", "exec sleep 1000")
    bridge.stop()
    with pytest.raises(ProcessLookupError):
        os.kill(int((bridge.state / "keys/transport/pid").read_text()), 0)


def test_what_a_transport_stores_while_it_runs_outlasts_its_crash(lab, network):
    bridge = scripted_bridge(lab, network, "echo $$ > pid; [ -e key ] || echo $$ > key", "exec cat")
    kept, in_use = bridge.state / "keys/transport", bridge.state / "keys/in-use/transport"
    first = (kept / "pid").read_text()
    (in_use / "key").write_text("")
    (in_use / "ticket").write_text("late")
    eventually((kept / "ticket").exists, "the saving")
    os.kill(int(first), signal.SIGKILL)
    eventually(lambda: (kept / "pid").read_text() != first, "the next start")
    assert [(in_use / name).read_text() for name in ("key", "ticket")] == [first, "late"]


def test_a_file_that_a_transport_removes_stays_removed(lab, network):
    first = "[ -e key ] || echo once | tee key > ticket; ls > found"
    bridge = scripted_bridge(lab, network, first, "cat; rm -f ticket")
    bridge.stop()
    bridge.start()
    eventually(bridge.lines, "the bridge's line")
    assert "ticket" not in (bridge.state / "keys/transport/found").read_text()
    assert (bridge.state / "keys/transport-removed/ticket").read_text() == "once\n"


def test_a_removal_is_saved_while_the_transport_runs_unless_the_copy_was_emptied(lab, network):
    bridge = scripted_bridge(lab, network, "mkdir old; echo once | tee key > old/ticket", "cat")
    kept, in_use = bridge.state / "keys/transport", bridge.state / "keys/in-use/transport"
    shutil.rmtree(in_use / "old")
    eventually(lambda: not (kept / "old/ticket").exists(), "the removal")
    for file in sorted(in_use.iterdir(), reverse=True):
        file.unlink()
    bridge.stop()
    assert [file.name for file in kept.rglob("*") if file.is_file()] == ["key"]


def test_what_a_transport_has_just_stored_outlasts_the_bridges_crash(lab, network):
    first = "[ -e key ] || echo old | tee key count restored > spent; found=$(grep . *)"
    bridge = scripted_bridge(lab, network, first + '; echo "$found" > .found', "cat")
    kept, in_use = bridge.state / "keys/transport", bridge.state / "keys/in-use/transport"
    bridge.pause()
    for name in ("ticket", "count", "restored"):
        (in_use / name).write_text("late")
    (in_use / "key").write_text("")
    (in_use / "spent").unlink()
    bridge.kill()
    (kept / "restored").write_text("backup")
    bridge.start()
    eventually(bridge.lines, "the bridge's line")
    found = re.findall(r"(?m)^(\w+):(\w+)$", (kept / ".found").read_text(errors="replace"))
    assert dict(found) == {"ticket": "late", "count": "late", "restored": "backup", "key": "old"}


def test_a_bridge_gives_its_transport_options(lab, network):
    options = ["--transport-option=iat-mode=1", r"--transport-option=url=http://a/?b=c;d\e"]
    script = lab.folder("transport") / "script"
    script.write_text(f"printenv TOR_PT_SERVER_TRANSPORT_OPTIONS > {script}.got; exec obfs4proxy")
    bridge = start_bridge(lab, network, f"--transport-program=sh {script}", *options)
    assert bridge.lines()[0].endswith(" iat-mode=1")
    given = script.with_suffix(".got").read_text().strip()
    assert given == r"obfs4:iat-mode=1;obfs4:url=http\://a/?b\=c\;d\\e"
