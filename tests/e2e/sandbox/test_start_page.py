"""`browse` with no address. project/test_package.py has a source's whole way."""

import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from guides.test_guide_visiting import NO_NAMESPACES, script
from harness import BINARY, ask, eventually, run
from harness.chromium import Windows
from harness.scenarios import needs_namespaces
from harness.servers import running

pytestmark = [
    pytest.mark.skipif(not shutil.which("chromium"), reason="Chromium is not installed"),
    needs_namespaces,
]


def launch(lab, *flags, prefix=(), program=BINARY):
    windows = Windows(lab)
    memory = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    # A site's window outlives the start page's, and erases its own profile once it is closed.
    lab.callback(eventually, lambda: not any(memory.glob("lanternhouse-*")), "every profile to go")
    env = os.environ | {"XDG_RUNTIME_DIR": str(memory)}
    lab.enter_context(
        running(*prefix, program, "browse", "--browser", windows.program, *flags, env=env)
    )
    return windows


def test_no_site_runs_beside_the_start_page_or_reaches_it(lab, network, client):
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    windows = launch(lab, "--state", client.state, "--allow-unconfined", prefix=NO_NAMESPACES)
    page = windows.next()
    eventually(lambda: "the browser is not confined" in page.text())
    page.await_focus("address")
    page.type(host.address[30:])
    page.press("Enter")
    eventually(lambda: "not a whole address" in page.text())

    # An address in the bar only fills in the form.
    page.open(f"http://{host.address}/")
    eventually(lambda: host.address in page.evaluate("address.value").get("value", ""))
    page.click("button")
    site = windows.next()
    eventually(lambda: site.text() == "hello")
    site.open("http://lanternhouse.localhost/")
    eventually(lambda: "not_lantern" in site.text())


def test_the_page_says_why_it_has_not_joined(lab):
    network = lab.network(relays=12, authorities=1)
    network.stop(network.authorities()[0])
    page = launch(lab, "--state", lab.folder("client"), "--network", network.file).next()
    eventually(lambda: "finding its relays" in page.text())
    eventually(lambda: "authorit" in page.text(), "the cause")


def test_the_page_starts_another_client_if_its_own_is_killed(lab, network):
    state = lab.folder("client")
    page = launch(lab, "--state", state, "--network", network.file).next()
    eventually(lambda: "Ready." in page.text())
    first = ask("status", state)["pid"]
    os.kill(first, signal.SIGKILL)
    page.open("http://lanternhouse.localhost/")
    eventually(lambda: ask("status", state).get("pid", first) != first, "another client")


def test_a_window_replaces_a_client_that_browse_started(lab, network):
    host = lab.host(network, {80: lab.site({"/": b"hello", "/again": b"again"})})
    state = lab.folder("client")
    site = launch(lab, "--state", state, "--network", network.file, host.address).next()
    eventually(lambda: site.text() == "hello")
    for _ in range(2):
        first = ask("status", state)["pid"]
        os.kill(first, signal.SIGKILL)
        eventually(lambda: ask("status", state).get("pid", first) != first, "another client")
    site.open(f"http://{host.address}/again")
    assert site.text() == "again"


def test_the_page_says_that_the_users_own_client_has_stopped_and_lets_it_return(lab, network):
    client = lab.client(network)
    page = launch(lab, "--state", client.state, "--network", network.file).next()
    eventually(lambda: "Ready." in page.text())
    client.stop()
    eventually(lambda: "client has stopped" in page.text())
    client.start()
    client.wait_until_ready()
    eventually(lambda: "Ready." in page.text())


def test_the_page_opens_a_site_after_an_upgrade(lab, network, client):
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    installed = Path(shutil.copy(BINARY, lab.folder("bin")))
    windows = launch(lab, "--state", client.state, program=installed)
    page = windows.next()
    page.await_focus("address")
    installed.unlink()
    page.type(host.address)
    page.press("Enter")
    eventually(lambda: "has been removed" in page.text())
    installed.symlink_to(BINARY)
    page.click("button")
    site = windows.next()
    eventually(lambda: site.text() == "hello")


def test_a_user_with_no_terminal_sees_failures(lab):
    folder = lab.folder("bin")
    page = launch(lab, "--state", folder / "client", "--network", folder / "missing").next()
    eventually(lambda: "whoever gave you an address" in page.text())

    zenity = script(folder, "zenity", 'echo "$@" > "$0.said"')
    run("browse", "--dialogs", status=2, env=os.environ | {"PATH": str(folder)})
    said = zenity.with_suffix(".said")
    eventually(lambda: said.exists() and "neither Chromium nor Firefox" in said.read_text())
