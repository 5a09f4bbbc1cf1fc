"""Names for addresses: a client's own, and those of lists that it follows. See docs/names.md."""

import itertools
import json
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from harness import PATIENCE, eventually, known_issue, promised, read_all, run
from harness.delivery import command
from harness.enclosed import as_user, needs_root

LIST = "/.well-known/lanternhouse-names"
GET = "GET / HTTP/1.0\r\n\r\n"
SERVFAIL = b"2\n"


class Pages(dict):
    """None is served while `held` is."""

    def __init__(self, pages):
        super().__init__(pages)
        self.held = threading.Lock()
        self.asked = threading.Event()

    def get(self, *key):
        self.asked.set()
        with self.held:
            return super().get(*key)


@pytest.fixture(scope="module")
def sites(shared_lab, network):
    pages = {name: Pages({"/": name.encode()}) for name in ("paper", "old", "new")}
    ports = {name: {80: shared_lab.site(site)} for name, site in pages.items()}
    host = shared_lab.host_many(network, ports)
    addresses = {name: host.address_of(name) for name in pages}
    yield SimpleNamespace(host=host, served=pages["paper"], **addresses)
    host.stop()


def name(client, verb, *words):
    result = run("name", verb, "--state", client.state, "--json", *words, status=None)
    answer = json.loads(result.stdout)
    assert (result.returncode != 0) == ("error" in answer)
    return answer


def signed(lab, sites, signer="paper", **names):
    folder = lab.folder("list")
    (folder / "names.toml").write_text("".join(f'{it} = "{names[it]}"\n' for it in names))
    run("name", "sign", "--state", sites.host.state, signer, "names.toml", "--out=list", cwd=folder)
    return (folder / "list").read_bytes()


def browse_words(lab):
    browser = lab.folder("browser") / "firefox"
    browser.write_text("#!/bin/sh\n")
    browser.chmod(0o755)
    return ["browse", "--browser", browser, "--allow-unconfined"]


def ways_in(client, tips, port):
    """Each fetches the page of that name, to which `port` is forwarded."""
    curl = ["curl", "-qs", "--noproxy", "*", f"http://{tips}/"]
    state = ["--state", client.state]

    def forwarded():
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as stream:
            stream.sendall(GET.encode())
            return read_all(stream).decode()

    return [
        forwarded,
        lambda: client.get(tips).decode(),
        lambda: client.curl(f"http://{tips}/", http=True).stdout.decode(),
        lambda: run("connect", *state, f"{tips}:80", input=GET, status=None).stdout,
        lambda: run("run", *state, *curl, status=None).stdout,
    ]


def test_a_listed_name_leads_the_same_way_by_every_door_and_follows_an_update(lab, network, sites):
    tips, port = "tips.paper.lantern", lab.port()
    client = lab.client(network, f"--forward=127.0.0.1:{port}={tips}:80")

    def pages():
        return [way().split()[-1] for way in ways_in(client, tips, port)]

    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert name(client, "follow", "paper", sites.paper)["count"] == 1
    assert pages() == ["old"] * 5 and "error" not in client.ask("check", f"{tips}:80")

    sites.served[LIST] = signed(lab, sites, tips=sites.new)
    assert "error" not in name(client, "refresh")
    assert pages() == ["new"] * 5
    assert name(client, "list")["names"] == [{"name": tips, "address": sites.new}]
    eventually(lambda: f"the address of {tips} has changed" in client.log.read_text())

    assert name(client, "unfollow", "paper") == {"unfollowed": "paper"}
    assert client.ask("check", tips)["error"] == "unknown_name"
    assert "unknown_name" in run("connect", "--state", client.state, f"{tips}:80", status=1).stderr
    run("run", "--state", client.state, "getent", "hosts", tips, status=2)


@pytest.mark.parametrize("part", ["xn--caf-dma", "_acme", "my_app"])
def test_a_subdomain_of_a_name_need_not_be_a_name(lab, network, sites, part):
    host, port = f"{part}.wiki.lantern", lab.port()
    client = lab.client(network, f"--forward=127.0.0.1:{port}={host}:80")
    name(client, "add", "wiki", sites.old)
    assert [way().split()[-1] for way in ways_in(client, host, port)] == ["old"] * 5


