"""docs/guides/servers.md on two machines, with Debian's own Postfix and Prosody."""

import base64
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, eventually
from harness.guides import Guide
from harness.machines import Internet
from harness.program import ROOT, assert_no_crash
from harness.units import covering_mounts

ARCHIVES = ROOT / "build/servers/archives"
# Each machine's changes to the system stay in memory, and end with its processes.
THROWAWAY_SYSTEM = """
for part in etc usr var; do
  mkdir -p {top}/$part {top}/w/$part
  mount -t overlay overlay -o lowerdir=/$part,upperdir={top}/$part,workdir={top}/w/$part /$part
done
mount -t tmpfs -o mode=755 tmpfs /run
hostname real-name.example.org
echo; exec cat
"""
INSTALL = """
printf '#!/bin/sh\\nexit 101\\n' > /usr/sbin/policy-rc.d; chmod +x /usr/sbin/policy-rc.d
rm -f /var/lib/man-db/auto-update /etc/resolv.conf
cp -r {archives} /var/cache/servers
DEBIAN_FRONTEND=noninteractive apt-get -qy install --no-download --no-install-recommends \\
  -o Dir::Cache::archives=/var/cache/servers -o Dpkg::Options::=--force-unsafe-io \\
  \\
  lua-unbound postfix prosody
echo nameserver {outside} > /etc/resolv.conf
touch /usr/bin/lanternhouse; mount --bind {binary} /usr/bin/lanternhouse
systemd-sysusers {units}/sysusers.conf; systemd-tmpfiles --create {units}/tmpfiles.conf
install -m 644 {network} /etc/lanternhouse/
install -m 755 {systemctl} /usr/local/bin/systemctl
"""
# It stands in for systemd: `enable --now` runs the packaged unit's command as the unit's user.
# A server also gets its unit's capabilities, and the folders that it hides or protects.
SYSTEMCTL = """#!/usr/bin/python3
import re, shlex, subprocess, sys, time
for unit in sys.argv[3:] if sys.argv[1:3] == ["enable", "--now"] else []:
    name, at, instance = unit.partition("@")
    text = open(("{units}/" + name + "@" if at else "{made}/" + name) + ".service").read()
    setting = dict(re.findall(r"^(\\w+)=(.*)", text.replace("\\\\\\n", ""), re.M))
    words = shlex.split(setting["ExecStart"].replace("%i", instance))
    status = ["lanternhouse", "status", "--state", words[-1]]
    if at:
        kept = "".join(",+" + name.lower() for name in re.findall(r"CAP_(\\w+)", text))
        protect = "{covers}"
        protect += 'for top in /etc /usr; do mount --rbind -o ro $top $top; done; exec "$@"'
        bounded = ["setpriv", "--bounding-set=-all" + kept, *words]
        words = ["unshare", "--mount", "--ipc", "sh", "-ec", protect, "sh", *bounded]
    log = open("{folder}/" + unit + ".log", "a")
    user = setting.get("User")
    made = subprocess.Popen(words, user=user, group=user, cwd="/", stdin=-3, stdout=log, stderr=log)
    open("{folder}/" + unit + ".pid", "w").write(str(made.pid))
    while subprocess.run(status, capture_output=True).returncode:
        time.sleep(0.1)
"""
# A resolver that finds every name at the same machine, where a mail server also listens.
OUTSIDE = """
import select, socket, sys
names = socket.socket(type=socket.SOCK_DGRAM)
names.bind((sys.argv[1], 53))
mail = socket.create_server((sys.argv[1], 25))
print("listening", flush=True)
while True:
    if select.select([names, mail], [], [])[0][0] is mail:
        print("mail from", mail.accept()[1][0], flush=True)
        continue
    query, asker = names.recvfrom(512)
    end = query.index(0, 12) + 5
    print("question", query[12:end], flush=True)
    record = b"\\xc0\\x0c\\0\\1\\0\\1\\0\\0\\0\\0\\0\\4" + socket.inet_aton(sys.argv[1])
    found = query[end - 3] == 1
    head = query[:2] + b"\\x81\\x80\\0\\1\\0" + bytes([found]) + bytes(4)
    names.sendto(head + query[12:end] + record * found, asker)
"""


