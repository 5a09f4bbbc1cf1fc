"""`share` sends one version of a file that it was asked to share, or an error."""

import mmap
import os
import re
import signal
import socket
import threading
from contextlib import suppress

import pytest
from harness import Daemon, eventually, known_issue, promised, read_all, read_exactly
from harness.drops import cut_download, link_to, start, status_of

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
    link = link_to(client, address, "report")

    def resume(*options, path="/report"):
        copy.write_text("old")
        done = client.curl(f"http://{address}{path}", "--fail", "-C", "-", "-o", copy, *options)
        return done.returncode == 0 and copy.read_text()

    # That part came from elsewhere, such as an earlier address.
    assert not resume()
    tag = re.search(r"ETag: (\S+)", client.get(address, "/report", "-i").decode())[1]
    cut_download(client, address, "report")
    assert resume("-H", f"If-Range: {tag}") == resume(path=link) == "old old"
    for text in ("new new", "n"):
        file.write_text(text)
        assert client.get(address, "/report").decode() == text
        cut_download(client, address, "report")
        assert not resume() and not resume(path=link)
        careful = ["-H", "Range: bytes=3-", "-H", f"If-Range: {tag}"]
        assert client.get(address, "/report", *careful).decode() == text


def resumes_an_older_copy(client, address, folder):
    (folder / "copy").write_text("old")
    done = client.curl(f"http://{address}/report", "--fail", "-C", "-", "-o", folder / "copy")
    return done.returncode == 0 and (folder / "copy").read_text() != "new new"


@pytest.mark.parametrize("header, stale", [("If-Match", 412), ("If-Range", 200)])
def test_any_session_resumes_the_version_that_it_names(lab, network, client, folder, header, stale):
    (folder / "report").write_text("old old")
    _, address = start(lab, network, folder, "share", "report")
    tag = re.search(r"ETag: (\S+)", client.get(address, "/report", "-I").decode())[1]
    resume = ["-r", "3-", "-H", f"{header}: {tag}"]
    assert client.get(address, "/report", *resume) == b" old"
    (folder / "report").write_text("a new one")
    cut_download(client, address, "report")
    assert status_of(client, address, "/report", *resume) == stale


def test_an_older_copy_is_not_resumed_whatever_came_before(lab, network, client, folder):
    (folder / "report").write_text("new new")
    _, address = start(lab, network, folder, "share", "report")
    for step in (
        lambda: None,
        lambda: cut_download(client, address, "report", user="somebody else"),
        lambda: cut_download(client, address, "report"),
        lambda: client.get(address, link_to(client, address, "report"), "-r", "3-"),
        lambda: client.get(address, "/report"),
    ):
        step()
        assert not resumes_an_older_copy(client, address, folder)
        # curl takes 416 for a finished download.
        assert status_of(client, address, "/report", "-r", "7-") == 412


def test_a_download_that_arrived_but_was_not_all_saved_is_resumed(lab, network, client, folder):
    (folder / "report").write_text("new new")
    daemon, address = start(lab, network, folder, "share", "report")
    link = link_to(client, address, "report")
    (folder / "copy").write_bytes(client.get(address, link)[:3])
    eventually(lambda: "sent report" in daemon.log.read_text(), "the download's end")
    client.get(address, link, "-C", "-", "-o", folder / "copy", "-U", "another:session")
    assert (folder / "copy").read_text() == "new new"
    eventually(lambda: "a part of report (4 bytes)" in daemon.log.read_text(), "the part's end")
    assert daemon.log.read_text().count("sent report") == 1


def test_parts_are_never_of_two_versions(lab, network, client, folder):
    (folder / "report").write_text("old old")
    _, address = start(lab, network, folder, "share", "report")
    old = link_to(client, address, "report")
    assert client.get(address, "/report", "-r", "3-6") == b" old"
    (folder / "report").write_text("new new")
    for agent in ("curl/8", "rclone/v1", "Lavf/59"):
        for part in ("0-2", "3-6", "-4", "3-", "0-0,2-2"):
            assert status_of(client, address, "/report", "-r", part, "-A", agent) == 412
        assert client.get(address, "/report", "-r", "0-", "-A", agent) == b"new new"
    assert status_of(client, address, old, "-r", "0-2") == status_of(client, address, old) == 410
    assert client.get(address, link_to(client, address, "report"), "-r", "0-2") == b"new"


def test_a_link_is_shared_under_its_own_name(lab, network, client, folder):
    (folder / "from-the-source").mkdir()
    (folder / "from-the-source/from-the-source.pdf").write_text("text")
    (folder / "report.pdf").symlink_to("from-the-source/from-the-source.pdf")
    (folder / "papers").symlink_to("from-the-source")
    _, address = start(lab, network, folder, "share", "report.pdf", "papers/")
    assert b"source" not in client.get(address) + client.get(address, "/report.pdf", "-i")
    assert client.get(address, "/report.pdf") == b"text"
    assert b"<title>papers" in client.get(address, "/papers/")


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


def status_beside(lab, network, client, folder, greedy_users):
    """What a visitor gets while each of those holds a connection."""
    (folder / "report").write_text("text")
    _, address = start(lab, network, folder, "share", "report")
    assert status_of(client, address, "/report") == 200
    for user in greedy_users:
        lab.enter_context(client.connect(address, user=user)).sendall(b"GET")
    return status_of(client, address, "/report")


