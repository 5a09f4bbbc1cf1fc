"""`receive` as a tip drop: messages, progress and an address that lasts."""

import json
import os
import re
import shutil
import signal
from urllib.parse import urlsplit

import pytest
from daemon.test_failed_writes import failing
from harness import eventually, read_all, run
from harness.chromium import Chromium
from harness.drops import start, status_of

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