class Clinic:
    """A machine that follows the guide. It shares a network namespace with the test network."""

    def __init__(self, lab, machine, network, outside):
        self.folder = lab.folder("clinic")
        top = self.folder / "top"
        top.mkdir()
        setup = f"mount -t tmpfs tmpfs {top}" + THROWAWAY_SYSTEM.format(top=top)
        unshare = ["unshare", "--mount", "--uts", "--pid", "--kill-child", "--mount-proc"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        holder = subprocess.Popen([*machine.prefix, *unshare, "sh", "-ec", setup], **pipes)
        lab.callback(self.check_logs)
        lab.enter_context(holder)
        lab.callback(holder.kill)
        assert holder.stdout.readline()
        first = Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text().strip()
        self.root = Path(f"/proc/{first}/root")
        self.prefix = ["nsenter", "-t", first, "--mount", "--uts", "--pid", "--net"]
        places = {"units": ROOT / "packaging/systemd", "made": BINARY.parent / "packaging"}
        systemctl = self.folder / "systemctl"
        covers = covering_mounts(places["units"] / "lanternhouse-run@.service")
        systemctl.write_text(SYSTEMCTL.format(folder=self.folder, covers=covers, **places))
        files = {"binary": BINARY, "network": network.file, "systemctl": systemctl}
        self.shell(INSTALL.format(archives=ARCHIVES, outside=outside, **files, **places))
        self.guide = Guide("servers.md", self.folder, {"PASSWORD": "secret"})
        self.guide.prefix = self.prefix
        self.guide.env["PATH"] = "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

    def shell(self, script):
        done = subprocess.run([*self.prefix, "sh", "-ec", script], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def write(self, section):
        text = self.guide.take(section)
        (self.root / text.split()[1].lstrip("/")).write_text(text)

    def pid_of(self, server):
        return (self.folder / f"lanternhouse-run@{server}.pid").read_text()

    def answers(self, port):
        check = f"lanternhouse check --state /var/lib/lanternhouse/client {self.address}:{port}"
        return bool(self.shell(f"{check} >/dev/null && echo ok || true"))

    def mailbox(self):
        return self.shell("cat /var/mail/* 2>/dev/null || true")

    def check_logs(self):
        for log in self.folder.glob("*.log"):
            assert_no_crash(log.read_text(), log)


class Chatter:
    """The least of an XMPP client, through `connect`'s standard streams."""

    def __init__(self, lab, clinic):
        state = "--state=/var/lib/lanternhouse/client"
        command = [*clinic.prefix, "lanternhouse", "connect", state, f"{clinic.address}:5222"]
        self._output = clinic.folder / "chat"
        with self._output.open("w") as output:
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)
        lab.enter_context(self._process)
        lab.callback(self._process.kill)
        opening = (
            f"<stream:stream to='{clinic.address}' version='1.0' xmlns='jabber:client' "
            "xmlns:stream='http://etherx.jabber.org/streams'>"
        )
        login = base64.b64encode(b"\0alice\0secret").decode()
        prefix = "urn:ietf:params:xml:ns:xmpp"
        self.say(opening, "PLAIN")
        self.say(f"<auth xmlns='{prefix}-sasl' mechanism='PLAIN'>{login}</auth>", "<success")
        self.say(opening, "xmpp-bind")
        self.say(f"<iq type='set' id='b'><bind xmlns='{prefix}-bind'/></iq>", "<jid>")
        self.say("<presence/>", "<presence")

    def say(self, text, answer=""):
        self._process.stdin.write(text.encode())
        self._process.stdin.flush()
        self.hear(answer)

    def hear(self, words):
        eventually(lambda: words in self._output.read_text(), f"{words} in {self._output}")


def relay_for_a_stranger(clinic, target):
    """Returns the server's greeting, and its answer to a recipient outside."""
    script = f"""
import smtplib, sys
with smtplib.SMTP(timeout={PATIENCE}, local_hostname="stranger") as server:
    print(server.connect({target!r})[1].decode())
    server.helo()
    server.mail("stranger@example.org")
    code, _ = server.rcpt("stranger@example.org")
    print(code)
    if code == 250:
        server.data("hello")
"""
    run = "lanternhouse run --state /var/lib/lanternhouse/client --"
    command = [*clinic.prefix, *shlex.split(run), sys.executable, "-c", script]
    return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()


def test_two_clinics_exchange_mail_and_chat_and_nothing_leaves(lab):
    if not ARCHIVES.exists():
        pytest.skip("scripts/test fetches Postfix and Prosody")
    internet = Internet(lab)
    machine, _, _ = internet.machine(v6=False)
    far, outside, _ = internet.machine(v6=False)
    seen = lab.folder("outside") / "seen"
    with seen.open("w") as log:
        mocks = subprocess.Popen([*far.prefix, sys.executable, "-c", OUTSIDE, outside], stdout=log)
    lab.enter_context(mocks)
    lab.callback(mocks.kill)
    network = lab.network(relays=12, authorities=1, prefix=machine.prefix)
    clinics = first, second = [Clinic(lab, machine, network, outside) for _ in range(2)]
    # Their loopback is one, so the second takes other ports.
    second.guide.words |= {":2525": ":2526", ":15222": ":15223", ":15269": ":15270"}
    second.guide.words["touch "] = """printf 'socks = "off"\\nhttp = "off"' > """
    for clinic in clinics:
        clinic.write("An address")
        (clinic.address,) = re.findall(r"\w{56}\.lantern", clinic.guide.run("An address"))
        clinic.guide.words["ADDRESS"] = clinic.address
        clinic.write("Mail")
        clinic.guide.run("Mail")
        clinic.write("Chat")
        clinic.write("Chat")
        clinic.guide.run("Chat")
    for clinic in clinics:
        for port in (25, 5222, 5269):
            eventually(lambda: clinic.answers(port), f"port {port}")
    assert "healthy: yes" in first.shell(
        "setpriv --reuid lanternhouse-host env HOME=/nonexistent lanternhouse status --check"
    )

    for sender, receiver in (clinics, clinics[::-1]):
        sender.guide.words["PEER"] = receiver.address
        sender.guide.run("Mail")
        mail = eventually(receiver.mailbox, "the mail")
        assert "The results are in." in mail and sender.address in mail
        assert "[100." in mail and "real-name" not in mail

    alice, other = Chatter(lab, first), Chatter(lab, second)
    alice.say(f"<message to='alice@{second.address}' type='chat'><body>ping</body></message>")
    other.hear("ping")
    other.say(f"<message to='alice@{first.address}' type='chat'><body>pong</body></message>")
    alice.hear("pong")
    alice.say("<message to='somebody@example.org' type='chat'><body>out</body></message>", "error")

    greeting, code = relay_for_a_stranger(second, first.address)
    assert first.address in greeting and code != "250"
    # Even a server that is set to relay for anyone finds no way out.
    first.shell("postconf mynetworks=0.0.0.0/0; postfix reload")
    eventually(lambda: relay_for_a_stranger(second, first.address)[1:] == ["250"], "an open relay")
    first.shell(f"echo hello | sendmail somebody@example.org 'somebody@[{outside}]'")
    eventually(lambda: "Host or domain name not found" in first.mailbox(), "the bounce")
    eventually(lambda: "Network is unreachable" in first.shell("mailq"), "the failed delivery")
    assert seen.read_text() == "listening\n"

    # The unit's reload and Postfix's own both reach its master.
    for port, reload in ((2601, f"kill -HUP {first.pid_of('postfix')}"), (2602, "postfix reload")):
        first.shell(f"postconf -M '{port}/inet={port} inet n - y - - smtpd'; {reload}")
        sockets = "cat /proc/$(tr -d ' ' < /var/spool/postfix/pid/master.pid)/net/tcp"
        eventually(lambda: f":{port:04X} " in first.shell(sockets), "Postfix to reload")

    # Both servers stop with their units, and come back after what a reboot does to /run.
    for server in ("postfix", "prosody"):
        second.shell(f"kill {second.pid_of(server)}")
        program = f"readlink /proc/{second.pid_of(server)}/exe || true"
        eventually(lambda: not second.shell(program), f"{server} to stop")
    second.shell("mount -t tmpfs -o mode=755 tmpfs /run; systemd-tmpfiles --create --prefix=/run")
    second.shell("systemctl enable --now lanternhouse-run@postfix lanternhouse-run@prosody")
    for port in (25, 5222):
        eventually(lambda: second.answers(port), f"port {port} after a restart")
    Chatter(lab, second)

    # The mocks do see what a program outside sends.
    first.shell(f"{sys.executable} -c \"import socket as s; s.create_connection(('a.org', 25))\"")
    eventually(lambda: "question" in seen.read_text() and "mail from" in seen.read_text())
