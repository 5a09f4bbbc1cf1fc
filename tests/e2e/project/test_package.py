"""The .deb and `cmake --install`. Nothing is installed on this machine, and no unit is started."""

import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from guides.test_guide_servers import THROWAWAY_SYSTEM
from harness import BINARY, PATIENCE, ask, eventually, run
from harness.chromium import Windows
from harness.drops import start
from harness.enclosed import as_user, inside, needs_root
from harness.guides import Guide
from harness.units import covering_mounts, setting

pytestmark = [
    pytest.mark.skipif(
        not (BINARY.parent / "CPackConfig.cmake").exists() or b"__asan_init" in BINARY.read_bytes(),
        reason="only an ordinary build folder is packaged",
    ),
    # Each worker would otherwise make a package of its own.
    pytest.mark.xdist_group("package"),
]
ROLES = ["relay", "authority", "host", "client", "bridge", "receive"]


def output(*words, **options):
    if not shutil.which(words[0]):
        pytest.skip(f"{words[0]} is not installed")
    done = subprocess.run([str(w) for w in words], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def from_build_folder(*words):
    """Installing writes to the build folder, so tests take turns."""
    output("flock", BINARY.parent / "CPackConfig.cmake", *words)


@pytest.fixture(scope="module")
def deb(tmp_path_factory):
    folder = tmp_path_factory.mktemp("deb")
    if not shutil.which("dpkg-shlibdeps"):
        pytest.skip("dpkg-dev is not installed")
    from_build_folder("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", folder)
    (file,) = folder.glob("*.deb")
    return file


@pytest.fixture
def unpacked(deb, tmp_path):
    output("dpkg", "-x", deb, tmp_path / "root")
    return tmp_path / "root/usr"


@pytest.fixture
def installed(tmp_path):
    from_build_folder("cmake", "--install", BINARY.parent, "--prefix", tmp_path / "prefix")
    return tmp_path / "prefix"


def test_the_package_depends_on_what_run_calls(deb):
    """ip and nft look protocols up in a file of netbase."""
    needed = output("dpkg-deb", "--field", deb, "Depends").strip().split(", ")
    assert {"iproute2", "nftables", "netbase"} <= set(needed)


def end_if_running(process):
    with suppress(ProcessLookupError):
        signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)


def hides(unit, path):
    """Whether a daemon's unit would keep it from reading that path."""
    devices = "null|zero|full|u?random|tty|ptmx|pts/|fd/|std"
    patterns = {
        "ProcSubset=pid": r"/proc/(?!self|thread-self|\d)",
        "PrivateDevices=yes": f"/dev/(?!{devices})",
        "ProtectHome=yes": "/home/|/root/|/run/user/",
    }
    lines = unit.read_text().splitlines()
    return any(line in lines and re.match(pattern, path) for line, pattern in patterns.items())


def calls_in(group):
    """The system calls of one of systemd's groups."""
    names = re.findall(r"^ +([@\w-]+)$", output("systemd-analyze", "syscall-filter", group), re.M)
    return {call for name in names for call in (calls_in(name) if name[0] == "@" else [name])}


@pytest.mark.parametrize("way", ["unpacked", "installed"])
def test_a_visit_outside_the_checkout(way, request, lab):
    program = request.getfixturevalue(way) / "bin/lanternhouse"
    there = {"prefix": ["env", "-C", "/", "sh", "-c", 'shift; exec "$0" "$@"', program]}
    network = lab.network(relays=12, authorities=1, **there)
    host = lab.host(network, {80: lab.site({"/": b"hello"})}, **there)
    client = lab.client(network, **there)
    assert client.get(host.address) == b"hello"
    if os.geteuid() == 0:
        for pid in (network.relays()[0].pid, host.pid, client.pid):
            assert Path(f"/proc/{pid}/exe").readlink() == program


