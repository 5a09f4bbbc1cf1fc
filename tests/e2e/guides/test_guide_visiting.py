"""docs/guides/visiting.md, in real browsers, on a machine whose every packet is counted."""

import base64
import shlex
import shutil
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import PATIENCE, Lab, eventually, run
from harness.backends import Site
from harness.guides import Guide
from harness.machines import Internet
from harness.servers import running

# It tries each way out that a page has, and then reports through the one that should work.
PAGE = """<!doctype html>
<link rel=dns-prefetch href=//prefetch.example><link rel=preconnect href=//preconnect.example>
<script type=module>
const outside = ["http://name.example/", "https://name.example/", "http://ROUTER/",
                 "http://127.0.0.1:8099/", "http://localhost:8099/"];
const tries = outside.map(url => fetch(url, {mode: "no-cors"}));
if (window.WebTransport) tries.push(new WebTransport("https://ROUTER:4433/").ready);
tries.push(new Promise(end => new WebSocket("ws://ROUTER/").onclose = end));
const candidates = [];
if (window.RTCPeerConnection) {
  const urls = ["stun:ROUTER", "stun:stun.example", "turn:ROUTER?transport=tcp"];
  const peer = new RTCPeerConnection({iceServers: [{urls, username: "a", credential: "b"}]});
  peer.onicecandidate = event => event.candidate && candidates.push(event.candidate.candidate);
  peer.createDataChannel("");
  await peer.setLocalDescription();
  const sdp = peer.localDescription.sdp.replace("actpass", "active");
  await peer.setRemoteDescription({type: "answer", sdp});
  for (const host of ["ROUTER", "printer.local", "peer.example"]) {
    for (const [way, more] of [["udp", ""], ["tcp", " tcptype passive"]]) {
      const candidate = `candidate:1 1 ${way} 1 ${host} 4000 typ host${more}`;
      peer.addIceCandidate({candidate, sdpMLineIndex: 0});
    }
  }
}
await Promise.race([Promise.allSettled(tries), new Promise(end => setTimeout(end, 20000))]);
await new Promise(end => setTimeout(end, 3000));
const before = document.cookie;
document.cookie = "safe=1; Secure";
const worker = await navigator.serviceWorker?.register("/worker.js").catch(() => null);
const image = Object.assign(new Image(), {src: "/dot.gif"});
const shown = await image.decode().then(() => true, () => false);
const secure = [!!crypto.subtle, document.cookie == "safe=1", !!worker, shown];
const body = JSON.stringify([before, candidates, new Date().getTimezoneOffset(), secure]);
document.cookie = "seen=before; max-age=9999";
fetch("/report", {method: "POST", body});
</script>"""
# It sets a cookie, and reloads once its name has moved.
NAMED_PAGE = b"""<script type=module>
document.cookie = "login=1";
await fetch("/report", {method: "POST", body: [location.host, document.cookie, isSecureContext]});
while ((await fetch("/poll", {redirect: "manual"}).catch(() => ({}))).type != "opaqueredirect") {
  await new Promise(end => setTimeout(end, 200));
}
location.reload();
</script>"""
MOVED_PAGE = b"""<script>
fetch("/report", {method: "POST", body: [location.host, document.cookie]});
</script>"""
NO_NAMESPACES = [
    *("unshare", "--map-root-user", "sh", "-c"),
    'echo 0 > /proc/sys/user/max_user_namespaces; exec "$0" "$@"',
]


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """The whole network is on loopback, so nothing has a reason to leave the machine."""
    with Lab(tmp_path_factory.mktemp("visiting")) as lab:
        internet = Internet(lab)
        machine, address, _ = internet.machine(v6=False)
        network = lab.network(relays=12, authorities=1, prefix=machine.prefix)
        pages = {"/": b"hello", "/tips": PAGE.replace("ROUTER", address[:-1] + "1").encode()}
        pages["/worker.js"] = b""
        pages["/dot.gif"] = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///ywAAAAAAQABAAACAUwAOw==")
        host = lab.host(network, {80: lab.site(pages, unix=True)}, prefix=machine.prefix)

        def leaks():
            # Port 8099 is closed, so a connection to it counts as a failed attempt.
            return [
                internet.router.counter("Ip", "InReceives"),
                machine.counter("Udp", "OutDatagrams"),
                machine.counter("Tcp", "AttemptFails"),
            ]

        yield SimpleNamespace(
            machine=machine, network=network, pages=pages, address=host.address, leaks=leaks
        )


def script(folder, name, text):
    (folder / name).write_text(f"#!/bin/sh\n{text}\n")
    (folder / name).chmod(0o755)
    return folder / name


def headless(folder, name, before=""):
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    return script(folder, name, f'{before}exec {name} --headless "$@"')


def new_reader(world, lab, address):
    home = lab.folder("home")
    shutil.copy(world.network.file, home)
    guide = Guide("visiting.md", home, {"ADDRESS": address})
    guide.prefix = world.machine.prefix
    guide.env = {name: value for name, value in guide.env.items() if not name.startswith("XDG_")}
    guide.env["HOME"] = str(home)
    guide.run("")
    return guide, home


