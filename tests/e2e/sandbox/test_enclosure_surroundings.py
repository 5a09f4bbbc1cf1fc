"""`run` and `browse` among unusual mounts and folders, and at a terminal."""

import os
import signal
from contextlib import suppress

import pytest
from harness import run
from harness.enclosed import Talk, as_user, client_of, inside, needs_root, open_folder, python
from harness.known import known_issue, promised

pytestmark = needs_root
OWNER = 4001
UNTIL_STOPPED = "until grep -q ') T' /proc/$job/stat; do sleep 0.05; kill -0 $job || exit; done"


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


def end_session(leader):
    """A stopped job would outlive its shell, and hold its output open."""
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(ProcessLookupError):
            if os.getsid(pid) == leader:
                os.kill(pid, signal.SIGKILL)


def at_a_terminal(lab, owners_client, caller, *program):
    """A talk with a shell command that has `run` as its arguments, and their keyboard."""
    client, user = owners_client
    keyboard, terminal = os.openpty()
    lab.callback(os.close, keyboard)
    lab.callback(os.close, terminal)
    prefix = ["sh", "-c", f'exec setsid --ctty "$@" <> {os.ttyname(terminal)}', "sh"]
    prefix += ["env", "--default-signal", "-u", "ENV", "sh", "-c", caller, "sh", *user]
    talk = Talk(lab, client, "--", *program, prefix=prefix)
    lab.callback(end_session, talk.process.pid)
    return talk, keyboard


def after_a_shell(lab, owners_client, shell, commands="exit 0"):
    """The status of an interactive shell under `run`, and the line that its caller reads next."""
    script = '"$@" 2>&0; echo $?; read line; echo $line'
    caller, keyboard = at_a_terminal(lab, owners_client, script, *shell.split(), "-ic", commands)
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


@known_issue
def test_dash_exits_with_its_own_status_where_calls_are_already_intercepted(lab, owners_client):
    manager = """
        import ctypes, subprocess, sys
        ALLOW, NOTIFY = 0x7FFF0000, 0x7FC00000
        seccomp = ctypes.CDLL("libseccomp.so.2")
        seccomp.seccomp_init.restype = ctypes.c_void_p
        rules = ctypes.c_void_p(seccomp.seccomp_init(ALLOW))
        seccomp.seccomp_rule_add(rules, NOTIFY, seccomp.seccomp_syscall_resolve_name(b"acct"), 0)
        seccomp.seccomp_load(rules)
        sys.exit(subprocess.call(sys.argv[1:]))
    """
    client, user = owners_client
    status, line = after_a_shell(lab, (client, [*python(manager), *user]), "dash")
    assert line == "hello" and status in ("0", "2")
    with promised():
        assert status == "0"


@pytest.mark.parametrize("shell", ["dash", "bash --norc"])
def test_a_shell_in_the_background_waits_for_the_terminal(lab, owners_client, shell):
    script = f'set -m; "$@" 2>&0 & job=$!; {UNTIL_STOPPED}; echo stopped; fg >&0; echo $?'
    program = [*shell.split(), "-ic", "echo running; exit 7"]
    caller, _ = at_a_terminal(lab, owners_client, script, *program)
    for line in ("stopped", "running", "7"):
        assert caller.hear() == line


@pytest.mark.parametrize("meanwhile", [":", f"bg >&0; {UNTIL_STOPPED}"])
def test_ctrl_z_stops_a_program_that_has_taken_the_terminal(lab, owners_client, meanwhile):
    job = lab.folder("job") / "pid"
    script = f'set -m; "$@" 2>&0; jobs -p > {job}; read job < {job}; echo stopped'
    script += f'; {meanwhile}; fg >&0; echo $?'
    caller, keyboard = at_a_terminal(lab, owners_client, script, "dash", "-ic", "exec cat")
    for keys, line in (b"one\n", "one"), (b"\x1a", "stopped"), (b"two\n", "two"), (b"\x04", "0"):
        os.write(keyboard, keys)
        assert caller.hear() == line


def test_ctrl_c_reports_no_loss_where_there_is_none(lab, owners_client):
    """It reaches both `run` and the program. Here the program has died before `run` looks."""
    slowly = "strace -DDD -o /dev/null --trace=waitid --inject=waitid:delay_enter=200ms"
    script = f'trap : INT; {slowly} -E LSAN_OPTIONS=detect_leaks=0 "$@" 2>&1; echo $?'
    program = "trap 'sleep 0.05; exit 0' INT; echo ready; while :; do sleep 0.05; done"
    caller, keyboard = at_a_terminal(lab, owners_client, script, "sh", "-c", program)
    assert caller.hear() == "ready"
    os.write(keyboard, b"\x03")
    assert caller.hear() == "0"