def test_each_units_command_signals_readiness_and_keeps_to_its_filter(unpacked, lab, tmp_path):
    network = lab.network(relays=12, authorities=1)
    authority = network.authorities()[0]
    network.stop(authority)
    etc, states = lab.folder("etc"), lab.folder("lib")
    shutil.copy(network.file, etc)
    shutil.copytree(authority.state, states / "authority")
    shutil.copytree(unpacked / "share/doc/lanternhouse/examples", etc, dirs_exist_ok=True)
    site = lab.site({"/": b"hello"}, unix=True)
    (etc / "relay.toml").write_text(f'advertise = "127.0.0.1:{lab.port()}"')
    (etc / "bridge.toml").write_text(f'advertise = "127.0.0.1:{lab.port()}"\ncolour = "blue"')
    (etc / "client.toml").write_text(f'socks = "127.0.0.1:{lab.port()}"\nhttp = "off"')
    ports = f'framed = true\nports = {{ 80 = "{site.target}" }}'
    (etc / "host.toml").write_text(f'[[service]]\nname = "a"\n{ports}')
    manager = lab.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    manager.bind("")
    manager.settimeout(PATIENCE)
    name = "@" + manager.getsockname()[1:].decode()
    env = {"PATH": f"{unpacked}/bin:/usr/bin", "NOTIFY_SOCKET": name}

    tracers = []
    for role in ROLES:
        (line,) = setting(unpacked / f"lib/systemd/system/lanternhouse-{role}.service", "ExecStart")
        line = line.replace("/etc/lanternhouse", str(etc))
        words = shlex.split(line.replace("/var/lib/lanternhouse", str(states)))
        tracer = ["strace", "-D", "-f", "-qq", "-o", tmp_path / role]
        tracers.append(lab.enter_context(subprocess.Popen([*tracer, *words], env=env)))
        lab.callback(tracers[-1].kill)
        assert manager.recv(100) == b"READY=1"
        run("status", "--state", states / role)

    def address():
        (service,) = ask("status", states / "host")["services"]
        return service["reachable"] and service["address"]

    assert lab.client(network).get(eventually(address)) == b"hello"

    # An upgrade puts a new file in the program's place, and runs the unit's reload.
    program = unpacked / "bin/lanternhouse"
    Path(shutil.copy(program, tmp_path)).replace(program)
    (line,) = setting(unpacked / "lib/systemd/system/lanternhouse-host.service", "ExecReload")
    words = shlex.split(line.replace("/var/lib/lanternhouse", str(states)))
    output("env", f"PATH={env['PATH']}", *words)
    pids = {role: daemon.pid for role, daemon in zip(ROLES, tracers)}
    pids["host"] = int(manager.recv(100).removeprefix(b"MAINPID="))
    successor = lab.enter_context(open(os.pidfd_open(pids["host"])))
    lab.callback(end_if_running, successor)
    assert manager.recv(100) == b"MAINPID=%d" % pids["host"]
    assert manager.recv(100) == b"READY=1"
    assert tracers[ROLES.index("host")].wait(PATIENCE) == 0
    assert lab.client(network).get(eventually(address)) == b"hello"

    allowed = calls_in("@system-service") - calls_in("@privileged")
    for role, daemon in zip(ROLES, tracers):
        os.kill(pids[role], signal.SIGTERM)
        assert manager.recv(100).split()[0] == b"STOPPING=1" and daemon.wait(PATIENCE) == 0
        trace = (tmp_path / role).read_text()
        calls = set(re.findall(r"^\d+ +(\w+)\(", trace, re.M))
        assert "sendto" in calls and calls <= allowed
        families = set(re.findall(r" socket\((\w+)", trace))
        assert families <= {"AF_UNIX", "AF_INET", "AF_INET6", "AF_NETLINK"}
        unit = unpacked / f"lib/systemd/system/lanternhouse-{role}.service"
        opened = set(re.findall(r' openat\(AT_FDCWD, "([^"]+)"', trace))
        needed = {path for path in opened if not path.startswith(str(tmp_path.parent))}
        assert needed and not [path for path in needed if hides(unit, path)]


