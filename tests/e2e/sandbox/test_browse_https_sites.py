"""Sites that were written for HTTPS, in `browse`."""

import queue
import shutil
import subprocess
from urllib.parse import unquote

import pytest
from harness import BINARY, PATIENCE, run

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


@pytest.mark.parametrize("name", ["chromium", "firefox-esr"])
def test_a_page_gets_its_parts_and_its_sign_in_lasts(lab, network, client, name):
    def site(stream):
        with stream.makefile("rb") as lines:
            head = list(iter(lambda: lines.readline().strip(), b""))
        if head and b"/part" in head[0]:
            parts.put(head)
        stream.sendall(HEAD + b"<script src=/part></script>")

    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    parts = queue.Queue()
    address = lab.host(network, {80: lab.backend(site)}).address
    browser = wrapper(lab, name, f'exec {name} --headless "$@"')
    words = [BINARY, "browse", "--state", client.state, "--browser", browser, address]
    process = lab.enter_context(subprocess.Popen(words))
    lab.callback(process.terminate)
    assert b"Cookie: __Host-session=1; __Secure-token=2" in parts.get(timeout=2 * PATIENCE)


def test_https_to_a_site_without_it_opens_a_page_that_points_to_http(lab, network, client):
    def opened(port):
        address = lab.host(network, {port: lab.site({"/": b"hello"})}).address
        words = ["--state", client.state, "--browser", browser, f"https://{address}/a?b"]
        run("browse", *words)
        return address, unquote(browser.with_suffix(".words").read_text().split()[-1])

    browser = wrapper(lab, "firefox", 'echo "$@" > "$0.words"')
    address, page = opened(80)
    assert page.startswith("data:text/html,") and f'href="http://{address}/a?b"' in page
    address, page = opened(443)
    assert page == f"https://{address}/a?b"