def test_an_unknown_name_is_no_usage_error(lab, network):
    client = lab.client(network)
    for words in (["check"], ["fetch"], browse_words(lab)):
        said = run(*words, "--state", client.state, "nobody.lantern", status=1).stderr
        assert "name" in said


def test_an_interrupted_follow_follows_nothing(lab, network, sites):
    client = lab.client(network)
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    with sites.served.held:
        sites.served.asked.clear()
        words = ["name", "follow", "--state", client.state, "dropped", sites.paper]
        with subprocess.Popen([client.command[0], *words]) as process:
            assert sites.served.asked.wait(PATIENCE)
            process.kill()
        client.status()
    assert "error" not in name(client, "follow", "paper", sites.paper)
    assert [each["label"] for each in name(client, "refresh")["lists"]] == ["paper"]


def test_browse_says_that_it_waits_for_a_list(lab, network, sites):
    client = lab.client(network)
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    client.stop()
    words = [client.command[0], *browse_words(lab), "--state", client.state, "tips.paper.lantern"]
    with sites.served.held:
        client.start()
        client.wait_until_ready()
        process = lab.enter_context(subprocess.Popen(words, stderr=subprocess.PIPE))
        lab.callback(process.kill)
        assert any(b"fetches the list" in line for line in process.stderr)
    assert process.wait(PATIENCE) == 0


def test_a_forged_older_or_oversized_list_is_refused(lab, network, sites):
    client = lab.client(network)
    assert name(client, "follow", "paper", sites.old)["error"] == "no_list"
    older = signed(lab, sites, tips=sites.old)
    sites.served[LIST] = signed(lab, sites, tips=sites.new)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    for file, cause in [
        (signed(lab, sites, "old", tips=sites.old), "not signed by"),
        (older, "older"),
        (older + bytes(1 << 16), "over 64 KiB"),
    ]:
        sites.served[LIST] = file
        answer = name(client, "refresh")
        assert answer["error"] == "bad_list" and cause in answer["message"]
        assert client.get("tips.paper.lantern") == b"new"


def test_a_client_that_starts_does_not_go_to_an_address_withdrawn_meanwhile(lab, network, sites):
    tips, port = "tips.paper.lantern", lab.port()
    client = lab.client(network, f"--forward=127.0.0.1:{port}={tips}:80")
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    client.stop()
    sites.served[LIST] = signed(lab, sites, tips=sites.new)
    with ThreadPoolExecutor(5) as pool, sites.served.held:
        client.start()
        client.wait_until_ready()
        pages = [pool.submit(way) for way in ways_in(client, tips, port)]
        wait(pages, timeout=1)
    assert [page.result().split()[-1] for page in pages] == ["new"] * 5


@contextmanager
def during_first_fetch(lab, network, sites):
    """A client that has stored a list with the old address, and waits for one with the new."""
    client = lab.client(network)
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    client.stop()
    sites.served[LIST] = signed(lab, sites, tips=sites.new)
    with sites.served.held:
        sites.served.asked.clear()
        client.start()
        assert sites.served.asked.wait(PATIENCE)
        sites.served.asked.clear()
        yield client


def test_sleep_answers_visits_that_wait_for_a_list(lab, network, sites):
    with during_first_fetch(lab, network, sites) as client:

        def visit():
            stream = socket.create_connection(("127.0.0.1", client.http_port), PATIENCE)
            lab.enter_context(stream).sendall(b"GET http://tips.paper.lantern/ HTTP/1.0\r\n\r\n")
            return stream

        early = visit()
        run("sleep", "--state", client.state)
        assert b"asleep" in read_all(early) and b"asleep" in read_all(visit())


def test_a_first_fetch_that_a_sleep_interrupts_begins_again(lab, network, sites):
    with during_first_fetch(lab, network, sites) as client:
        for verb in ("sleep", "wake"):
            run(verb, "--state", client.state)
        assert sites.served.asked.wait(PATIENCE)
    assert client.get("tips.paper.lantern") == b"new"


