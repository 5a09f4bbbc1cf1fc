"""docs/guides/files.md, with curl and with a real browser."""

import os
import pty
import re
import select
import shlex
import shutil
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, urlsplit

import pytest
from harness import PATIENCE, Daemon, eventually, read_all, run
from harness.chromium import Chromium
from harness.drops import cut_download, link_to, start, status_of
from harness.guides import Guide
from harness.scenarios import needs_namespaces

ODD_NAME = "<b>é & \"x\" #1?.txt"


def visitor(lab, client, address, **more):
    folder = lab.folder("visitor")
    words = {"ADDRESS": address, "run --": f"run --state {client.state} --", **more}
    return Guide("files.md", folder, words), folder


@pytest.fixture
def shared(lab, network):
    folder = lab.folder("files")
    (folder / "photos/old").mkdir(parents=True)
    (folder / "report.pdf").write_bytes(os.urandom(5 << 20))
    for name in ("secret", "photos/.hidden", "photos/old/" + ODD_NAME):
        (folder / name).write_text(name)
    (folder / "photos/link").symlink_to(folder / "secret")
    (folder / "photos/up").symlink_to(folder)
    command = shlex.split(Guide("files.md", folder, {}).take("Sharing"))
    return folder, *start(lab, network, folder, *command[1:])


def test_sharing(lab, network, client, shared):
    folder, daemon, address = shared
    tagged = link_to(client, address, "report.pdf")[1:]
    guide, home = visitor(lab, client, address, **{"report.3fa9c2d1e07b.pdf": tagged})
    guide.take("Sharing")
    report = (folder / "report.pdf").read_bytes()
    cut_download(client, address, "report.pdf")
    (home / "report.pdf").write_bytes(b"last week's")
    guide.run("Sharing")
    assert (home / "report.pdf").read_bytes() == report
    (home / tagged).write_bytes(report[:1000])
    guide.run("Sharing")
    guide.run("Sharing")
    assert (home / tagged).read_bytes() == (home / "copy/report.pdf").read_bytes() == report
    assert client.get(address, "/photos/old/" + quote(ODD_NAME)).decode().endswith(ODD_NAME)
    assert re.findall(r'href="(.*?)"', client.get(address, "/photos/").decode()) == ["/photos/old/"]
    assert b"<b>" not in client.get(address, "/photos/old/")
    hidden = "secret photos/../secret photos/%2e%2e/secret photos/.hidden photos/link"
    hidden += " photos/.hidden.0123456789ab photos/link.0123456789ab photos/..0123456789ab."
    for path in (*hidden.split(), "photos/up/secret", "/etc/passwd", "report.pdf%00"):
        assert status_of(client, address, "/" + path) == 404

    daemon.stop()
    stored = b"".join(file.read_bytes() for file in daemon.state.rglob("*") if file.is_file())
    assert address[:56].encode() not in stored and not (daemon.state / "keys").exists()
    daemon.start()
    assert address not in eventually(daemon.lines, "another URL")[0]
    for paths in (["missing"], ["secret", "secret"], ["/dev/null"]):
        run("share", "--network", network.file, *paths, cwd=folder, status=2)


def test_receiving(lab, network, client):
    folder = lab.folder("receiver")
    command = shlex.split(Guide("files.md", folder, {}).take("Receiving"))
    daemon, address = start(lab, network, folder, *command[1:], "--max-size=8MB")
    inbox, report = folder / "inbox", os.urandom(5 << 20)
    guide, home = visitor(lab, client, address)
    guide.take("Receiving")
    (home / "report.pdf").write_bytes(report)
    guide.run("Receiving")
    page = client.get(address, "/", "-F", f"a=@{home}/report.pdf;filename=../report.pdf")
    assert b"Received" in page and b"(2)" not in page
    names = ["report (2).pdf", "report.pdf"]
    assert [(inbox / name).read_bytes() for name in names] == [report] * 2
    eventually(lambda: sorted(daemon.lines()[1:]) == [str(inbox / name) for name in names])

    # The limit holds whether or not the length is stated, and a stated one is refused at once.
    (home / "large").write_bytes(bytes(10**7))
    for way in (["-T", home / "large"], ["-F", f"a=@{home}/large"]):
        for header in ("Expect:", "Transfer-Encoding: chunked"):
            assert status_of(client, address, "/", *way, "-H", header) == 413
    with client.connect(address) as stream:
        stream.sendall(b"PUT /x HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n")
        assert b"at most 8.0 MB" in read_all(stream)

    form = b'--e\r\nContent-Disposition: form-data; name="a"; filename="cut"\r\n\r\nhalf'
    for head in (b"PUT /cut", b"POST /"):
        with client.connect(address) as stream:
            fields = b"Content-Type: multipart/form-data; boundary=e\r\nContent-Length: 999"
            stream.sendall(head + b" HTTP/1.1\r\n" + fields + b"\r\n\r\n" + form)
            eventually(lambda: list(inbox.glob(".incomplete-*")), "the upload to begin")
        eventually(lambda: sorted(os.listdir(inbox)) == names, "the cut upload to go")


def test_a_share_does_not_offer_its_own_guards(lab, network):
    folder = lab.folder("files")
    for state in (".", "state", "deep/state"):
        words = ["share", ".", "--network", network.file, "--state", state]
        assert "read your guards" in run(*words, cwd=folder, status=2).stderr


