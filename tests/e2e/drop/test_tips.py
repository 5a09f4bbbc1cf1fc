"""`receive` as a tip drop: messages, progress and an address that lasts."""

import json
import os
import re
import shutil
import signal
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from daemon.test_failed_writes import failing
from harness import eventually, read_all, run
from harness.chromium import Chromium
from harness.daemons import Daemon
from harness.drops import after, start, status_of
from harness.scenarios import needs_namespaces

MESSAGE = "<script>alert(1)</script>\nمرحبا \x1b[2J"
STORED = "<script>alert(1)</script>\nمرحبا ␛[2J\n"
MESSAGE_HEAD = b'--e\r\nContent-Disposition: form-data; name="message"\r\n\r\n'


@pytest.fixture
def inbox(lab):
    return lab.folder("inbox")


def post_head(path, length):
    kind = "Content-Type: multipart/form-data; boundary=e"
    return f"POST {path} HTTP/1.1\r\n{kind}\r\nContent-Length: {length}\r\n\r\n".encode()


def test_a_message_stays_text_and_shares_a_tag_with_its_files(lab, network, client, inbox):
    daemon, address = start(lab, network, inbox, "receive", inbox, "--title", "<i>Tips</i>")
    assert b"<i>" not in client.get(address)
    fields = ["--form-string", f"message={MESSAGE}", "-F", f"f=@{__file__}"]
    receipt = client.get(address, "/", *fields)
    message, file = sorted(inbox.iterdir())
    assert re.fullmatch(r"\w{8}-message\.txt", message.name) and message.read_text() == STORED
    assert file.name == message.name[:9] + "test_tips.py"
    eventually(lambda: daemon.lines()[1:] == [str(message), str(file)])
    assert b"alert(" not in receipt and "alert(" not in daemon.log.read_text()

    latin = lab.folder("sender") / "latin"
    latin.write_bytes(b"caf\xe9")
    assert status_of(client, address, "/", "-F", f"message=<{latin}") == 415
    assert status_of(client, address, "/", "--form-string", "message= \n") == 400
    with client.connect(address) as stream:
        stream.sendall(post_head("/", 10**9) + MESSAGE_HEAD + b"x" * 1_000_100)
        assert b"It may be 1.0 MB at most" in read_all(stream)
    assert len(os.listdir(inbox)) == 2


def test_a_message_that_the_disk_refuses_has_not_arrived(lab, network, client, inbox):
    prefix = [*map(str, failing("fsync", inbox, "error=EIO")), "-D"]
    daemon, address = start(lab, network, inbox, "receive", inbox, prefix=prefix)
    assert status_of(client, address, "/", "-F", "message=a tip") == 500
    assert not os.listdir(inbox) and len(daemon.lines()) == 1


@pytest.mark.parametrize(
    "name", ["3fa9c2d1-message.txt", "3fa9c2d1-MESSAGE (2).TXT", "message.txt", "message (2).txt"]
)
def test_no_file_passes_for_a_message(lab, network, client, inbox, name):
    _, address = start(lab, network, inbox, "receive", inbox)
    file = lab.folder("sender") / name
    file.write_text(MESSAGE)
    client.get(address, "/", "-F", f"f=@{file}")
    client.get(address, "/", "-F", "message=a tip", "-F", f"f=@{file}")
    messages = [it for it in inbox.iterdir() if "-message" in it.name.lower()]
    assert [it.read_text() for it in messages] == ["a tip\n"] and len(os.listdir(inbox)) == 3


def test_the_log_has_nothing_of_a_visit(lab, network, client, inbox):
    daemon, address = start(lab, network, inbox, "receive", inbox, "--max-size", "1MB")
    with client.connect(address) as stream:
        stream.sendall(b"PUT /leak HTTP/1.1\r\nContent-Length: 9\r\n\r\npart")
        eventually(lambda: os.listdir(inbox), "the upload to begin")
    eventually(lambda: not os.listdir(inbox), "the upload to be deleted")
    inbox.rename(aside := inbox.with_name("aside"))
    assert status_of(client, address, "/", "-F", "message=a tip") == 500
    aside.rename(inbox)
    daemon.stop()
    assert "upload" not in daemon.log.read_text()


