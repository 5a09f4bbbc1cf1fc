"""The visitor for Windows, under wine, on a network of Linux nodes."""

import os
import queue
import re
import shutil
import socket
import struct
import subprocess
import threading
import time
import zipfile

import pytest
from harness import Lab, SocksError, echo, eventually, read_all, read_exactly, run
from harness.drops import start
from harness.guides import Guide
from harness.machines import Machine
from harness.program import PATIENCE, ROOT
from harness.servers import running
from harness.wine import BUILT, Wine, dos

pytestmark = pytest.mark.xdist_group("windows")

STAND_IN = BUILT / "stand_in.exe"
BULK = os.urandom(8 << 20)


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    """To name a caller, wine takes a millisecond for each socket that the machine has."""
    with Lab(tmp_path_factory.mktemp("windows")) as lab:
        lab.enter_context(Machine(lab).entered())
        yield lab


@pytest.fixture(scope="module")
def wine(machine):
    return Wine(machine)


@pytest.fixture(scope="module")
def network(machine, wine):
    return machine.network(relays=16, authorities=1)


def reset(stream):
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    stream.close()


def cut_short(stream):
    stream.sendall(b"a part")
    reset(stream)


def from_the_guide(wine, address=""):
    """The arguments of each command of docs/guides/windows.md."""
    block = Guide("windows.md", wine.prefix, {"ADDRESS": address}).take("")
    return [line.removeprefix("lanternhouse ").split() for line in block.splitlines()]


def test_the_selftest_fails_only_in_what_wine_lacks(wine):
    selftest, _ = from_the_guide(wine)
    lines = wine.run(*selftest, status=1).splitlines()
    assert len(lines) == 9 and [line for line in lines if not line.startswith("ok ")] == [
        "FAILED  bytes on their way do not count as delivered: "
        "Windows does not say what is on its way"
    ]


def test_every_command_is_there_or_says_that_it_needs_linux(wine):
    def names(help):
        return {found[1] for found in re.finditer(r"^  ([a-z]+(?: [a-z]+)?) +[A-Z]", help, re.M)}

    absent = names(run("--help").stdout) - names(wine.run("--help"))
    assert {"serve", "relay"} <= absent and "client" not in absent
    for name in absent:
        assert "only on Linux" in wine.run(*name.split(), "--state", "x", status=2), name


def test_visits_and_control(wine, lab, network):
    pages = {"/": b"one\ntwo\x1a\r\n", "/bulk": BULK}
    address = lab.host(network, {80: lab.site(pages)}).address
    port = lab.port()
    client = wine.client(lab, network, "--forward", f"127.0.0.1:{port}={address}:80")
    assert client.get(address) == pages["/"]
    forwarded = ["curl", "-qs", "--retry", "5", "--retry-all-errors", "--noproxy", "*"]
    assert subprocess.check_output([*forwarded, f"http://127.0.0.1:{port}/"]) == pages["/"]
    assert client.curl(f"http://{address}/bulk", http=True).stdout == BULK
    (upload := lab.folder("upload") / "file").write_bytes(BULK)
    client.get(address, "/up", "--upload-file", upload, "-H", "Expect:")
    assert pages["/up"] == BULK
    assert wine.ask("status", client)["healthy"]
    assert wine.ask("fetch", client, address)["revision"] > 0
    assert wine.ask("check", client, f"{address}:80")["seconds"] > 0
    assert wine.ask("sleep", client) and wine.ask("status", client)["asleep"]
    assert wine.ask("wake", client) and client.get(address) == pages["/"]

    flags = ["--network", dos(network.file), "--state", dos(client.state)]
    assert "Иван 文 🏮" in (said := wine.run("client", *flags, status=1)) and "in use" in said
    assert not [file for file in (client.state, *client.state.iterdir()) if file.stat().st_mode & 7]
    client.kill()
    assert wine.ask("status", client)["error"] == "not_running"
    client.start()
    client.wait_until_ready()
    assert client.get(address) == pages["/"]
    assert b"\r" not in client.log.read_bytes()