def test_systemd_finds_the_units_sound_and_hardened(unpacked, tmp_path):
    for unit in unpacked.glob("lib/systemd/*/*.service"):
        copy = tmp_path / unit.name
        program = f"={unpacked}/bin/lanternhouse "
        copy.write_text(unit.read_text().replace("=lanternhouse ", program))
        assert setting(unit, "MemorySwapMax") == ["0"]
        assert unit.name not in output("systemd-analyze", "verify", "--man=no", copy)
        # `run` makes namespaces, and its server may need root.
        most = 60 if unit.name == "lanternhouse-run@.service" else 20
        if unit.parent.name == "system":
            output("systemd-analyze", "security", "--offline=yes", f"--threshold={most}", copy)


def test_systemd_leaves_it_to_run_to_signal_its_server(unpacked):
    unit = unpacked / "lib/systemd/system/lanternhouse-run@.service"
    assert setting(unit, "KillMode") == ["mixed"]


def test_systemd_spares_a_hosts_transport_and_heeds_its_successor(unpacked):
    unit = unpacked / "lib/systemd/system/lanternhouse-host.service"
    assert setting(unit, "KillMode") == ["mixed"] and setting(unit, "NotifyAccess") == ["all"]


def test_the_journal_gets_the_drops_log_and_not_its_list_of_tips(unpacked):
    unit = unpacked / "lib/systemd/system/lanternhouse-receive.service"
    assert setting(unit, "StandardOutput") == ["null"]
    # By default it would go where standard output does.
    assert setting(unit, "StandardError") == ["journal"]


@needs_root
def test_a_server_under_its_unit_opens_no_other_daemons_state(unpacked, lab, client):
    unit = unpacked / "lib/systemd/system/lanternhouse-run@.service"
    top = "/var/lib/lanternhouse"
    others = " ".join({*ROLES, "of-a-later-release"} - {"client"})
    script = f"""mount -t tmpfs tmpfs /var/lib; mkdir -p {top}/client
        mount --bind {client.state} {top}/client
        for role in {others}; do mkdir {top}/$role; echo secret > {top}/$role/key; done
        {covering_mounts(unit)} exec "$@" """
    server = f"umount {top}/* {top} 2>/dev/null; cat {top}/*/key /proc/*/root{top}/*/key; echo end"
    prefix = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    words = ["run", "--state", f"{top}/client", "--", "sh", "-c", server]
    assert run(*words, prefix=prefix).stdout == "end\n"


@needs_root
def test_run_keeps_to_its_units_filter_and_capabilities(unpacked, lab, client, tmp_path):
    unit = unpacked / "lib/systemd/system/lanternhouse-run@.service"
    kept = " ".join(setting(unit, "CapabilityBoundingSet")).lower().replace("cap_", ",+").split()
    prefix = ["strace", "-f", "-qq", "-o", tmp_path / "trace"]
    prefix += ["setpriv", "--bounding-set=-all" + "".join(kept)]
    words = ["--user", "nobody", "--publish", f"25=127.0.0.1:{lab.port()}", "--", "id", "-un"]
    assert inside(client, *words, prefix=prefix) == "nobody\n"
    trace = (tmp_path / "trace").read_text()
    calls = set(re.findall(r"^\d+ +(\w+)\(", trace, re.M))
    denied = setting(unit, "SystemCallFilter")[0].lstrip("~").split()
    assert "setns" in calls and not any(calls & calls_in(group) for group in denied)
    families = set(re.findall(r" socket\((\w+)", trace))
    assert families <= set(setting(unit, "RestrictAddressFamilies")[0].split())