@needs_namespaces
def test_a_drop_that_can_take_no_tip_is_unhealthy(lab, network, client, inbox):
    mount = after(f"mount -t tmpfs -o size=260m tmpfs {inbox} && mkdir {inbox}/tips")
    daemon, address = start(lab, network, inbox, "receive", inbox / "tips", prefix=mount)
    disk = Path(f"/proc/{daemon.pid}/root{inbox}")

    def trouble():
        return daemon.status().get("trouble") or ""

    eventually(lambda: daemon.status()["healthy"])
    (disk / "other").write_bytes(bytes(5 << 20))
    assert status_of(client, address, "/", "-F", "message=a tip") == 507
    eventually(lambda: "nearly full" in trouble())
    run("status", "--check", "--state", daemon.state, status=1)
    (disk / "other").unlink()
    eventually(lambda: daemon.status()["healthy"])
    (disk / "tips").rename(disk / "read")
    eventually(lambda: "cannot open the folder" in trouble())


@needs_namespaces
def test_a_drop_that_has_refused_a_file_is_unhealthy_until_it_has_room(lab, network, client, inbox):
    mount = after(f"mount -t tmpfs -o size=270m tmpfs {inbox}")
    daemon, address = start(lab, network, inbox, "receive", inbox, prefix=mount)
    other, photo = Path(f"/proc/{daemon.pid}/root{inbox}/other"), lab.folder("source") / "photo"
    other.write_bytes(bytes(11 << 20))
    photo.write_bytes(bytes(5 << 20))
    eventually(lambda: daemon.status()["healthy"])
    assert status_of(client, address, "/", "-F", f"file=@{photo}") == 507
    assert status_of(client, address, "/", "-F", "message=a tip") == 200
    eventually(lambda: "lack of room" in daemon.status().get("trouble", ""))
    time.sleep(11)
    other.unlink()
    eventually(lambda: daemon.status()["healthy"])
    assert "room" not in daemon.log.read_text()


def test_a_drop_whose_disk_fails_its_writes_is_unhealthy(lab, network, inbox):
    broken = [*map(str, failing("openat", inbox, "error=EROFS:when=2+2")), "-D"]
    daemon = lab.daemon("receive", inbox, "--network", network.file, prefix=broken)
    eventually(lambda: "write an upload: Read-only" in daemon.status().get("trouble", ""))


def test_a_drop_takes_its_tips_back_from_a_copy_and_keeps_them_from_a_standby(lab, network, inbox):
    real, address = start(lab, network, inbox, "receive", inbox, "--keep-address")
    other, folder = lab.folder("other"), lab.folder("copy")
    (folder / "state").mkdir(mode=0o700)
    shutil.copytree(real.state / "keys", folder / "state/keys")
    real.stop()
    words = ["receive", other, "--keep-address", "--network", network.file]
    copy = lab.own(Daemon(folder, words))

    def tips_go_to(daemon, its_inbox, rival):
        eventually(lambda: rival.status()["services"][0].get("standing_by"), "it to stand by")
        eventually(lambda: daemon.status()["services"][0]["reachable"])
        before = len(os.listdir(its_inbox))
        lab.client(network).get(address, "/", "-F", "message=a tip")
        return len(os.listdir(its_inbox)) == before + 1

    def restart(daemon, *flags):
        daemon.command += flags
        daemon.start()
        eventually(lambda: "error" not in daemon.status())

    eventually(copy.lines)
    restart(real, "--take-over")
    assert tips_go_to(real, inbox, copy)

    real.stop()
    real.command.remove("--take-over")
    copy.stop()
    restart(copy, "--standby")
    eventually(copy.lines)
    restart(real)
    assert tips_go_to(real, inbox, copy)


def test_a_drop_that_is_told_its_address_takes_no_other(lab, network, inbox):
    daemon, address = start(lab, network, inbox, "receive", inbox, "--keep-address")
    daemon.stop()
    daemon.command += ["--address", address]
    daemon.start()
    assert eventually(daemon.lines) == [f"http://{address}/"]
    words = ["receive", inbox, "--network", network.file, "--address", address]
    lost = ["--state", lab.folder("lost")]
    assert "receive.key" in run(*words, *lost, "--keep-address", status=2).stderr
    assert "go with --keep-address" in run(*words, *lost, status=2).stderr


