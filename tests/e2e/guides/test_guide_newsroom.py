"""docs/guides/newsroom.md from top to bottom, with nginx, sshd, ssh and curl."""

import filecmp
import itertools
import json
import os
import pwd
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import Daemon, Host, SocksError, eventually, read_all, read_exactly
from harness.guides import Guide
from harness.servers import running, server_program, sshd_command
from harness.units import setting
from prometheus_client.parser import text_string_to_metric_families

ME = pwd.getpwuid(os.geteuid()).pw_name
WEB_USER = "www-data" if ME == "root" else ME

# What Debian's own nginx.conf does, inside the test's folder.
NGINX = """daemon off; user {user}; pid {root}/nginx.pid; events {{}}
http {{ {temporary} access_log {root}/access.log; include {site}; }}"""


def start_nginx(lab, root, site, name):
    kinds = "client_body proxy fastcgi uwsgi scgi".split()
    temporary = "".join(f"{kind}_temp_path {root}/{kind};" for kind in kinds)
    config = root / "nginx.conf"
    config.write_text(NGINX.format(user=WEB_USER, root=root, temporary=temporary, site=site))
    command = [server_program("nginx"), "-e", "stderr", "-c", config]
    nginx = lab.enter_context(running(*command, start_new_session=True))
    eventually((root / f"run/{name}.sock").exists)
    return nginx