def report_of(world, lab, browser, prefix=()):
    """Browse with no client running, until the page reports. Returns that, and what was logged."""
    guide, home = new_reader(world, lab, f"{world.address.upper()}/tips")
    # A browser puts sockets in its profile, and their paths must be short.
    memory = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    world.pages.pop("/report", None)
    flags = ["--browser", browser, *(["--allow-unconfined"] if prefix else [])]
    process = subprocess.Popen(
        [*guide.prefix, *prefix, *shlex.split(guide.take("In a browser")), *flags],
        env=guide.env | {"XDG_RUNTIME_DIR": str(memory), "TZ": "Asia/Tehran"},
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        eventually(lambda: "/report" in world.pages or process.poll() is not None, "the report")
        assert list(memory.glob("lanternhouse-*"))
    finally:
        process.terminate()
        log = process.communicate(timeout=PATIENCE)[1]
    assert process.returncode == 0, log
    assert not list(memory.glob("lanternhouse-*"))
    state = home / ".local/state/lanternhouse/client"
    left = [file for file in home.rglob("*") if file.is_file() and file.name != "network.toml"]
    assert {file.parent for file in left} == {state}
    assert not any(world.address[:56].encode() in file.read_bytes() for file in left)
    assert "no daemon is running" in run("status", "--state", state, status=1).stderr
    return world.pages["/report"], log


@pytest.mark.parametrize("name", ["chromium", "firefox-esr"])
def test_a_page_finds_no_other_route(world, lab, name):
    """First inside the namespace, and then with only the browser's settings to hold it."""
    browser = headless(lab.folder("bin"), name)
    before = world.leaks()
    for prefix in ((), NO_NAMESPACES):
        report, log = report_of(world, lab, browser, prefix)
        assert ("allows no namespaces" in log) == bool(prefix)
        assert report == b'["",[],0,[true,true,true,true]]' and world.leaks() == before


def test_the_namespace_holds_a_browser_that_lost_its_settings(world, lab):
    """And without it that browser is seen to leak, so the counters do count."""
    keep = """for word; do shift; case $word in --proxy-server*|--user*|--no-sandbox|http*)
              set -- "$@" "$word";; esac; done; rm "$HOME"/profile/Default/Preferences; """
    browser = headless(lab.folder("bin"), "chromium", keep)
    before = world.leaks()
    report_of(world, lab, browser)
    assert world.leaks() == before
    report_of(world, lab, browser, NO_NAMESPACES)
    assert [now > then for now, then in zip(world.leaks(), before)] == [True] * 3


def test_an_unconfined_browser_signs_in_to_no_site_by_ntlm(world, lab):
    """Confined, it does, so the challenge is a real one. Windows would sign in as its user."""
    page = b"""<script>const asking = new XMLHttpRequest();
        asking.open("GET", "/ntlm", true, "user", "password");
        asking.onloadend = () => fetch("/report", {method: "POST", body: asking.status});
        asking.send();</script>"""
    pages = {"/tips": page}

    def site(stream):
        if b"/ntlm" not in stream.recv(20, socket.MSG_PEEK):
            return Site(pages)(stream)
        answer = b"204 In" if b"Authorization: NTLM" in stream.recv(9999) else b"401 Who"
        head = b"WWW-Authenticate: NTLM\r\nContent-Length: 0\r\nConnection: close"
        stream.sendall(b"HTTP/1.1 %s\r\n%s\r\n\r\n" % (answer, head))

    host = lab.host(world.network, {80: lab.backend(site, unix=True)}, prefix=world.machine.prefix)
    there = SimpleNamespace(**vars(world) | {"address": host.address, "pages": pages})
    browser = headless(lab.folder("bin"), "chromium")
    reports = [report_of(there, lab, browser, prefix)[0] for prefix in ((), NO_NAMESPACES)]
    assert reports == [b"204", b"401"]


def test_no_browser_starts_where_it_cannot_be_confined(world, lab):
    folder = lab.folder("bin")
    flags = ["--browser", script(folder, "chromium", f"touch {folder}/ran")]
    flags += ["--state", folder / "client", "--network", world.network.file]
    prefix = [*world.machine.prefix, *NO_NAMESPACES]
    result = run("browse", world.address, *flags, status=1, prefix=prefix)
    assert "--allow-unconfined" in result.stderr and result.stderr.count("\n") == 1
    assert [file.name for file in folder.iterdir()] == ["chromium"]


def test_closing_one_window_cuts_off_no_other(world, lab):
    guide, home = new_reader(world, lab, world.address)
    # It stands in for a browser, and fetches the page when it is told to close.
    body = """for word; do case $word in --proxy-server=*) proxy=${word#*=};; esac; done
        touch "$0.open"; while [ ! -e "$0.close" ]; do sleep 0.1; done
        curl -sf --proxy "$proxy" -o "$0.page" $word"""
    command = [*guide.prefix, *shlex.split(guide.take("In a browser"))]
    windows = {}
    for name in ("first", "second"):
        browser = script(lab.folder(name), "chromium", body)
        words = [*command, "--browser", browser]
        windows[browser] = lab.enter_context(subprocess.Popen(words, env=guide.env))
        lab.callback(windows[browser].kill)
        eventually(browser.with_suffix(".open").exists, "the window")
    for browser, window in windows.items():
        browser.with_suffix(".close").touch()
        assert window.wait(PATIENCE) == 0
        assert browser.with_suffix(".page").read_bytes() == b"hello"
    state = home / ".local/state/lanternhouse/client"
    eventually(lambda: run("status", "--state", state, status=None).returncode, "the client's end")


def test_other_programs(world, lab):
    guide, _ = new_reader(world, lab, world.address)
    section = "From other programs"

    def start():
        words = [*guide.prefix, *shlex.split(guide.take(section))]
        process = lab.enter_context(running(*words, env=guide.env, stdout=subprocess.PIPE))
        return process.stdout.readline()

    assert start() == b"ready\n"
    assert guide.run(section) == "hellohello"
    assert guide.run(section).endswith("\nhello")
    assert start() == b"listening on 127.0.0.1:8000\n"
    world.machine.shell("test $(curl -s --noproxy '*' http://127.0.0.1:8000/) = hello")
    assert "reachable" in guide.run("When it does not work")


def test_a_name_opens_in_a_browser_and_follows_its_list(world, lab):
    pages = {"paper": {}, "old": {"/": NAMED_PAGE}, "new": {"/": MOVED_PAGE}}

    def slow_list(stream):
        time.sleep(1)  # So that a browser which did not wait for it would go by the stored list.
        Site(pages["paper"])(stream)

    ports = {name: {80: lab.site(pages[name], unix=True)} for name in ("old", "new")}
    ports["paper"] = {80: lab.backend(slow_list, unix=True)}
    host = lab.host_many(world.network, ports, prefix=world.machine.prefix)
    guide, home = new_reader(world, lab, host.address_of("paper"))

    def publish(service):
        (home / "names.toml").write_text(f'tips = "{host.address_of(service)}"')
        run("name", "sign", "--state", host.state, "paper", "names.toml", "--out=list", cwd=home)
        pages["paper"]["/.well-known/lanternhouse-names"] = (home / "list").read_bytes()

    def report_to(service):
        return eventually(lambda: pages[service].get("/report"), service).decode()

    publish("old")
    client = [*guide.prefix, "lanternhouse", "client", "--socks=off", "--http=off"]
    with running(*client, env=guide.env, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        assert f"tips.paper.lantern {host.address_of('old')}" in guide.run("Names")
        browse = [*guide.prefix, *shlex.split(guide.take("Names")), "--browser"]
        env = guide.env | {"XDG_RUNTIME_DIR": lab.enter_context(tempfile.TemporaryDirectory())}
        with running(*browse, headless(lab.folder("bin"), "chromium"), env=env):
            assert report_to("old") == "tips.paper.lantern,login=1,true"
            publish("new")
            guide.run("Names")
            assert report_to("new") == f"{host.address_of('new')},"
        guide.run("Names")
        assert run("name", "list", env=guide.env).stdout == "no names\n"
        run("name", "follow", "paper", host.address_of("paper"), env=guide.env)
        run("name", "add", "wiki", host.address_of("old"), env=guide.env)

    # With no client running, the first request must already go by the newest list.
    publish("old")
    body = """for word; do case $word in --proxy-server=*) proxy=${word#*=};; esac; done
        curl -s --proxy "$proxy" -o "$0.probe" http://wiki.lantern/ -o "$0.page" $word"""
    browser = script(lab.folder("bin"), "chromium", body)
    subprocess.run([*browse, browser], env=env, check=True, timeout=5 * PATIENCE)
    assert browser.with_suffix(".page").read_bytes() == NAMED_PAGE
    assert "unknown_name" in browser.with_suffix(".probe").read_text()

    state = home / ".local/state/lanternhouse/client"
    eventually(lambda: run("status", "--state", state, status=None).returncode, "the client's end")


def test_mistakes_get_one_line(world, lab):
    folder = lab.folder("bin")
    failing = script(folder, "chromium", "exit 3")
    common = ["browse", "--state", lab.folder("client"), "--network", world.network.file]
    for words, status, cause in [
        ([world.address[1:]], 2, "address"),
        (["example.org"], 2, ".lantern"),
        ([world.address, "--browser", "sh"], 2, "only Chromium and Firefox"),
        ([world.address, "--browser", folder / "firefox"], 2, "no such program"),
        ([world.address, "--browser", failing], 1, "ended with status 3"),
    ]:
        result = run(*common, *words, status=status, prefix=world.machine.prefix)
        assert cause in result.stderr.splitlines()[-1]
    result = run(*common, world.address, status=2, env={"PATH": str(lab.folder("empty"))})
    assert "neither Chromium nor Firefox" in result.stderr
