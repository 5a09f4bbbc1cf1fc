"""Sites that were written for HTTPS, in `browse`."""

import queue
import shutil
import subprocess
import time
from urllib.parse import unquote

import pytest
from harness import BINARY, PATIENCE, eventually, run
from harness.known import known_issue, promised

PLAIN_HEAD = b"HTTP/1.1 200 OK\nContent-Type: text/html\n\n"
HEAD = b"""HTTP/1.1 200 OK
Content-Type: text/html
Content-Security-Policy: upgrade-insecure-requests
Set-Cookie: __Host-session=1; Secure; HttpOnly; Path=/
Set-Cookie: __Secure-token=2; Secure; HttpOnly; Path=/

"""


def wrapper(lab, name, text):
    program = lab.folder("bin") / name
    program.write_text(f"#!/bin/sh\n{text}\n")
    program.chmod(0o755)
    return program


def requests_of(lab, network, client, name, response, unanswered=None):
    """Browses a site that always gives that response, and queues the heads after the first."""

    def site(stream):
        with stream.makefile("rb") as lines:
            head = list(iter(lambda: lines.readline().strip(), b""))
        if head and b"favicon" not in head[0]:
            heads.put(head)
        if unanswered and head and unanswered in head[0]:
            return stream.recv(1)
        stream.sendall(response + b"<script src=/part></script>")

    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    heads = queue.Queue()
    address = lab.host(network, {80: lab.backend(site)}).address
    browser = wrapper(lab, name, f'exec {name} --headless "$@"')
    words = [BINARY, "browse", "--state", client.state, "--browser", browser, address]
    process = lab.enter_context(subprocess.Popen(words))
    lab.callback(process.terminate)
    heads.get(timeout=2 * PATIENCE)
    return heads


@pytest.mark.parametrize("name", ["chromium", "firefox-esr"])
def test_a_page_gets_its_parts_and_its_sign_in_lasts(lab, network, client, name):
    part = requests_of(lab, network, client, name, HEAD).get(timeout=PATIENCE)
    assert b"Cookie: __Host-session=1; __Secure-token=2" in part


@pytest.mark.parametrize("name", ["chromium", "firefox-esr"])
def test_a_websocket_carries_the_sign_in(lab, network, client, name):
    script = b"<script>new WebSocket(`ws://${location.host}/live`)</script>"
    head = HEAD.replace(b"Content-Security-Policy: upgrade-insecure-requests\n", b"")
    heads = requests_of(lab, network, client, name, head + script)
    both = heads.get(timeout=PATIENCE), heads.get(timeout=PATIENCE)
    (live,) = (each for each in both if each[0] == b"GET /live HTTP/1.1")
    assert b"Cookie: __Host-session=1; __Secure-token=2" in live and b"Upgrade: websocket" in live


@pytest.mark.parametrize("name", ["chromium", "firefox-esr"])
def test_a_page_asks_for_many_parts_at_once(lab, network, client, name):
    """None is answered, so each holds a connection."""
    sheets = b"".join(b"<link rel=stylesheet href=/sheet%d>" % i for i in range(20))
    heads = requests_of(lab, network, client, name, PLAIN_HEAD + sheets, unanswered=b"/sheet")
    asked = set()
    while len(asked) < 20:
        line = heads.get(timeout=PATIENCE)[0]
        asked |= {line} if b"/sheet" in line else set()


@known_issue
def test_firefox_gets_the_parts_of_a_page_whose_own_tag_asks_for_upgrades(lab, network, client):
    tag = b"<meta http-equiv=Content-Security-Policy content=upgrade-insecure-requests>"
    heads = requests_of(lab, network, client, "firefox-esr", PLAIN_HEAD + tag)
    time.sleep(5)
    with promised():
        assert not heads.empty()


@known_issue
def test_chromium_keeps_a_prefixed_cookie_that_a_script_sets(lab, network, client):
    script = b"<script>document.cookie = '__Host-a=1; Secure; Path=/'; fetch('/next')</script>"
    heads = requests_of(lab, network, client, "chromium", PLAIN_HEAD + script)
    both = heads.get(timeout=PATIENCE) + heads.get(timeout=PATIENCE)
    with promised():
        assert b"Cookie: __Host-a=1" in both


def test_https_to_a_site_without_it_opens_a_page_that_points_to_http(lab, network, client):
    def opened(port, typed=""):
        address = lab.host(network, {port: lab.site({"/": b"hello"})}).address
        words = ["--state", client.state, "--browser", browser, f"https://{address}{typed}/a?b"]
        run("browse", *words)
        return address, unquote(browser.with_suffix(".words").read_text().split()[-1])

    browser = wrapper(lab, "chromium", 'echo "$@" > "$0.words"')
    for typed in "", ":443":
        address, page = opened(80, typed)
        assert page.startswith("data:text/html,") and f'href="http://{address}/a?b"' in page
    address, page = opened(443)
    assert page == f"https://{address}/a?b"


@pytest.mark.skipif(not shutil.which("firefox-esr"), reason="Firefox is not installed")
def test_firefox_shows_the_page_that_points_to_http(lab, network, client):
    """A script that is added to the page follows its link."""
    backend = lab.site({"/": b"hello"})
    url = f"https://{lab.host(network, {80: backend}).address}/"
    text = """for page; do :; done
        echo '<script>document.links[0].click()</script>' >> "$page"
        exec firefox-esr --headless "$@"
    """
    words = [BINARY, "browse", "--state", client.state, "--browser", wrapper(lab, "firefox", text)]
    lab.callback(lab.enter_context(subprocess.Popen([*words, url])).terminate)
    eventually(lambda: backend.connections, "a visit by the link", 3 * PATIENCE)