class Newsroom:
    """Each step is a section of the guide."""

    def __init__(self, lab, network):
        self.lab, self.network = lab, network
        # Short enough for a socket's path, and open to nginx's workers.
        self.root = root = Path(lab.enter_context(tempfile.TemporaryDirectory()))
        root.chmod(0o755)
        self.alice = lab.client(network, "--extended-errors")
        self.state = root / "host/state"
        words = {path: f"{root}{path}" for path in ("/etc/", "/run/", "/srv/", "/media/")}
        words["/var/lib/lanternhouse/host"] = self.state
        words |= {f"127.0.0.1:{port}": f"127.0.0.1:{lab.port()}" for port in (22, 9452)}
        words["127.0.0.1:9450"] = f"127.0.0.1:{self.alice.socks_port}"
        self.guide = Guide("newsroom.md", root, words)
        for folder in "run host home/lanternhouse etc/lanternhouse media/stick".split():
            (root / folder).mkdir(parents=True)
        shutil.copy(network.file, root / "etc/lanternhouse")
        (root / "home/lanternhouse/client").symlink_to(self.alice.state)
        self.guide.env["XDG_STATE_HOME"] = str(root / "home")
        self.guide.words["/var/lib/lanternhouse/receive"] = root / "receive/state"

    def the_drop(self):
        """The unit's own command stands in for systemctl."""
        section, state = "The tip drop", self.root / "receive/state"
        config = self.guide.write(section)
        assert self.guide.take(section).split()[-1] == "lanternhouse-receive"
        words = ["receive", state / "inbox", "--keep-address", "--config", config]
        words += ["--network", self.network.file]
        state.mkdir(parents=True, mode=0o700)
        eventually(self.lab.own(Daemon(state.parent, words)).lines, "the URL")
        (tips,) = re.findall(r"\w{56}\.lantern", self.guide.run(section))
        self.guide.words["TIPS.lantern"] = tips
        assert b"Send a tip to the Daily Example" in self.alice.get(tips)

        with open(self.root / "leak.zip", "wb") as leak:
            for _ in range(500):
                leak.write(os.urandom(1_000_000))
        self.alice.get(tips, "/", "-F", "message=See this.", "-F", f"file=@{leak.name}")
        received, message = sorted((state / "inbox").iterdir())
        assert filecmp.cmp(received, leak.name, shallow=False)
        assert message.read_text() == "See this.\n"
        for path in (f"/{message.name}", f"/inbox/{message.name}"):
            assert self.alice.curl(f"http://{tips}{path}", "--fail").returncode == 22
        received.unlink()
        os.unlink(leak.name)

    def serve(self, section, folder, **more):
        return self.lab.own(Host(folder, shlex.split(self.guide.take(section))[1:], **more))

    def website(self):
        site = self.guide.write("The website")
        self.guide.run("The website")
        self.site = site
        killed = start_nginx(self.lab, self.root, site, "news")
        os.killpg(killed.pid, signal.SIGKILL)
        killed.wait()
        (before_start,) = setting(self.guide.write("The website"), "ExecStartPre")
        subprocess.run(before_start.split(), check=True)
        self.nginx = start_nginx(self.lab, self.root, site, "news")

    def the_host(self):
        self.config = self.guide.write("The host")
        self.host = self.serve("The host", self.root / "host")
        self.news, self.ssh = map(self.host.address_of, ("news", "ssh"))
        self.guide.words |= {"NEWS.lantern": self.news, "SSH.lantern": self.ssh}
        assert "port 22 of 'ssh' will look local" in self.host.log.read_text()
        assert self.guide.words["TIPS.lantern"].encode() in self.alice.get(self.news)

    def begin_request(self, user):
        """nginx answers at once, and holds the request until its body has come."""
        stream = self.alice.connect(self.news, user=user)
        stream.sendall(b"GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 8\r\n\r\nhalf")
        return stream, int(read_exactly(stream, 12)[9:])

    def one_visitor_is_limited(self):
        requests = [self.begin_request(user) for user in ["greedy"] * 65 + ["another"]]
        assert [status for _, status in requests] == [200] * 64 + [503, 200]
        for stream, _ in requests:
            stream.close()
        assert not (self.root / "access.log").read_text()

    def private_ssh(self):
        key = self.root / "ssh-key"
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
        flags = ["-D", "-e", "-f", self.guide.write("Private SSH"), "-h", key, "-oPidFile=none"]
        flags += [f"-oAuthorizedKeysFile={key}.pub", "-oStrictModes=no"]
        self.lab.enter_context(running(*sshd_command(self.root), *flags))
        eventually(lambda: self.host.status()["healthy"])
        (self.root / "known").write_text(f"{self.ssh} {key.with_suffix('.pub').read_text()}")
        self.guide.words["ssh -o"] = f"ssh -F none -i {key} -oUserKnownHostsFile=known -o"

        assert self.refusal() == 0xF4
        self.guide.words["ALICES-KEY"] = self.guide.run("Private SSH").strip()
        assert self.refusal() == 0xF5
        self.guide.run("Private SSH")
        self.host.signal(signal.SIGHUP)  # The list is read back from the disk.
        eventually(lambda: "reloaded: 2" in self.host.log.read_text())
        assert "42\n" in self.guide.run("Private SSH", input="echo $((6 * 7))\n")

        with self.alice.connect(self.ssh, 22) as stream:
            assert stream.recv(1000).startswith(b"SSH-2.0")
            self.guide.run("Private SSH")
            with pytest.raises(ConnectionResetError):
                stream.recv(1)
        assert self.refusal() == 0xF5

    def refusal(self):
        with pytest.raises(SocksError) as refused:
            self.alice.connect(self.ssh, 22)
        return refused.value.code

    def offline_key(self):
        section = "Keeping the identity key offline"
        vault = self.root / "media/vault"
        (vault / "keys").mkdir(parents=True)
        shutil.move(self.state / "keys/news.key", vault / "keys")
        shutil.copy(self.network.file, vault)
        self.host.signal(signal.SIGHUP)
        eventually(lambda: "service 'news' had the address" in self.host.log.read_text())
        assert "news can be served from" in self.guide.run(section)
        self.guide.run(section)
        self.host.signal(signal.SIGHUP)
        eventually(lambda: "signing_keys_expire" in json.dumps(self.host.status()))
        assert "revision" in self.host.ask("publish", "news")
        assert self.alice.get(self.news, "/", "--proxy-user", "after:signing")

    def publishing_names(self):
        section = "Publishing names"
        self.guide.write(section)
        assert "signed 1 name," in self.guide.run(section)
        self.guide.run(section)
        assert "Send a tip to the Daily Example" in self.guide.run(section)

    def running_it(self):
        eventually(lambda: self.host.status()["healthy"])
        output = self.guide.run("Running it")
        assert "healthy: yes" in output
        page = "".join(f"{line}\n" for line in output.split("\n") if "lanternhouse_" in line)
        values = {
            (sample.name.removeprefix("lanternhouse_"), sample.labels.get("service")): sample.value
            for family in text_string_to_metric_families(page)
            for sample in family.samples
        }
        assert values["healthy", None] == 1 and values["service_joined_total", "news"] >= 4
        assert values["service_signing_keys_expiry_timestamp_seconds", "news"] > 1e9
        relays = [node.id for node in self.network.relays()]
        assert not any(word in page for word in (self.news[:16], self.ssh[:16], "127.", *relays))

    def restarting(self):
        stream = self.alice.connect(self.news, user="slow")
        stream.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n")
        old, folder = self.host, self.lab.folder("replacement")
        self.host = self.serve("Restarting and upgrading", folder, state=self.state)
        eventually(lambda: self.host.status().get("pid") == self.host.pid)
        with stream:
            stream.sendall(b"Connection: close\r\n\r\n")
            assert b"Send us a tip" in read_all(stream)
        assert old.wait() == 0 and self.host.address_of("news") == self.news

    def a_second_host(self):
        """Its machine is a folder, with a copy of the first's files and an nginx of its own."""
        root = self.root / "second"
        for part in ("etc", "srv"):
            shutil.copytree(self.root / part, root / part)
        (root / "run").mkdir()
        site, config = (root / file.relative_to(self.root) for file in (self.site, self.config))
        for file in (site, config):
            # Here the two share a machine, and so cannot share a port.
            text = file.read_text().replace("metrics =", "#")
            file.write_text(text.replace(str(self.root), str(root)))
        (root / "srv/news/index.html").write_text("second")
        start_nginx(self.lab, root, site, "news")
        shutil.copytree(self.state / "keys", root / "host/state/keys")
        files = {file.name: file.stat().st_mode & 0o777 for file in root.glob("host/state/keys/*")}
        names = ["news.signing", "ssh.key", "ssh.clients", "ssh.revoked", "ssh.hosts"]
        assert files == dict.fromkeys(names, 0o600)
        self.guide.words["/etc/"] = f"{root}/etc/"
        self.guide.run("A second host")
        second = self.serve("A second host", root / "host")
        assert second.address_of("news") == self.news
        eventually(lambda: second.status()["healthy"] and self.host.status()["healthy"])
        assert {it["name"] for it in second.status()["services"] if it["standing_by"]} == {"ssh"}

        users = itertools.count()

        def is_second():
            return self.alice.get(self.news, "/", "--proxy-user", f"{next(users)}:") == b"second"

        eventually(lambda: {is_second() for _ in range(4)} == {True, False})
        os.killpg(self.nginx.pid, signal.SIGSTOP)
        try:
            eventually(lambda: "does not answer" in self.host.status().get("trouble", ""))
            eventually(lambda: any(it["standing_by"] for it in self.host.status()["services"]))
            assert all(is_second() for _ in range(10))
        finally:
            os.killpg(self.nginx.pid, signal.SIGCONT)
        eventually(lambda: not is_second())
        self.host.kill()
        assert second.address_of("ssh") == self.ssh and is_second()
        assert self.refusal() == 0xF5
        self.host = second

    def seized(self):
        """The first host is gone, and the second is left."""
        section, stick = "If a host is seized", self.root / "media/stick/news.signing"
        self.guide.words["/var/lib/lanternhouse/host"] = self.host.state
        stick.unlink()
        assert "generation 1" in self.guide.run(section)
        self.guide.run(section)
        check = shlex.split(self.guide.take(section))[2:]
        eventually(lambda: self.alice.ask("check", *check).get("own_keys"), "the new keys")
        stick.unlink()

    def retiring(self):
        self.guide.words["NEW.lantern"] = self.ssh
        assert "keep that host running until" in self.guide.run("Retiring an address")
        self.guide.run("Retiring an address")

        def notice():
            page = self.alice.curl(f"http://{self.news}/", "-i", http=True).stdout.decode()
            return page.startswith("HTTP/1.1 410") and page

        page = eventually(notice, "the error page")
        assert self.ssh in page
        assert not any(word in page for word in ("Location:", "href", "refresh"))


def test_the_newsroom_guide(lab, network):
    newsroom = Newsroom(lab, network)
    newsroom.the_drop()
    newsroom.website()
    newsroom.the_host()
    newsroom.one_visitor_is_limited()
    newsroom.private_ssh()
    newsroom.offline_key()
    newsroom.publishing_names()
    newsroom.running_it()
    newsroom.restarting()
    newsroom.a_second_host()
    newsroom.seized()
    newsroom.retiring()
    assert not newsroom.guide.untaken()
