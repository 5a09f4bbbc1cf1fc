"""What `browse` leaves behind, and what its browser looks up."""

import json
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, eventually, run
from harness.enclosed import needs_root

NO_NAMESPACES = ["unshare", "-Ur", "sh", "-c"]
NO_NAMESPACES += ['echo 0 > /proc/sys/user/max_user_namespaces; exec "$0" "$@"']


@pytest.fixture(scope="module")
def address(shared_lab, network):
    return shared_lab.host(network, {80: shared_lab.site({"/": b"hello"})}).address


@pytest.mark.parametrize("confined", [True, False])
@pytest.mark.parametrize("number", [signal.SIGQUIT, signal.SIGKILL])
def test_a_window_that_is_killed_leaves_no_history(lab, client, address, number, confined):
    memory = lab.folder("memory")

    def open_window():
        browser = lab.folder("bin") / "chromium"
        browser.write_text('#!/bin/sh\necho "$@" > ~/history; touch "$0.open"; exec sleep 999')
        browser.chmod(0o755)
        words = ["env", f"XDG_RUNTIME_DIR={memory}", *NO_NAMESPACES * (not confined), BINARY]
        words += ["browse", address, "--state", client.state, "--browser", browser]
        window = lab.enter_context(subprocess.Popen([*words, "--allow-unconfined"]))
        lab.callback(window.kill)
        eventually(browser.with_suffix(".open").exists, "the window")
        return window

    def histories():
        return len(list(memory.rglob("history")))

    killed, other = open_window(), open_window()
    killed.send_signal(number)
    killed.wait(PATIENCE)
    if not confined and number == signal.SIGKILL:
        later = open_window()
        later.terminate()
        later.wait(PATIENCE)
    assert histories() == (not confined), "only the open window's may be seen"
    other.terminate()
    assert other.wait(PATIENCE) == 0 and histories() == 0


@pytest.mark.parametrize("confined", [True, False])
@pytest.mark.parametrize("end", ["exit", "trap '' TERM; kill $(cat $0.pid); sleep 999"])
def test_a_browsers_helpers_end_before_its_profile_is_erased(lab, client, address, confined, end):
    """Like a crash reporter, this one leaves the browser's session, and writes in its home."""
    memory, browser = lab.folder("memory"), lab.folder("bin") / "chromium"
    browser.write_text(f"""#!/bin/sh
        setsid -f sh -c 'trap "" TERM
          while [ ! -e $0.over ]; do mkdir -p ~/reports; touch $0.open; done' $0
        until [ -e $0.open -a -s $0.pid ]; do sleep 0.1; done
        {end}""")
    browser.chmod(0o755)
    lab.callback(browser.with_suffix(".over").touch)
    words = ["env", f"XDG_RUNTIME_DIR={memory}", *NO_NAMESPACES * (not confined), BINARY]
    words += ["browse", address, "--state", client.state, "--browser", browser]
    window = lab.enter_context(subprocess.Popen([*words, "--allow-unconfined"]))
    browser.with_suffix(".pid").write_text(str(window.pid))
    assert window.wait(PATIENCE) == 0
    browser.with_suffix(".open").unlink()
    assert client.get(address) == b"hello"
    assert not any(memory.iterdir()) and not browser.with_suffix(".open").exists()


def test_a_browser_is_set_to_ask_where_a_download_goes(lab, client, address):
    """Its own folder for them is erased with the window."""
    home = lab.folder("home")

    def settings(name, file):
        browser = lab.folder("bin") / name
        browser.write_text(f"#!/bin/sh\ncp ~/profile/{file} {home}/{name}")
        browser.chmod(0o755)
        flags = ["--state", client.state, "--browser", browser, "--allow-unconfined"]
        run("browse", address, *flags, prefix=["env", f"HOME={home}"])
        return (home / name).read_text()

    firefox = settings("firefox", "user.js")
    assert '"browser.download.useDownloadDir", false' in firefox
    assert '"browser.download.force_save_internally_handled_attachments", true' in firefox
    assert f'"browser.download.lastDir", "{home}"' in firefox
    chromium = json.loads(settings("chromium", "Default/Preferences"))
    assert chromium["download"] == {"prompt_for_download": True}
    assert chromium["savefile"] == {"default_directory": str(home)}


@needs_root
def test_an_unconfined_firefox_does_not_look_up_the_machines_name(lab, client, address):
    if not shutil.which("firefox-esr"):
        pytest.skip("firefox-esr is not installed")
    folder = lab.folder("bin")
    # In a network of its own it reaches no proxy, and each packet that it sends is counted.
    browser = folder / "firefox-esr"
    browser.write_text(f"""#!/bin/sh
        exec unshare -nmu sh -c '
          ip link set lo up; hostname unlisted; mount --bind /dev/null /etc/resolv.conf
          firefox-esr --headless "$@" &
          until [ -L "$HOME/profile/lock" ]; do sleep 0.1; done
          grep ^Udp: /proc/net/snmp > {folder}/counters; kill -9 $!' sh "$@"
    """)
    browser.chmod(0o755)
    memory = Path(lab.enter_context(tempfile.TemporaryDirectory()))
    prefix = ["env", f"XDG_RUNTIME_DIR={memory}", *NO_NAMESPACES]
    flags = ["--state", client.state, "--browser", browser, "--allow-unconfined"]
    run("browse", address, *flags, prefix=prefix)
    counters = dict(zip(*map(str.split, (folder / "counters").read_text().splitlines())))
    assert counters["OutDatagrams"] == "0"
