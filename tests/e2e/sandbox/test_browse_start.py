"""What `browse` does while its browser starts."""

import subprocess

from harness import BINARY, PATIENCE, eventually

# It stands in for a browser that starts when it is told to.
BROWSER = """#!/bin/sh
for word; do case $word in --proxy-server=*) proxy=${word#*=};; esac; done
while [ ! -e "$0.start" ]; do sleep 0.1; done
curl -sf --user-agent browser --proxy "$proxy" -o "$0.page" $word
"""


def test_it_meets_the_site_and_reaches_no_backend(lab, network):
    site, client = lab.site({"/": b"hello"}), lab.client(network)
    address = lab.host(network, {8080: site}).address
    connections = len(site.connections)
    browser = lab.folder("bin") / "chromium"
    browser.write_text(BROWSER)
    browser.chmod(0o755)
    words = [BINARY, "browse", "--state", client.state, "--browser", browser, f"{address}:8080/"]
    window = lab.enter_context(subprocess.Popen(words))
    lab.callback(window.terminate)
    eventually(lambda: client.status()["idle_sessions"] == 1, "the session")
    assert len(site.connections) == connections
    browser.with_suffix(".start").touch()
    assert window.wait(PATIENCE) == 0 and browser.with_suffix(".page").read_bytes() == b"hello"
    status = client.status()
    assert status["idle_sessions"] + status["active_sessions"] == 1