def test_a_retired_drop_prints_no_url(lab, network, inbox):
    daemon, _ = start(lab, network, inbox, "receive", inbox, "--keep-address")
    daemon.stop()
    run("service", "retire", "receive", "--state", daemon.state, "--network", network.file)
    daemon.start()
    eventually(lambda: "has published its retirement" in daemon.log.read_text())
    assert not daemon.lines()


def test_only_its_sender_sees_how_much_of_an_upload_has_arrived(lab, network, client, inbox):
    _, address = start(lab, network, inbox, "receive", inbox)

    def seen(ticket):
        return json.loads(client.get(address, f"/.upload/{ticket}"))

    with client.connect(address) as stream:
        stream.sendall(post_head("/.upload/mine", 4000) + MESSAGE_HEAD.ljust(1000, b"x"))
        eventually(lambda: seen("mine") == {"done": 1000, "size": 4000})
        assert seen("other") == {"done": 0, "size": 0}
    eventually(lambda: seen("mine") == seen("other"))
    assert not os.listdir(inbox)


def test_a_kept_address_outlasts_a_crash_and_can_have_its_key_offline(lab, network, inbox):
    daemon, address = start(lab, network, inbox, "receive", inbox, "--keep-address")
    daemon.kill()
    common = ["--network", network.file, "--state", daemon.state]
    assert "add --keep-address" in run("receive", inbox, *common, status=2).stderr
    daemon.start()
    assert urlsplit(eventually(daemon.lines)[0]).hostname == address

    vault = lab.folder("vault")
    (vault / "keys").mkdir(mode=0o700)
    shutil.move(daemon.state / "keys/receive.key", vault / "keys")
    signing = daemon.state / "keys/receive.signing"
    run("service", "sign", "receive", *common[:2], "--state", vault, "--out", signing)
    daemon.signal(signal.SIGHUP)
    eventually(lambda: "signing_keys_expire" in json.dumps(daemon.status()))
    assert b"Received" in lab.client(network).get(address, "/", "-F", "message=a tip")

    daemon.stop()
    signing.unlink()
    assert "had the address" in run("receive", inbox, *common, "--keep-address", status=2).stderr


@pytest.mark.skipif(not shutil.which("chromium"), reason="Chromium is not installed")
def test_the_form_shows_what_has_arrived_and_keeps_what_was_typed(lab, network, client, inbox):
    # The receiver is held at its fourth write, long after the browser has let go of the file.
    slow = [*failing("fstatfs", None, "delay_enter=5s:when=5"), "-D"]
    _, address = start(lab, network, inbox, "receive", inbox, "--max-size=2MB", prefix=slow)
    small, large = (lab.folder("sender") / name for name in ("small", "large"))
    small.write_bytes(os.urandom(1_000_000))
    large.write_bytes(bytes(3_000_000))
    browser = Chromium(lab, f"--proxy-server=127.0.0.1:{client.http_port}", scripts=True)
    browser.use_small_screen()
    browser.open(f"http://{address}/")
    browser.await_focus("message")
    assert browser.fits_the_screen()
    browser.type(MESSAGE)
    browser.choose_files("input", [large])
    browser.press("Tab", "Tab", "Enter")
    eventually(lambda: "That is too large" in browser.text(), "the refusal")

    browser.choose_files("input", [small])
    inbox.rmdir()
    browser.click("button")
    eventually(lambda: "Nothing was kept" in browser.text(), "the failure")

    inbox.mkdir()
    browser.click("button")
    (percent,) = eventually(lambda: re.findall(r"(\d+)% has arrived", browser.text()), "progress")
    assert int(percent) < 60
    eventually(lambda: browser.text().startswith("Received"), "the receipt")
    message, file = sorted(inbox.iterdir())
    assert message.read_text() == STORED and file.read_bytes() == small.read_bytes()