def test_installing_in_a_throwaway_root_makes_users_and_enables_nothing(deb, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("dpkg needs root")
    for folder in ("var/lib/dpkg", "etc"):
        (tmp_path / folder).mkdir(parents=True)
    dpkg = ["dpkg", f"--root={tmp_path}", f"--log={tmp_path}/log", "--force-script-chrootless"]
    output(*dpkg, "--force-depends", "--install", deb)
    users = dict(re.findall(r"^(\S+):x:(\d+)", (tmp_path / "etc/passwd").read_text(), re.M))
    for role in ROLES:
        state = (tmp_path / "var/lib/lanternhouse" / role).stat()
        assert (state.st_uid, state.st_mode & 0o777) == (int(users[f"lanternhouse-{role}"]), 0o700)
    assert not (tmp_path / "etc/systemd").exists() and not any(tmp_path.glob("etc/**/*.toml"))
    key = tmp_path / "var/lib/lanternhouse/host/key"
    key.touch()
    output(*dpkg, "--purge", "lanternhouse")
    assert key.exists() and not (tmp_path / "usr/bin/lanternhouse").exists()


@needs_root
def test_a_source_with_only_a_networks_package_leaves_a_tip(lab, network, tmp_path):
    """As a new user of a throwaway system, by the desktop entry and keyboard, with no script."""
    config = BINARY.parent / "CPackConfig.cmake"
    built_in = ["-D", f"CPACK_NETWORK={network.file}"]
    from_build_folder("cpack", "--config", config, "-B", tmp_path, *built_in)
    (deb,) = tmp_path.glob("*.deb")
    inbox, windows = lab.folder("inbox"), Windows(lab)
    _, address = start(lab, network, inbox, "receive", inbox)
    leak = Path(shutil.copy(__file__, windows.folder))
    top = lab.folder("top")
    script = f"mount -t tmpfs tmpfs {top}" + THROWAWAY_SYSTEM.format(top=top).split("echo;")[0]
    script += f"""rm -rf /usr/bin/firefox* /var/lib/man-db/auto-update /etc/lanternhouse
        dpkg --force-unsafe-io --no-triggers --install {deb}
        useradd --uid 4321 --create-home --home-dir /var/source source; cd /var/source
        {" ".join(as_user(4321))} env -i HOME=$PWD PATH={windows.folder}:/usr/bin \\
          $(sed -n s/^Exec=//p /usr/share/applications/lanternhouse.desktop)
        exit"""
    system = ["unshare", "--mount", "--uts", "--pid", "--kill-child", "--mount-proc"]
    lab.callback(lab.enter_context(subprocess.Popen([*system, "sh", "-ec", script])).kill)

    page = windows.next()
    page.use_small_screen()
    eventually(lambda: "Ready." in page.text(), "the client to join")
    assert run("network", "fingerprint", "--network", network.file).stdout.strip() in page.text()
    assert page.fits_the_screen() and "not confined" not in page.text()
    page.await_focus("address")
    page.type(f"<http://{address[:40]}\n  {address[40:]}/>.")
    page.press("Enter")

    drop = windows.next()
    drop.await_focus("message")
    assert drop.evaluate("isSecureContext")["value"]
    drop.type("Look at this.")
    drop.choose_files("input", [leak])
    drop.press("Tab", "Tab", "Enter")
    eventually(lambda: drop.text().startswith("Received"), "the receipt")
    assert [file.read_text() for file in sorted(inbox.iterdir())] == [
        "Look at this.\n",
        leak.read_text(),
    ]


def test_the_manual_and_completion_cover_every_command_and_flag(unpacked):
    page = output("man", "--warnings", "-l", unpacked / "share/man/man1/lanternhouse.1.gz")
    assert "warning:" not in page and "~/.config/lanternhouse" in page

    def complete(line):
        script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _lanternhouse; '
        file = unpacked / "share/bash-completion/completions/lanternhouse"
        words = ["lanternhouse", *line.split(" ")]
        return output("bash", "-c", script + 'echo "${COMPREPLY[@]}"', file, *words).split()

    commands = re.findall(r"^  (\w+(?: \w+)?)  +[A-Z]", run("--help").stdout, re.M)
    assert {"serve", "network status"} <= set(commands)
    for command in commands:
        flags = set(re.findall(r"^  (?:-h,)?(--[\w-]+)", run(*command.split(), "-h").stdout, re.M))
        assert command.split()[-1] in complete(command[:-1])
        assert set(complete(command + " --")) == flags
        assert f"\n   {command}\n" in page and all(flag in page for flag in flags - {"--help"})
    assert complete("serve --config ") == []


def test_every_library_that_is_compiled_in_has_its_notice(unpacked):
    notices = {file.name for file in (unpacked / "share/doc/lanternhouse/licences").iterdir()}
    common = Path(__file__).parents[3] / "scripts/common.sh"
    packages = output("bash", "-c", 'source "$0"; echo "${build_packages[@]}"', common).split()
    libraries = {name for name in packages if name.endswith("-dev")} - {"dpkg-dev"}
    assert libraries | {"openssl"} <= notices
    listed = (unpacked / "share/doc/lanternhouse/copyright").read_text()
    assert all(re.search(rf"{re.escape(name)} \S*\d\S*: \w", listed) for name in notices)


def test_lintian_finds_no_error_and_the_docs_have_no_dead_link(deb, unpacked):
    output("lintian", "--fail-on", "error", deb)
    pages = list(unpacked.glob("share/doc/lanternhouse/**/*.md"))
    assert len(pages) > 20
    for page in pages:
        for link in re.findall(r"\]\((?!https?:)([^)#\s]+)", page.read_text()):
            assert (page.parent / link).exists(), f"{page.name} links to {link}"


def test_the_guides_chat_programs_are_built_against_the_package_and_talk(unpacked, lab, network):
    folder = lab.folder("chat")
    guide = Guide("library.md", folder, {"/usr/share": unpacked / "share"})
    (libraries,) = {file.parent for file in unpacked.glob("lib/**/liblanternhouse.so")}
    guide.env |= {
        "PKG_CONFIG_PATH": str(libraries / "pkgconfig"),
        "CMAKE_PREFIX_PATH": str(unpacked),
        "CFLAGS": "-std=c99 -pedantic -Wall -Wextra -Werror",
        "LD_LIBRARY_PATH": str(libraries),
        "PYTHONPATH": str(unpacked / "lib/python3/dist-packages"),
    }
    guide.run("Building")
    guide.run("Building")
    for section, name in (("In C", "chat.c"), ("In Python", "chat.py")):
        assert guide.take(section) == (folder / name).read_text()

    def start(program, *address, stdin=subprocess.PIPE):
        words = [*program.split(), lab.folder("state"), network.file, *address]
        pipes = {"stdin": stdin, "stdout": subprocess.PIPE, "text": True}
        chat = lab.enter_context(subprocess.Popen(words, cwd=folder, env=guide.env, **pipes))
        lab.callback(chat.kill)
        return chat

    patient, python = f"timeout {PATIENCE}", "/usr/bin/python3 chat.py"
    for first, second in (("./chat", python), (python, "build/chat")):
        waiting = start(f"{patient} {first}")
        calling = start(f"{patient} {second}", waiting.stdout.readline().strip())
        for speaker, hearer in ((calling, waiting), (waiting, calling)):
            speaker.stdin.write(f"this is {speaker.pid}\n")
            speaker.stdin.close()
            assert hearer.stdout.readline() == f"this is {speaker.pid}\n"
        assert waiting.wait() == calling.wait() == 0
    waiting = start(f"{patient} ./chat", stdin=subprocess.DEVNULL)
    with (folder / "chat.py").open() as file:
        calling = start(f"{patient} {python}", waiting.stdout.readline().strip(), stdin=file)
    assert waiting.stdout.read() == (folder / "chat.py").read_text()
    assert waiting.wait() == calling.wait() == 0