def test_a_reset_is_never_a_clean_end_in_either_direction(wine, lab, network):
    ends = []

    def listen(stream):
        try:
            stream.sendall(stream.recv(1))
            ends.append(read_all(stream))
        except ConnectionResetError:
            ends.append("reset")

    def flood(stream):
        stream.sendall(read_all(stream))
        try:
            while True:
                stream.sendall(BULK)
        except OSError:
            ends.append("reset while unread")

    ports = dict(enumerate(map(lab.backend, [cut_short, listen, flood]), 1))
    address = lab.host(network, ports).address
    client = wine.client(lab, network)
    with client.connect(address, 1) as stream, pytest.raises(ConnectionResetError):
        read_all(stream)
    for end, seen in [(reset, "reset"), (socket.socket.close, b"part")]:
        stream = client.connect(address, 2)
        stream.sendall(b"?")
        read_exactly(stream, 1)
        stream.sendall(b"part")
        end(stream)
        assert eventually(lambda: ends and [ends.pop()]) == [seen]
    stream = client.connect(address, 3)
    stream.shutdown(socket.SHUT_WR)
    read_exactly(stream, 1)
    reset(stream)
    assert eventually(lambda: ends) == ["reset while unread"]
    with client.connect(address, 2) as stream, pytest.raises(ConnectionResetError):
        # Wine can keep a socket open for good if its program is killed during a call on it.
        wine.ask("sleep", client)
        client.kill()
        read_all(stream)
    client = wine.client(lab, network)
    with client.connect(address, 2) as stream, pytest.raises((ConnectionResetError, TimeoutError)):
        client.kill()
        stream.settimeout(10)
        read_all(stream)


def test_a_reset_leaves_the_reader_time_for_the_bytes_before_it(wine, lab, network):
    """Windows discards what is unread at a reset."""

    def answer_and_reset(stream):
        stream.sendall(stream.recv(1))
        reset(stream)

    address = lab.host(network, {80: lab.backend(answer_and_reset)}).address
    with wine.client(lab, network).connect(address) as stream:
        began = time.monotonic()
        stream.sendall(b"?")
        assert stream.recv(1) == b"?"
        with pytest.raises(ConnectionResetError):
            stream.recv(1)
        assert time.monotonic() - began > 1.5


def test_a_stream_outlasts_the_death_of_its_guard(wine, lab):
    network = lab.network(relays=20, authorities=1)
    address = lab.host(network, {80: lab.backend(echo)}).address
    client = wine.client(lab, network, "--source", "127.0.0.77")
    with client.connect(address) as stream:
        writer = threading.Thread(target=stream.sendall, args=[BULK * 4])
        writer.start()
        received = read_exactly(stream, 1 << 20)
        assert (guards := network.neighbours("127.0.0.77"))
        network.kill(*map(network.node, guards))
        assert received + read_exactly(stream, 4 * len(BULK) - len(received)) == BULK * 4
        writer.join()


def test_keys_and_names_are_only_for_a_caller_who_is_known(wine, lab, network):
    client = wine.client(lab, network)
    state = ["--state", dos(client.state)]
    host = lab.host(network, {80: lab.site({"/": b"private"})}, "--private")
    address = host.address
    key = wine.run("client", "key", *state, address).strip()
    run("service", "allow", "--state", host.state, "default", "ann", key)
    wine.run("name", "add", *state, "wiki", address)
    for name in (address, "wiki.lantern"):
        got = wine.call(STAND_IN, "get", client.http_port, f"http://{name}/").stdout
        assert got.endswith(b"\r\n\r\nprivate")
        # Wine cannot name a Linux program.
        with pytest.raises(SocksError):
            client.connect(name)
    assert not [file for file in client.state.glob("keys/*") if file.stat().st_mode & 7]
    assert "other users" not in client.log.read_text()


def test_bridges_through_obfs4(wine, lab, network):
    """The Windows program that the client starts leads to Linux's obfs4proxy."""
    lines = []
    for colour in ("amber", "blue"):
        flags = [f"--colour={colour}", f"--advertise=127.0.0.1:{lab.port()}"]
        bridge = lab.daemon("bridge", "--network", network.file, *flags)
        lines += [f"--bridge={eventually(bridge.lines)[0]}"]
    env = {"MANAGED_TRANSPORT_VER": "1", "CLIENT_TRANSPORTS": "obfs4"}
    env["STATE_LOCATION"] = str(lab.folder("obfs4"))
    env = os.environ | {f"TOR_PT_{name}": value for name, value in env.items()}
    real = lab.enter_context(running("obfs4proxy", env=env, stdout=subprocess.PIPE, text=True))
    method = next(line for line in real.stdout if line.startswith("CMETHOD "))
    program = f"stand_in transport {'+'.join(method.split())} CMETHODS+DONE"
    client = wine.client(lab, network, *lines, "--transport-program", program)
    assert client.get(lab.host(network, {80: lab.site({"/": b"hello"})}).address) == b"hello"


def test_the_library_dials_and_tells_a_cut_from_an_end(wine, lab, network):
    backends = {"whole": lambda stream: stream.sendall(BULK), "cut": cut_short}
    host = lab.host_many(network, {name: {80: lab.backend(it)} for name, it in backends.items()})
    words = [STAND_IN, "dial", dos(network.file), dos(lab.folder("Иван 🏮") / "node")]
    assert wine.call(*words, host.address_of("whole")).stdout == BULK
    assert wine.call(*words, host.address_of("cut"), status=1).stderr == b"reset"


