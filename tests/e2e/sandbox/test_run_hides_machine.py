"""What a program inside `run` sees of the machine, as the machine changes, and what outlives it."""

import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE, echo, eventually
from harness.enclosed import Talk, as_user, client_of, inside, needs_root, python

pytestmark = needs_root
OWNER = 4001
MACHINE = """
mount -t tmpfs tmpfs {top}; mkdir {top}/etc {top}/work
mount -t overlay overlay -o lowerdir=/etc,upperdir={top}/etc,workdir={top}/work /etc
mount -t tmpfs -o mode=755 tmpfs /run
hostname tips1
rm -f /etc/hostname /etc/hosts /etc/resolv.conf
echo tips1 > /etc/hostname
echo '127.0.0.1 tips1.planet.example tips1 localhost' > /etc/hosts
echo 'nameserver 2001:db8::53' > /etc/resolv.conf
echo; exec cat
"""
SHELL = ["sh", "-c", 'while read line; do echo $(sh -c "$line" 2>&1); done']


@pytest.fixture(scope="module")
def owners_client(shared_lab, network):
    return client_of(shared_lab, network, OWNER)


class Machine:
    """This one, with a name, an /etc and a /run of its own."""

    def __init__(self, lab):
        setup = "umask 022" + MACHINE.format(top=lab.folder("top"))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        words = ["unshare", "-mu", "sh", "-ec", setup]
        holder = lab.enter_context(subprocess.Popen(words, **pipes))
        lab.callback(holder.kill)
        assert holder.stdout.readline()
        self.root = Path(f"/proc/{holder.pid}/root")
        self.prefix = ["nsenter", "-t", str(holder.pid), "-m", "-u", "env", "HOSTNAME=tips1"]

    def shell(self, script):
        subprocess.run([*self.prefix, "sh", "-ec", "umask 022; " + script], check=True)


@pytest.fixture(params=["root", "user"])
def start(request, lab, owners_client):
    """Starts `run` on a Machine, as root and then as the client's own user."""
    client, prefix = owners_client

    def start(*words):
        user = prefix if request.param == "user" else []
        return Talk(lab, client, *words, prefix=[*start.machine.prefix, *user])

    start.machine = Machine(lab)
    return start


def test_the_machines_name_stays_hidden_when_its_files_are_replaced(start):
    shell = start("--", *SHELL)
    names = "hostname -f; cat /etc/hostname /etc/resolv.conf; getent hosts tips1; echo $HOSTNAME"
    names += "; grep ^hosts /etc/nsswitch.conf"
    hidden = "localhost localhost " + "nameserver 127.0.0.1 " * 3 + "options timeout:6 attempts:5"
    hidden += " hosts: files dns"
    assert shell.ask(names) == hidden
    start.machine.shell(
        "cd /etc; echo 'hosts: resolve' >> nsswitch.conf; "
        "for file in hostname hosts nsswitch.conf; do cp $file new; mv new $file; done; "
        "mv resolv.conf /run/; ln -s /run/resolv.conf ."
    )
    eventually(lambda: shell.ask(names) == hidden, "the files to be covered again")


