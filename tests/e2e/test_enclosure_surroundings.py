"""`run` and `browse` among unusual mounts and folders, and at a terminal."""

import os

import pytest
from harness import run
from harness.enclosed import Talk, as_user, client_of, inside, needs_root, open_folder

pytestmark = needs_root
OWNER = 4001


@pytest.fixture(scope="module")
def owners_client(shared_lab, network):
    return client_of(shared_lab, network, OWNER)


@pytest.fixture(scope="module")
def address(shared_lab, network):
    return shared_lab.host(network, {80: shared_lab.site({"/": b"hello"})}).address


def after(script):
    return ["unshare", "--mount", "sh", "-ec", f'{script}; exec "$@"', "sh"]


def browser_that(lab, script):
    browser = open_folder(lab) / "firefox"
    browser.write_text(f"#!/bin/sh\n{script}\n")
    browser.chmod(0o755)
    return browser


@pytest.mark.parametrize("times", ["noatime", "strictatime", "nodiratime"])
def test_run_works_however_proc_and_sys_keep_access_times(owners_client, times):
    client, user = owners_client
    mounts = after(f"for top in /proc /sys; do mount -o remount,bind,{times} $top; done")
    for prefix in (mounts, [*mounts, *user]):
        assert inside(client, "--", "hostname", prefix=prefix) == "localhost\n"


def test_run_works_for_the_root_of_a_user_namespace(owners_client):
    client, user = owners_client
    ids = as_user(OWNER)
    prefix = [*ids, "unshare", "-Ur", *user[len(ids) :]]
    assert inside(client, "--", "hostname", prefix=prefix) == "localhost\n"


@pytest.mark.parametrize("as_root", [False, True])
def test_run_works_where_a_part_of_proc_is_covered(lab, owners_client, address, as_root):
    client, user = owners_client
    covers = "mount --bind /dev/null /proc/meminfo; mount -t tmpfs tmpfs /sys/class/mem"
    prefix = [*after(covers), *([] if as_root else user)]
    script = f"""
        hostname; curl -qs --noproxy '*' http://{address}/; echo
        cat /proc/sys/kernel/hostname
        echo $(find /proc/ /sys/ -maxdepth 3 -name fib_trie -o -path '/sys/class/net/*')
        sh -c 'trap "echo ended; exit" TERM; echo left; while sleep 0.1; do :; done; echo ended' &
        read line
    """
    program = Talk(lab, client, "--", "sh", "-c", script, prefix=prefix)
    assert [program.hear() for _ in range(5)] == ["localhost", "hello", "localhost", "", "left"]
    assert program.ask() == "ended"


def test_only_browse_starts_from_a_folder_that_is_closed(lab, owners_client, address):
    client, user = owners_client
    closed = lab.folder("closed")
    closed.chmod(0o700)
    prefix = ["env", "-u", "XDG_RUNTIME_DIR", *user]
    state = ["--state", client.state]
    browser = browser_that(lab, "true")
    run("browse", address, *state, "--browser", browser, prefix=prefix, cwd=closed)
    assert "cannot enter" in run("run", *state, "true", prefix=prefix, cwd=closed, status=1).stderr


def test_a_browser_has_its_settings_when_a_link_leads_to_its_folder(lab, client, address):
    link = lab.folder("links") / "memory"
    link.symlink_to(lab.folder("memory"))
    browser = browser_that(lab, 'grep -q network.proxy.type "$3/user.js"')
    prefix = ["env", f"XDG_RUNTIME_DIR={link}"]
    run("browse", address, "--state", client.state, "--browser", browser, prefix=prefix)


def test_chromium_is_told_to_trust_the_port_that_was_named(lab, client, address):
    browser = browser_that(lab, f'echo "$@" | grep -q "as-secure=[^ ]*http://{address}:8080,"')
    browser = browser.rename(browser.with_name("chromium"))
    run("browse", f"{address}:8080", "--state", client.state, "--browser", browser)


def after_a_shell(lab, owners_client, shell, commands="exit 0"):
    """The status of an interactive shell under `run`, and the line that its caller reads next."""
    client, user = owners_client
    keyboard, terminal = os.openpty()
    lab.callback(os.close, keyboard)
    lab.callback(os.close, terminal)
    script = '"$@" 2>&0; echo $?; read line; echo $line'
    prefix = ["sh", "-c", f'exec setsid --ctty "$@" <> {os.ttyname(terminal)}', "sh"]
    prefix += ["sh", "-c", script, "sh", "env", "-u", "ENV", *user]
    caller = Talk(lab, client, "--", *shell.split(), "-ic", commands, prefix=prefix)
    status = caller.hear()
    os.write(keyboard, b"hello\n")
    return status, caller.hear()


@pytest.mark.parametrize("shell", ["dash", "bash --norc"])
def test_the_caller_has_its_terminal_after_an_interactive_shell(lab, owners_client, shell):
    assert after_a_shell(lab, owners_client, shell)[1] == "hello"


@pytest.mark.parametrize("shell", ["dash", "bash --norc"])
def test_an_interactive_shell_exits_with_its_own_status(lab, owners_client, shell):
    assert after_a_shell(lab, owners_client, shell)[0] == "0"
    # Its jobs still get the terminal: these are their group, and the terminal's.
    job = "awk '{ exit $5 == $8 && $5 == $1 ? 7 : 1 }' /proc/self/stat; exit $?"
    assert after_a_shell(lab, owners_client, shell, job) == ("7", "hello")
