"""`share` sends one version of a file that it was asked to share, or an error."""

import os
import re
import signal
import threading
from contextlib import suppress

import pytest
from harness import Daemon, eventually, known_issue, promised, read_all, read_exactly
from harness.drops import start, status_of

# More than all the buffers between the two ends hold.
LARGE = 80 << 20


@pytest.fixture
def folder(lab):
    return lab.folder("files")


def begin(client, address, name):
    """A download that has read its head, and no more."""
    stream = client.connect(address)
    stream.sendall(f"GET /{name} HTTP/1.1\r\n\r\n".encode())
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += read_exactly(stream, 1)
    return stream


def keep_doing(lab, step):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    lab.callback(thread.join)
    lab.callback(done.set)


def swap_between(path, *versions):
    for version in versions:
        os.link(version, f"{path}.new", follow_symlinks=False)
        os.rename(f"{path}.new", path)


def test_a_file_that_is_overwritten_resets_its_download(lab, network, client, folder):
    (folder / "report").write_bytes(b"a" * LARGE)
    daemon, address = start(lab, network, folder, "share", "report")
    with begin(client, address, "report") as stream:
        assert read_exactly(stream, 1) == b"a"
        with (folder / "report").open("r+b") as file:
            file.write(b"b" * LARGE)
        with pytest.raises(ConnectionResetError):
            while block := stream.recv(1 << 20):
                assert b"b" not in block
    eventually(lambda: "report changed while" in daemon.log.read_text(), "the warning")


def test_a_file_that_is_replaced_is_sent_as_it_was(lab, network, client, folder):
    (folder / "report").write_bytes(b"a" * LARGE)
    (folder / "new").write_bytes(b"b")
    _, address = start(lab, network, folder, "share", "report")
    with begin(client, address, "report") as stream:
        (folder / "new").rename(folder / "report")
        assert read_all(stream) == b"a" * LARGE
    assert client.get(address, "/report") == b"b"


def answers(client, address, name, count):
    for _ in range(count):
        with client.connect(address) as stream:
            stream.sendall(f"GET /{name} HTTP/1.1\r\n\r\n".encode())
            try:
                yield read_all(stream).partition(b"\r\n\r\n")[2]
            except ConnectionResetError:
                pass


def test_a_file_that_is_replaced_as_a_download_begins_is_not_cut(lab, network, client, folder):
    versions = {"old": b"a" * 3000, "new": b"b" * 1000}
    for name, content in (*versions.items(), ("report", versions["new"])):
        (folder / name).write_bytes(content)
    _, address = start(lab, network, folder, "share", "report")
    keep_doing(lab, lambda: swap_between(folder / "report", folder / "old", folder / "new"))
    assert set(answers(client, address, "report", 400)) <= set(versions.values())


def test_a_link_that_is_swapped_in_is_not_followed(lab, network, client, folder):
    (folder / "public").mkdir()
    for name in ("secret", "plain", "public/file"):
        (folder / name).write_text(name)
    (folder / "link").symlink_to(folder / "secret")
    _, address = start(lab, network, folder, "share", "public")
    assert client.get(address, "/public/file") == b"public/file"
    keep_doing(lab, lambda: swap_between(folder / "public/file", folder / "link", folder / "plain"))
    assert b"secret" not in set(answers(client, address, "public/file", 600))


def test_a_download_is_resumed_only_in_the_version_that_it_began(lab, network, client, folder):
    file, copy = folder / "report", folder / "copy"
    file.write_text("old old")
    _, address = start(lab, network, folder, "share", "report")

    def resume(*options):
        copy.write_text("old")
        done = client.curl(f"http://{address}/report", "--fail", "-C", "-", "-o", copy, *options)
        return done.returncode == 0 and copy.read_text()

    # That part came from elsewhere, such as an earlier address.
    assert not resume()
    tag = re.search(r"ETag: (\S+)", client.get(address, "/report", "-i").decode())[1]
    assert resume() == resume("-H", f"If-Range: {tag}") == "old old"
    for text in ("new new", "n"):
        file.write_text(text)
        assert client.get(address, "/report").decode() == text
        assert not resume()
        careful = ["-H", "Range: bytes=3-", "-H", f"If-Range: {tag}"]
        assert client.get(address, "/report", *careful).decode() == text


def test_a_link_is_shared_under_its_own_name(lab, network, client, folder):
    (folder / "from-the-source").mkdir()
    (folder / "from-the-source/from-the-source.pdf").write_text("text")
    (folder / "report.pdf").symlink_to("from-the-source/from-the-source.pdf")
    (folder / "papers").symlink_to("from-the-source")
    _, address = start(lab, network, folder, "share", "report.pdf", "papers/")
    assert b"source" not in client.get(address) + client.get(address, "/report.pdf", "-i")
    assert client.get(address, "/report.pdf") == b"text"
    assert b"<title>papers" in client.get(address, "/papers")


def test_a_file_is_called_sent_only_once_the_visitor_has_it(lab, network, client, folder):
    (folder / "small").write_text("x")
    # The buffers on the way take all of it, but not the visitor's own.
    (folder / "report").write_bytes(bytes(400_000))
    daemon, address = start(lab, network, folder, "share", "report", "small")
    with begin(client, address, "report"):
        assert status_of(client, address, "/small") == 200
        eventually(lambda: "sent small" in daemon.log.read_text(), "the other download")
        daemon.stop()
    assert "sent report" not in daemon.log.read_text()
    assert "a download of report was cut" in daemon.log.read_text()


@pytest.mark.parametrize("command", ["share", "receive"])
def test_the_address_ends_with_the_terminal(lab, network, client, folder, command):
    ordinary = ["env", "--default-signal=HUP"]
    daemon, _ = start(lab, network, folder, command, ".", prefix=ordinary)
    daemon.signal(signal.SIGHUP)
    assert daemon.wait() == 0

    daemon, address = start(lab, network, folder, command, ".", prefix=["nohup"])
    daemon.signal(signal.SIGHUP)
    assert status_of(client, address, "/") == 200


def test_a_start_with_the_network_down_is_logged(lab, folder):
    network = lab.network(relays=12, authorities=1)
    network.down()
    daemons = [lab.client(network, wait=False)]
    for command in ("share", "receive"):
        arguments = [command, folder, "--network", network.file]
        daemons.append(lab.own(Daemon(lab.folder("site"), arguments)))
    for daemon in daemons:
        eventually(lambda: daemon.status().get("trouble", "?") in daemon.log.read_text())


@known_issue
def test_one_visitor_cannot_take_every_connection(lab, network, client, folder):
    (folder / "report").write_text("text")
    _, address = start(lab, network, folder, "share", "report")
    assert status_of(client, address, "/report") == 200
    for _ in range(200):
        lab.enter_context(client.connect(address, user="greedy")).sendall(b"GET")
    with promised():
        assert status_of(client, address, "/report") == 200


@known_issue
def test_a_download_outlasts_the_renaming_of_its_file(lab, network, client, folder):
    (folder / "report").write_bytes(bytes(LARGE))
    _, address = start(lab, network, folder, "share", "report")
    received = b""
    with begin(client, address, "report") as stream, suppress(ConnectionResetError):
        (folder / "report").rename(folder / "old")
        received = read_all(stream)
    with promised():
        assert len(received) == LARGE