def test_no_process_outside_can_be_seen_or_gone_through(lab, start):
    start.machine.shell("echo daemon > /run/secret")
    words = [*start.machine.prefix, *as_user(OWNER), "sh", "-c", "echo; exec cat"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    outside = lab.enter_context(subprocess.Popen(words, **pipes))
    outside.stdout.readline()
    shell = start("--", *SHELL)
    owner = f"[ $(id -u) = 0 ] && set -- {' '.join(as_user(OWNER))}; \"$@\""
    assert "daemon" not in shell.ask(f"{owner} cat /proc/{outside.pid}/root/run/secret")
    assert shell.ask("cat /proc/[0-9]*/cwd/[0-9]*/net/fib_trie 2>/dev/null") == ""
    own = shell.ask("cat /proc/self/net/fib_trie | sort -u | cksum")
    assert shell.ask("cat /proc/[0-9]*/net/fib_trie 2>/dev/null | sort -u | cksum") == own
    assert shell.ask("ls /sys/class/net | grep -v 0$") == "lo"
    assert shell.ask("cat /sys/class/net/*/address | grep -v '^[0:]*$'") == ""


@pytest.mark.parametrize("kept", ["/run/db", "/run/db/socket"])
def test_what_is_kept_follows_its_daemon_through_a_restart(lab, start, kept):
    def start_daemon():
        start.machine.shell("rm -rf /run/db; mkdir /run/db")
        path = start.machine.root / "run/db/socket"
        listener = lab.enter_context(socket.create_server(str(path), family=socket.AF_UNIX))
        path.chmod(0o666)
        return listener

    script = """
        import socket, sys
        for _ in sys.stdin:
            print(socket.socket(socket.AF_UNIX).connect_ex("/run/db/socket"))
    """
    daemon = start_daemon()
    program = start("--keep", kept, "--", *python(script))
    assert program.ask() == "0"
    for _ in range(2):
        daemon.close()
        daemon = start_daemon()
        eventually(lambda: program.ask() == "0", "the new socket")


def test_what_is_kept_is_found_by_the_links_that_named_it(start):
    start.machine.shell("cd /run; mkdir a; echo kept > a/b; ln -s b a/c; ln -s a d; echo x > a/e")
    shell = start("--keep", "/run/d/c", "--", *SHELL)
    assert shell.ask("cat /run/d/c /run/a/e 2>/dev/null") == "kept"


def test_ssh_accepts_the_machines_settings(start):
    """It refuses to include a file that is neither root's nor the user's."""
    start.machine.shell("cd /etc; mkdir -p ssh/ssh_config.d; echo Port 2 > ssh/ssh_config.d/a.conf")
    look = "cd /etc/ssh/ssh_config.d; test -O a.conf && cat a.conf"
    assert start("--", *SHELL).ask(look) == "Port 2"


def test_ssh_accepts_what_the_machines_settings_include_from_elsewhere(start):
    start.machine.shell(
        """cd /etc; mkdir -p ssh policies/real; ln -s real policies/now
        echo 'Include first' > ssh/ssh_config
        echo ' include = first "/etc/policies/now/*.config"' > ssh/first
        echo Port 2 > policies/text; ln -s ../text policies/real/ssh.config"""
    )
    look = "cd /etc/policies/now; test -O /etc/ssh/first -a -O ssh.config && cat ssh.config"
    assert start("--", *SHELL).ask(look) == "Port 2"


def test_a_link_that_the_user_left_among_sshs_settings_shows_nothing_hidden(start):
    start.machine.shell(
        f"""cd /etc; mkdir -p ssh own; chown {OWNER} own; ln -s /etc/hostname own/link
        echo 'Include /etc/own/*' > ssh/ssh_config"""
    )
    assert start("--", *SHELL).ask("cat /etc/own/link") == "localhost"


def give_the_user_settings_for_ssh(machine, text):
    machine.shell(
        f"""echo owner:x:{OWNER}:{OWNER}::/etc/home:/bin/sh >> /etc/passwd
        mkdir -p /etc/home/.ssh; cd /etc/home; echo '{text}' > .ssh/config; chown -R {OWNER} ."""
    )
    machine.prefix.append("HOME=/etc/home")


@pytest.mark.parametrize("start", ["user"], indirect=True)
def test_ssh_accepts_a_file_of_roots_that_only_the_users_settings_include(start):
    start.machine.shell("echo Port 2 > /etc/team.conf")
    give_the_user_settings_for_ssh(start.machine, "Include /etc/team.conf roots")
    start.machine.shell("echo User ann > /etc/home/.ssh/roots")
    shell = start("--", *SHELL)
    assert shell.ask("ssh -TG host | grep -E '^(user|port) '") == "user ann port 2"
    assert shell.ask("echo Port 3 >> /etc/home/.ssh/config") == ""
    assert (start.machine.root / "etc/home/.ssh/config").read_text().endswith("Port 3\n")


@pytest.mark.parametrize("start", ["user"], indirect=True)
def test_what_the_users_settings_for_ssh_include_shows_nothing_hidden(start):
    start.machine.shell("echo tips1 > /run/name; ln -s /run/name /etc/linked")
    hidden = "/etc/hostname /proc/sys/kernel/hostname /run/name /etc/linked"
    give_the_user_settings_for_ssh(start.machine, "Include " + hidden)
    assert start("--", *SHELL).ask(f"grep -rs tips1 {hidden} /run") == ""


def test_pam_can_tell_that_it_is_in_a_user_namespace(client):
    """pam_loginuid excuses what the kernel refuses there only if the map is not the machine's."""
    assert inside(client, "--", "head", "-1", "/proc/self/uid_map").split() == ["0", "0", "1"]


def processes_in(network_namespace):
    found = []
    for link in Path("/proc").glob("[0-9]*/ns/net"):
        try:
            found += [link] * (str(link.readlink()) == network_namespace)
        except OSError:
            pass
    return found


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_nothing_that_the_program_started_outlives_run(start, number):
    script = "setsid sh -c 'echo $(readlink /proc/self/ns/net); exec sleep 1000' & wait"
    program = start("--", "sh", "-c", script)
    namespace = program.hear()
    # While it is held, no new namespace can have its number.
    with processes_in(namespace)[0].open():
        program.process.send_signal(number)
        program.process.wait(PATIENCE)
        if number == signal.SIGKILL:
            eventually(lambda: not processes_in(namespace), "the last process")
        assert not processes_in(namespace)


def test_it_works_where_proc_numbers_processes_otherwise(client):
    prefix = ["unshare", "--pid", "--fork"]
    assert inside(client, "--", "hostname", prefix=prefix) == "localhost\n"


def test_a_look_up_for_configured_addresses_only_finds_a_service(lab, network, client):
    address = lab.host(network, {7: lab.backend(echo)}).address
    script = """
        import socket, sys
        found = socket.getaddrinfo(sys.argv[1], 7, socket.AF_INET, flags=socket.AI_ADDRCONFIG)
        stream = socket.create_connection(found[0][4])
        stream.sendall(b"x")
        print(stream.recv(1))
    """
    assert inside(client, "--", *python(script, address)) == "b'x'\n"


@pytest.mark.parametrize("how", ["typed", "sent", "typed past a new session"])
def test_an_interrupt_reaches_the_program_once(lab, client, how):
    script = """
        import os, signal, sys
        if "session" in sys.argv[1]:
            os.setsid()
        wanted = {signal.SIGINT, signal.SIGUSR1}
        signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
        print("ready")
        while True:
            print(signal.Signals(signal.sigwait(wanted)).name)
    """
    keyboard, terminal = os.openpty()
    lab.callback(os.close, keyboard)
    lab.callback(os.close, terminal)
    prefix = ["sh", "-c", f'exec setsid --ctty "$@" < {os.ttyname(terminal)}', "sh"]
    program = Talk(lab, client, "--", *python(script, how), prefix=prefix)
    assert program.hear() == "ready"
    program.process.send_signal(signal.SIGINT) if how == "sent" else os.write(keyboard, b"\3")
    assert program.hear() == "SIGINT"
    program.process.send_signal(signal.SIGUSR1)
    assert program.hear() == "SIGUSR1"
