"""Open bugs of transfers that are under way at `receive` and `share`."""

import os
import signal
import socket
import time
from contextlib import suppress

import pytest
from drop.test_tip_endings import body_of
from drop.test_tips import post_head
from harness import eventually, known_issue, promised, read_all
from harness.drops import start

BODY = body_of("a tip", leak="x" * 300_000)


@pytest.fixture
def inbox(lab):
    return lab.folder("inbox")


def begin_tip(lab, network, client, inbox):
    """All of it is sent but the end of its file."""
    drop, address = start(lab, network, inbox, "receive", inbox)
    stream = lab.enter_context(client.connect(address))
    stream.sendall(post_head("/", len(BODY)) + BODY[:-500])
    eventually(lambda: list(inbox.glob("*message.txt")), "the message")
    time.sleep(2)
    return drop, stream


def finish_tip(stream):
    with suppress(OSError):
        stream.sendall(BODY[-500:])
        return read_all(stream)
    return b""


@known_issue
def test_collecting_the_inboxs_files_harms_no_upload(lab, network, client, inbox):
    _, stream = begin_tip(lab, network, client, inbox)
    collected = lab.folder("collected")
    for file in filter(os.path.isfile, list(inbox.iterdir())):
        file.rename(collected / file.name)
    answer = finish_tip(stream)
    with promised():
        assert b"Received" in answer


@known_issue
def test_a_restart_removes_the_unfinished_file_that_a_crash_left(lab, network, client, inbox):
    drop, _ = begin_tip(lab, network, client, inbox)
    drop.kill()
    drop.start()
    eventually(drop.lines, "the URL")
    with promised():
        assert list(inbox.glob(".incomplete-*")) == []


@known_issue
def test_a_tip_that_a_crash_cut_does_not_look_whole(lab, network, client, inbox):
    drop, _ = begin_tip(lab, network, client, inbox)
    drop.kill()
    drop.start()
    eventually(drop.lines, "the URL")
    with promised():
        assert list(inbox.glob("*INCOMPLETE.txt"))


@known_issue
def test_a_drop_that_is_told_to_stop_lets_an_upload_finish(lab, network, client, inbox):
    drop, stream = begin_tip(lab, network, client, inbox)
    drop.signal(signal.SIGTERM)
    time.sleep(5)
    answer = finish_tip(stream)
    stream.close()
    assert drop.wait() == 0
    with promised():
        assert b"Received" in answer


@known_issue
def test_share_does_not_call_a_file_sent_that_was_never_read(lab, network, client):
    folder = lab.folder("shared")
    (folder / "notes").write_text("a few words")
    share, address = start(lab, network, folder, "share", "notes")
    with client.connect(address) as stream:
        stream.sendall(b"GET /notes HTTP/1.1\r\n\r\n")
        stream.shutdown(socket.SHUT_WR)
        assert stream.recv(1, socket.MSG_PEEK)
        time.sleep(3)
        said = share.log.read_text()
    with promised():
        assert "sent notes" not in said