@pytest.mark.parametrize(
    "name, vendor, setting",
    [
        ("firefox", r"Mozilla\Firefox", '"network.file.disable_unc_paths", true'),
        ("chrome", r"Google\Chrome", "--incognito"),
    ],
)
def test_browse_warns_and_leaves_no_profile(wine, lab, network, name, vendor, setting):
    """No browser for Windows is at hand, so a stand-in reads the settings and fetches the page."""
    address = lab.host(network, {80: lab.site({"/a%20b": b"hello"})}).address
    folder = lab.folder("Program Files ё")
    shutil.copy(BUILT / "lanternhouse.dll", folder)
    browser = shutil.copy(STAND_IN, folder / f"{name}.exe")
    _, browse = from_the_guide(wine, f"{address}/a%20b")
    words = [*browse, "--browser", dos(browser)]
    words += ["--network", dos(network.file), "--state", dos(folder / "state")]
    assert "not confined" in wine.run(*words, NOTE=dos(folder / "note"))
    note = (folder / "note").read_text()
    assert note.endswith("hello") and setting in note and "lanternhouse-browser-" in note
    assert not list(wine.prefix.rglob("lanternhouse-browser-*"))
    eventually(lambda: "no daemon" in wine.run("status", *words[-2:], status=None))

    policy = rf"HKLM\Software\Policies\{vendor}"
    for refused in "ProxyMode", "OnFileAttachedEnterpriseConnector":
        wine.call("reg", "add", policy, "/v", refused, "/d", "system", "/f")
        said = wine.run(*words, status=1, NOTE=dos(folder / "note"))
        wine.call("reg", "delete", policy, "/f")
        assert "has set a policy" in said
    if name == "firefox":
        (added := folder / "defaults/pref").mkdir(parents=True)
        (added / "autoconfig.js").touch()
        assert "autoconfig.js" in wine.run(*words, status=1)


@pytest.mark.parametrize("end", ["closed", "signed out"])
def test_a_profile_goes_with_its_read_only_files(wine, lab, network, end):
    wine = Wine(lab, has_windows=True) if end == "signed out" else wine

    def profiles():
        return list(wine.prefix.glob("drive_c/**/lanternhouse-browser-*"))

    def site(stream):
        stream.recv(9999)
        (profiles()[0] / "download.pdf").touch(0o400)
        if end == "signed out":
            wine.call(STAND_IN, "end-session")
            left.put(profiles())
        stream.sendall(b"HTTP/1.0 200 OK\r\n\r\n")

    left = queue.Queue()
    folder = lab.folder("browser")
    shutil.copy(BUILT / "lanternhouse.dll", folder)
    words = ["browse", lab.host(network, {80: lab.backend(site)}).address]
    words += ["--browser", dos(shutil.copy(STAND_IN, folder / "firefox.exe"))]
    words += ["--network", dos(network.file), "--state", dos(folder / "state")]
    wine.run(*words, NOTE=dos(folder / "note"))
    assert not (profiles() if end == "closed" else left.get(timeout=PATIENCE))


def test_the_zip_alone_opens_the_start_page_and_leaves_a_tip(wine, lab, network):
    command = [ROOT / "scripts/package-windows", network.file]
    archive = subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).strip()
    zipfile.ZipFile(archive).extractall(downloads := lab.folder("Загрузки"))
    program = downloads / "Lanternhouse/lanternhouse.exe"
    os.unlink(archive)

    firefox = wine.prefix / "drive_c/Program Files/Mozilla Firefox"
    firefox.mkdir()
    lab.callback(shutil.rmtree, firefox)
    shutil.copy(program.parent / "library/lanternhouse.dll", firefox)
    shutil.copy(STAND_IN, firefox / "firefox.exe")
    note = downloads / "note"
    wine.call(program.with_name("Start Lanternhouse.exe"), NOTE=dos(note))
    page = eventually(lambda: note.exists() and "</html>" in (text := note.read_text()) and text)
    fingerprint = run("network", "fingerprint", "--network", network.file).stdout.strip()
    assert fingerprint in page and "not confined" in page
    assert list(wine.prefix.glob("drive_c/users/*/AppData/Local/lanternhouse/client/guards"))

    inbox = lab.folder("inbox")
    address = start(lab, network, inbox, "receive", inbox)[1]
    client = wine.client(lab, None, program=program)
    client.get(address, "/", "--form-string", "message=a tip", "-F", f"f=@{__file__}")
    stored = [file.read_text() for file in sorted(inbox.iterdir())]
    assert stored[0].strip() == "a tip" and stored[1] == open(__file__).read()