def test_check_does_not_blame_the_daemon_for_a_list_that_hangs(lab, network, sites):
    host = lab.host(network, {80: lab.site({})})
    listed = SimpleNamespace(**vars(sites) | {"new": host.address})
    with ThreadPoolExecutor(1) as pool:
        with during_first_fetch(lab, network, listed) as client:
            check = pool.submit(client.ask, "check", "tips.paper.lantern")
            # The change begins the fetch again, so it outlasts the 60 s that a visit may take.
            wait([check], timeout=30)
            run("network", "changed", "--state", client.state)
            wait([check], timeout=31)
            host.pause()
        answer = check.result()
        host.resume()
    assert answer.get("failed_step") in ("introduce", "rendezvous"), answer


def test_a_lookup_under_run_waits_for_a_slow_list(lab, network, sites):
    with ThreadPoolExecutor(1) as pool, during_first_fetch(lab, network, sites) as client:
        words = ["run", "--state", client.state, "getent", "ahostsv4", "tips.paper.lantern"]
        lookup = pool.submit(run, *words, status=None)
        wait([lookup], timeout=25)
    assert lookup.result().returncode == 0


@pytest.mark.parametrize("error", ["asleep", "not_running"])
def test_a_lookup_under_run_is_told_that_the_client_cannot_answer(lab, network, sites, error):
    """It asks once, so only an answer ends its wait. Mail would bounce if no such name existed."""
    script = """
import socket
print()
input()
asker = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
question = b"\\4tips\\5paper\\7lantern\\0\\0\\1\\0\\1"
asker.sendto(bytes([0, 1, 1, 0, 0, 1, *[0] * 6]) + question, ("127.0.0.1", 53))
asker.settimeout(120)
print(asker.recv(512)[3] & 15)
"""
    with during_first_fetch(lab, network, sites) as client:
        words = ["run", "--", sys.executable, "-uc", script]
        program = command(lab, client, *words, bufsize=0, stderr=subprocess.PIPE)
        program.stdout.readline()
        run("sleep", "--state", client.state) if error == "asleep" else client.stop()
        code, log = program.communicate(b"\n", 2 * PATIENCE)
    assert code == SERVFAIL and f"cannot look up a name: {error}" in log.decode()


def test_a_slow_list_holds_up_no_other_name_under_run(lab, network, sites):
    with during_first_fetch(lab, network, sites) as client:
        assert "error" not in name(client, "add", "wiki", sites.old)
        both = "timeout 2 getent ahostsv4 tips.paper.lantern; getent ahostsv4 wiki.lantern"
        run("run", "--state", client.state, "sh", "-c", both)
        assert "was not updated" not in client.log.read_text()


def test_nor_do_more_questions_for_that_list_than_run_keeps(lab, network, sites):
    script = """
import socket, time
asker = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
question = b"\\4tips\\5paper\\7lantern\\0\\0\\1\\0\\1"
for _ in range(1500):
    asker.sendto(bytes([0, 1, 1, 0, 0, 1, *[0] * 6]) + question, ("127.0.0.1", 53))
    time.sleep(0.0005)
socket.gethostbyname("wiki.lantern")
"""
    with during_first_fetch(lab, network, sites) as client:
        assert "error" not in name(client, "add", "wiki", sites.old)
        run("run", "--state", client.state, "--", sys.executable, "-c", script)
        assert "was not updated" not in client.log.read_text()


def test_a_client_that_cannot_fetch_a_list_does_not_go_to_a_withdrawn_address(lab, network, sites):
    client = lab.client(network)
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    client.stop()
    sites.served[LIST] = signed(lab, sites, tips=sites.new)[:-1]
    client.start()
    client.wait_until_ready()
    page = client.curl("http://tips.paper.lantern/", http=True).stdout
    assert page != b"old"
    assert b"stale_list" in page and client.curl("http://tips.paper.lantern/").returncode != 0
    state = ["--state", client.state]
    assert "stale_list" in run("connect", *state, "tips.paper.lantern:80", status=1).stderr
    lookup = run("run", *state, "getent", "ahostsv4", "tips.paper.lantern", status=2)
    assert "stale_list" in lookup.stderr
    window = run(*browse_words(lab), *state, "tips.paper.lantern", status=1)
    assert "may have been withdrawn" in window.stderr

    sites.served[LIST] = signed(lab, sites, tips=sites.new)
    assert "error" not in name(client, "refresh")
    assert client.get("tips.paper.lantern") == b"new"


