"""What origins leave behind: in their logs, on their disks, and with their guards."""

import json
import os
import re

import pytest
from harness import SocksError, echo, eventually, read_exactly, run
from harness.rogues import Rogues
from guard.test_anonymity import Trace, address_forms, client_ip, files_holding, host_ip


def test_a_client_keeps_no_record_of_what_it_visits(lab, network, tmp_path):
    debug = ("--log-level", "debug")
    host = lab.host(network, {80: lab.site({"/": b"hello"})}, *debug)
    private = lab.host(network, {80: "unix:a"}, "--private", *debug)
    nobody = run("service", "key", "x", "--state", tmp_path / "vault").stdout.strip()
    client = lab.client(network, *debug)
    addresses = [host.address, private.address, nobody]

    assert client.get(host.address) == b"hello"
    assert client.curl(f"http://{host.address}/", http=True).stdout == b"hello"
    # Errors are where addresses get logged.
    for address in addresses:
        with pytest.raises(SocksError):
            client.connect(address, 81, "closed")
        client.curl(f"http://{address}:81/", http=True)
        client.ask("fetch", address)
        client.ask("check", address)
    host.stop()
    with pytest.raises(SocksError):
        client.connect(addresses[0], 80, "late")
    (client.state.parent / "status").write_text(json.dumps(client.status()))
    client.stop()

    forms = [form for address in addresses for form in address_forms(address)]
    assert files_holding(forms, client.state.parent) == []
    assert not any(form in each.log.read_bytes() for form in forms for each in (host, private))
    # The search finds what is there: the host printed its address.
    assert files_holding(forms, host.state.parent)


def test_a_damaged_key_is_reported_without_its_address(lab, network):
    address = lab.host(network, {80: lab.site({"/": b"hello"})}).address
    client = lab.client(network)
    run("client", "key", address, "--state", client.state)
    (file,) = client.state.glob("keys/*.client")
    file.write_text("damaged")
    assert client.get(address) == b"hello"
    eventually(lambda: "is damaged" in client.log.read_text(), "the warning")
    assert not any(form in client.log.read_bytes() for form in address_forms(address))


def test_a_session_that_moves_keeps_to_the_visitors_colour(lab):
    rogues = Rogues(lab, relays=12, spy=True)
    network = rogues.network
    host = lab.host(network, {7: lab.backend(echo)}, "--source", host_ip(0))
    client = lab.client(network, "--source", client_ip(0))
    with client.connect(host.address, 7) as stream:

        def has_moved():
            stream.sendall(bytes(50_000))
            read_exactly(stream, 50_000)
            return host.status()["services"][0]["resumed"]

        rogues.order("tamper", {"deed": "flip", "link": 2, "outward": True, "cell": 20})
        eventually(has_moved)

    state = network.authorities()[0].state
    listed = json.loads(run("network", "status", "--state", state, "--json").stdout)["relays"]
    colours = {network.node(relay["id"]).pid: relay["colour"] for relay in listed}
    trace = Trace(rogues.events())
    steps = [ends for name, ends in trace.ends.items() if len({origin for origin, _ in ends}) > 1]
    used = {(origin, colours[guard]) for ends in steps for origin, guard in ends}
    assert trace.meetings() >= 2
    assert len(used) == 2 and {colour for _, colour in used} == {"amber", "blue"}


class Syscalls:
    """What a daemon asked of the kernel, in the order in which the calls ended."""

    def __init__(self, lab):
        if os.geteuid() != 0:
            pytest.skip("naming a daemon's descriptors needs root")
        self._file = lab.folder("trace") / "trace"
        calls = "--trace=fsync,fdatasync,/^rename,linkat,/^mkdir,connect,write"
        whole_lines = "--status=successful,failed"
        prefix = ["strace", "-Dfy", "-s", "200", calls, whole_lines, "-o", str(self._file)]
        # LeakSanitizer cannot run under a tracer.
        self.options = {"prefix": prefix, "env": {"LSAN_OPTIONS": "detect_leaks=0"}}

    def first(self, pattern, start=0):
        found = eventually(lambda: re.compile(pattern).search(self._text(), start), pattern, 10)
        return found.start()

    def _text(self):
        # strace still breaks a line if a thread ends during the call.
        return self._file.read_text(errors="replace").replace(" <unfinished ...>\n", "")

    def synced(self, path):
        """The place in the trace from which on a power cut would leave that file whole."""
        name = re.escape(str(path))
        short = re.escape(f'<{path.parent}>, "{path.name}"')
        linked = rf'linkat.*"/proc/self/fd/(\d+)", \d+{short}.* = 0'
        renamed = self.first(rf'rename.*"{name}\.[\w-]+".*"{name}".* = 0|{linked}')
        if unnamed := re.compile(linked).match(self._text(), renamed):
            uses = re.findall(rf"(\w+)\({unnamed[1]}<.* = (\S+)", self._text()[:renamed])
            assert uses[-1] == ("fsync", "0")
        else:
            assert self.first(rf"sync\(\d+<{name}\.[\w-]+>\) += 0") < renamed
        places = [self.first(self._sync_of(path.parent), renamed)]
        for folder in path.parents:
            if made := re.search(rf'mkdir.*"{re.escape(str(folder))}".* = 0', self._text()):
                places.append(self.first(self._sync_of(folder.parent), made.start()))
        return max(places)

    @staticmethod
    def _sync_of(folder):
        return rf"sync\(\d+<{re.escape(str(folder))}>\) += 0"

    def first_dial(self, nodes):
        ports = "|".join(str(node.port) for node in nodes)
        return self.first(rf"connect\(.*htons\(({ports})\).*EINPROGRESS")


def test_keys_and_guards_are_on_disk_before_they_are_used(lab):
    network = lab.network(relays=12)
    calls = Syscalls(lab)
    host = lab.host(network, {80: "unix:a"}, **calls.options)
    assert host.address
    for name in ("keys/default.key", "addresses/default", "guards"):
        assert calls.synced(host.state / name) < calls.first_dial(network.relays())

    calls = Syscalls(lab)
    client = lab.client(network, **calls.options)
    assert calls.synced(client.state / "guards") < calls.first_dial(network.relays())

    calls = Syscalls(lab)
    prefix, env = calls.options.values()
    state = lab.folder("stopped") / "state"
    words = ["client", "key", host.address, "--state", state]
    key = run(*words, prefix=prefix, env=os.environ | env).stdout.strip()
    (file,) = state.glob("keys/*.client")
    assert calls.synced(state / "keys/salt") < calls.synced(file) < calls.first(key)

    calls = Syscalls(lab)
    flags = ["--network", network.file, "--listen", f"127.0.0.1:{lab.port()}"]
    relay = lab.daemon("relay", *flags, **calls.options)
    eventually(lambda: relay.status().get("listed"))
    assert calls.synced(relay.state / "keys/node.key") < calls.first_dial(network.authorities())