@pytest.mark.parametrize(
    "fields, status",
    [
        (b"PUT /x HTTP/1.1\r\nContent-Range: bytes 4-7/8\r\nContent-Length: 4", 400),
        (b"PUT /x HTTP/1.1\r\nContent-Range: bytes 0-3/8\r\nContent-Length: 4", 400),
        (b"PUT /x HTTP/1.1\r\nContent-Range: bytes 0-3/4\r\nContent-Length: 4", 200),
        (b"PUT /x HTTP/1.0", 411),
    ],
)
def test_part_of_a_file_is_not_kept_as_the_whole(lab, network, client, fields, status):
    inbox = lab.folder("inbox")
    _, address = start(lab, network, inbox, "receive", ".")
    with client.connect(address) as stream:
        stream.sendall(fields + b"\r\n\r\nhalf")
        assert read_all(stream).startswith(b"HTTP/1.1 %d" % status)
    assert os.listdir(inbox) == (["x"] if status == 200 else [])


def test_a_forms_boundary_has_70_bytes_at_most(lab, network, client):
    _, address = start(lab, network, lab.folder("inbox"), "receive", ".")
    for size, status in ((70, 200), (71, 400)):
        edge = "e" * size
        form = f'--{edge}\r\nContent-Disposition: form-data; filename="x"\r\n\r\nx\r\n--{edge}--'
        kind = f"Content-Type: multipart/form-data; boundary={edge}"
        assert status_of(client, address, "/", "-H", kind, "--data-binary", form) == status


@needs_namespaces
def test_empty_files_cannot_use_up_the_disks_table(lab, network, client):
    inbox = lab.folder("inbox")
    mount = f'mount -t tmpfs -o size=1g,nr_inodes=4100 tmpfs {inbox} && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", mount, "sh"]
    arguments = ["receive", inbox, "--network", network.file]
    daemon = lab.own(Daemon(lab.folder("site"), arguments, prefix))
    address = urlsplit(eventually(daemon.lines)[0]).hostname
    empty = ["-X", "PUT", "--data-binary", ""]
    assert [status_of(client, address, "/x", *empty) for _ in range(6)] == [200] * 4 + [507] * 2


def test_an_upload_outlasts_a_pause(lab, network, client):
    inbox = lab.folder("inbox")
    daemon, address = start(lab, network, inbox, "receive", ".")

    def states():
        threads = Path(f"/proc/{daemon.pid}/task").iterdir()
        return {(each / "stat").read_text().rsplit(")")[-1].split()[0] for each in threads}

    def unfinished_sizes():
        files = Path(f"/proc/{daemon.pid}/fd").iterdir()
        with suppress(FileNotFoundError):
            held = [file for file in files if file.is_file() and file.readlink().parent == inbox]
            return [file.stat().st_size for file in held]

    with client.connect(address) as stream:
        stream.sendall(b"PUT /x HTTP/1.1\r\nContent-Length: 8\r\n\r\nhalf")
        eventually(lambda: unfinished_sizes() == [4], "one half")
        daemon.pause()
        eventually(lambda: states() == {"T"}, "the pause")
        daemon.resume()
        stream.sendall(b"more")
        assert b"Received" in read_all(stream)
    assert (inbox / "x").read_bytes() == b"halfmore"


def test_a_terminal_shows_progress(lab, network, client):
    screen, terminal = pty.openpty()
    lab.callback(os.close, screen)
    lab.callback(os.close, terminal)
    on_terminal = ["sh", "-c", f'exec "$@" 2>{os.ttyname(terminal)}', "sh"]
    arguments = ["receive", lab.folder("inbox"), "--network", network.file]
    daemon = lab.own(Daemon(lab.folder("site"), arguments, on_terminal))
    with client.connect(urlsplit(eventually(daemon.lines)[0]).hostname) as stream:
        stream.sendall(b"PUT /x HTTP/1.1\r\nContent-Length: 4000\r\n\r\n" + bytes(1000))
        shown = b""
        while b"1 transfer: 1.0 kB of 4.0 kB (25%)\r" not in shown:
            assert select.select([screen], [], [], PATIENCE)[0]
            shown += os.read(screen, 1000)


@pytest.mark.skipif(not shutil.which("chromium"), reason="Chromium is not installed")
def test_a_browser_with_no_script_sends_and_fetches(lab, network, client, shared):
    folder, _, shared_at = shared
    _, address = start(lab, network, folder, "receive", "inbox", "--max-size=8MB")
    browser = Chromium(lab, f"--proxy-server=127.0.0.1:{client.http_port}")

    def send(*files):
        browser.open(f"http://{address}/")
        assert "up to 8.0 MB" in browser.text()
        browser.choose_files("input", files)
        browser.click("button")

    send(folder / "report.pdf", folder / "photos/old" / ODD_NAME)
    eventually(lambda: "Received" in browser.text(), "the receipt")
    assert (folder / "inbox/report.pdf").read_bytes() == (folder / "report.pdf").read_bytes()
    assert len(os.listdir(folder / "inbox")) == 2
    (folder / "large").write_bytes(bytes(30 << 20))
    send(folder / "large")
    eventually(lambda: "Send at most 8.0 MB" in browser.text(), "the refusal")

    browser.open(f"http://{shared_at}/photos/old")
    assert ODD_NAME in browser.text()