def test_a_changed_name_takes_no_client_key_with_it(lab, network):
    site = lab.site({"/": b"private"})
    first, second = (lab.host(network, {80: site}, "--any-key") for _ in range(2))
    client = lab.client(network)
    run("client", "key", "--state", client.state, first.address)
    assert name(client, "add", "Wiki", first.address)["name"] == "wiki.lantern"
    assert client.get("wiki.lantern") == b"private"
    name(client, "add", "wiki", second.address)
    assert b"key_missing" in client.curl("http://wiki.lantern/", http=True).stdout
    eventually(lambda: "the address of wiki.lantern has changed" in client.log.read_text())


@known_issue
def test_a_changed_name_takes_no_cookie_with_it(lab, network):
    def tell_request(stream):
        with stream.makefile("rb") as lines:
            head = b"".join(itertools.takewhile(bytes.strip, lines))
        stream.sendall(b"HTTP/1.0 200 OK\r\nSet-Cookie: reader=ann\r\n\r\n" + head)

    first, second = (lab.host(network, {80: lab.backend(tell_request)}) for _ in range(2))
    client, jar = lab.client(network), lab.folder("browser") / "cookies"
    name(client, "add", "wiki", first.address)
    client.get("wiki.lantern", "/", "--cookie-jar", jar)
    name(client, "add", "wiki", second.address)
    request = client.get("wiki.lantern", "/", "--cookie", jar)
    with promised():
        assert b"reader=ann" not in request


@needs_root
def test_another_user_has_the_names_only_if_allowed(lab, network, sites):
    client = lab.client(network, "--keys-for=4002")
    name(client, "add", "wiki", sites.old)

    def page_for(user):
        proxy = ["--proxy", f"http://127.0.0.1:{client.http_port}", "--noproxy", ""]
        curl = ["curl", "-qs", *proxy, "http://wiki.lantern/"]
        return subprocess.check_output([*as_user(user), *curl], cwd="/")

    assert page_for(4002) == b"old" and b"unknown_name" in page_for(4003)


def test_mistakes_get_one_line(lab, client, sites):
    state = ["--state", client.state]
    file = lab.folder("list") / "names.toml"
    sign = ["sign", "--state", sites.host.state, "--out", file.with_name("list")]
    for words, text, status, cause in [
        (["add", "tïps", sites.old, *state], "", 2, "a to z"),
        (["add", sites.new, sites.old, *state], "", 2, "1 to 32"),
        (["add", "tips", "wiki.lantern", *state], "", 2, "56 characters"),
        (["follow", "a.b", sites.paper, *state], "", 2, "a to z"),
        (["remove", "tips", *state], "", 1, "no name 'tips'"),
        ([*sign, "paper", file], '\ntips = "a.lantern"', 2, "names.toml:2"),
        ([*sign, "paper", file], f'a.b = "{sites.old}"', 2, "a to z"),
        ([*sign, "paper", file], f'a = "{sites.old}"\nA = "{sites.new}"', 2, "twice"),
        ([*sign, "other", file], "", 2, "identity key"),
    ]:
        file.write_text(text)
        error = run("name", *words, status=status).stderr
        assert cause in error and error.count("\n") == 1
    assert not file.with_name("list").exists()


def test_a_signed_list_can_be_reached_by_the_web_servers_user(lab, sites):
    folder = lab.folder("site")
    (folder / "names.toml").write_text(f'old = "{sites.old}"\n')
    sign = ["name", "sign", "--state", sites.host.state, "paper", "names.toml"]
    run(*sign, f"--out=html{LIST}", cwd=folder, umask=0o027)
    modes = [path.stat().st_mode & 0o777 for path in (folder / "html", folder / "html/.well-known")]
    assert modes == [0o755] * 2


def test_check_compares_the_keys_behind_a_name(lab, network, sites):
    client, keys = lab.client(network), lab.folder("keys") / "old.signing"
    name(client, "add", "wiki", sites.old)
    name(client, "add", "other", sites.new)
    sign = ["service", "sign", "old", "--state", sites.host.state, "--network", network.file]
    run(*sign, "--for=2d", "--out", keys)
    eventually(lambda: "own_keys" in client.ask("check", "wiki.lantern", "--keys", keys))
    assert "another address" in client.ask("check", "other.lantern", "--keys", keys)["message"]