def test_one_visitor_cannot_take_every_connection(lab, network, client, folder):
    assert status_beside(lab, network, client, folder, ["greedy"] * 200) == 200


def test_twenty_sessions_cannot_take_every_connection(lab, network, client, folder):
    users = [f"greedy{n // 15}" for n in range(300)]
    assert status_beside(lab, network, client, folder, users) == 200


def test_a_visitor_with_many_sessions_cannot_take_every_connection(lab, network, client, folder):
    assert status_beside(lab, network, client, folder, [f"greedy{n}" for n in range(130)]) == 200


@known_issue
def test_uploads_that_stand_still_cannot_take_every_connection(lab, network, client, folder):
    _, address = start(lab, network, folder, "receive", "inbox")
    for number in range(130):
        stream = lab.enter_context(client.connect(address, user=f"greedy{number}"))
        stream.sendall(b"PUT /a HTTP/1.1\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n")
        read_exactly(stream, 12)
    status = status_of(client, address, "/")
    assert status in (200, 503)
    with promised():
        assert status == 200


@pytest.mark.parametrize("reads", [False, True])
def test_a_file_is_not_called_sent_while_a_forward_holds_it(lab, network, folder, reads):
    (folder / "report").write_bytes(bytes(150_000))
    daemon, address = start(lab, network, folder, "share", "report")
    port = lab.port()
    lab.client(network, f"--forward=127.0.0.1:{port}={address}:80")
    with socket.socket() as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        stream.connect(("127.0.0.1", port))
        stream.sendall(b"GET /report HTTP/1.1\r\n\r\n")
        stream.shutdown(socket.SHUT_WR)
        stream.recv(1, socket.MSG_PEEK)
        with suppress(AssertionError):
            eventually(lambda: "sent report" in daemon.log.read_text(), seconds=5)
        assert "sent report" not in daemon.log.read_text()
        assert not reads or read_all(stream).endswith(bytes(150_000))
    eventually(lambda: "report" in daemon.log.read_text(), "the download's end")
    assert ("sent report" in daemon.log.read_text()) == reads


def test_a_download_outlasts_the_renaming_of_its_file(lab, network, client, folder):
    (folder / "report").write_bytes(bytes(LARGE))
    _, address = start(lab, network, folder, "share", "report")
    with begin(client, address, "report") as stream:
        (folder / "report").rename(folder / "old")
        assert len(read_all(stream)) == LARGE


@pytest.mark.parametrize("rewritten", [False, True])
def test_only_its_bytes_tell_a_new_link_from_a_rewrite(lab, network, client, folder, rewritten):
    file, copy = folder / "report", folder / "copy"
    file.write_text("old old")
    _, address = start(lab, network, folder, "share", "report")
    assert client.get(address, "/report") == b"old old"
    link = link_to(client, address, "report")
    before = file.stat()
    os.link(file, folder / "backup")
    if rewritten:
        file.write_text("new new")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    copy.write_text("old")
    done = client.curl(f"http://{address}{link}", "--fail", "-C", "-", "-o", copy)
    assert (done.returncode != 0) == rewritten
    assert copy.read_text() == ("old" if rewritten else "old old")


def test_a_rewrite_that_puts_back_the_date_resets_a_download(lab, network, client, folder):
    file = folder / "report"
    file.write_bytes(b"a" * LARGE)
    daemon, address = start(lab, network, folder, "share", "report")
    before = file.stat()
    with begin(client, address, "report") as stream, file.open("r+b", buffering=0) as opened:
        assert read_exactly(stream, 1) == b"a"
        daemon.pause()
        for place in (0, LARGE - 1):
            os.pwrite(opened.fileno(), b"b", place)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        file.unlink()
        daemon.resume()
        with pytest.raises(ConnectionResetError):
            read_all(stream)


def test_a_write_through_a_mapping_resets_a_download(lab, network, client, folder):
    """The kernel stamps the file only at the first write to each page."""
    file = lab.enter_context((folder / "report").open("w+b"))
    file.truncate(LARGE)
    view = lab.enter_context(mmap.mmap(file.fileno(), LARGE))
    view[0] = view[-1] = 1
    _, address = start(lab, network, folder, "share", "report")
    link = link_to(client, address, "report")
    with begin(client, address, "report") as stream:
        assert read_exactly(stream, 1) == b"\1"
        view[0] = view[-1] = 2
        with pytest.raises(ConnectionResetError):
            read_all(stream)
    cut_download(client, address, "report")
    assert status_of(client, address, "/report", "-H", "Range: bytes=1-") == 412
    assert status_of(client, address, link, "-r", "1-") == 410


def test_a_write_through_a_mapping_is_seen_though_the_end_came_first(lab, network, client, folder):
    half = 1 << 20
    file = lab.enter_context((folder / "report").open("w+b"))
    file.truncate(2 * half)
    view = lab.enter_context(mmap.mmap(file.fileno(), 2 * half))
    view[0] = view[-1] = 1
    _, address = start(lab, network, folder, "share", "report")
    link = link_to(client, address, "report")
    assert client.get(address, link, "-r", f"{half}-")[-1] == 1
    view[0] = view[-1] = 2
    assert client.curl(f"http://{address}{link}", "--fail", "-r", f"0-{half - 1}").returncode != 0
