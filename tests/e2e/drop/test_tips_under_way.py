"""Uploads that are under way as the inbox is collected, or the drop is stopped or killed."""

import os
import re
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from daemon.test_failed_writes import failing
from drop.test_tip_endings import body_of, names_in, new_form, send
from drop.test_tips import post_head
from harness import eventually, read_all
from harness.drops import after, start
from harness.scenarios import needs_namespaces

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


def test_collecting_the_inboxs_files_harms_no_upload(lab, network, client, inbox):
    _, stream = begin_tip(lab, network, client, inbox)
    collected = lab.folder("collected")
    for file in filter(os.path.isfile, list(inbox.rglob("*"))):
        file.rename(collected / file.name)
    answer = finish_tip(stream)
    assert b"Received" in answer
    assert [name[9:] for name in os.listdir(collected)] == ["message.txt"]
    assert [file.read_text() for file in inbox.iterdir()] == ["x" * 300_000]


def test_a_restart_removes_the_unfinished_file_that_a_crash_left(lab, network, client, inbox):
    drop, _ = begin_tip(lab, network, client, inbox)
    drop.kill()
    drop.start()
    eventually(drop.lines, "the URL")
    assert list(inbox.glob(".incomplete-*")) == []


def test_a_tip_that_a_crash_cut_does_not_look_whole(lab, network, client, inbox):
    drop, _ = begin_tip(lab, network, client, inbox)
    drop.kill()
    drop.start()
    eventually(drop.lines, "the URL")
    [message] = inbox.glob("*message.txt")
    assert (inbox / message.name.replace("message", "INCOMPLETE")).exists()


def test_a_drop_that_is_told_to_stop_lets_an_upload_finish(lab, network, client, inbox):
    drop, stream = begin_tip(lab, network, client, inbox)
    drop.signal(signal.SIGTERM)
    time.sleep(5)
    answer = finish_tip(stream)
    stream.close()
    assert drop.wait() == 0
    assert b"Received" in answer


def test_a_stop_does_not_wait_for_a_connection_that_asks_nothing(lab, network, client, inbox):
    drop, address = start(lab, network, inbox, "receive", inbox, "--drain=1h")
    with client.connect(address):
        drop.signal(signal.SIGTERM)
        assert drop.wait() == 0


def test_a_second_signal_cuts_an_upload_and_leaves_its_note(lab, network, client, inbox):
    drop, stream = begin_tip(lab, network, client, inbox)
    drop.signal(signal.SIGTERM)
    eventually(lambda: "stopping" in drop.status()["trouble"])
    drop.signal(signal.SIGINT)
    assert drop.wait() == 0
    assert b"Received" not in finish_tip(stream)
    assert sorted(name[9:] for name in os.listdir(inbox)) == ["INCOMPLETE.txt", "message.txt"]


def test_a_stop_keeps_a_file_whose_page_can_no_longer_ask(lab, network, client, inbox):
    drop, address = start(lab, network, inbox, "receive", inbox, "--drain=9s")
    with client.connect(address) as stream:
        stream.sendall(post_head(new_form(client, address) + "/1", len(BODY)) + BODY[:-500])
        eventually(lambda: names_in(inbox), "the message")
        drop.signal(signal.SIGTERM)
        assert b"Received" in finish_tip(stream)
    assert drop.wait() == 0


@needs_namespaces
def test_a_tip_that_a_full_disk_cut_has_its_note(lab, network, client, inbox):
    mount = after(f"mount -t tmpfs -o size=260m tmpfs {inbox}")
    drop, address = start(lab, network, inbox, "receive", inbox, prefix=mount)
    disk = Path(f"/proc/{drop.pid}/root{inbox}")
    with client.connect(address) as stream:
        stream.sendall(post_head("/", len(BODY)) + BODY[:-500])
        eventually(lambda: shutil.disk_usage(disk).used > 299_000, "most of the file")
        with open(disk / ".other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free)
        assert b"Received" not in finish_tip(stream)
    assert names_in(disk) == ["INCOMPLETE.txt", "message.txt"]


def test_a_file_that_was_renamed_is_synced_under_its_new_name(lab, network, client, inbox):
    """Nothing else stores its size on FAT."""
    trace = lab.folder("trace") / "calls"
    no_links = [*failing("linkat", None, "error=EPERM"), "-Dy", "-o", str(trace)]
    drop, address = start(lab, network, inbox, "receive", inbox, "--keep-address", prefix=no_links)
    send(client, address, "/", body_of("", leak="1"))
    for file in (inbox / "leak", drop.state / "keys/receive.key", drop.state / "guards"):
        eventually(lambda: re.search(rf"fsync\(\d+<{file}>", trace.read_text()), file, 20)


def test_a_crash_does_not_call_a_tip_cut_that_was_sent_again(lab, network, client, inbox):
    drop, address = start(lab, network, inbox, "receive", inbox)
    form = new_form(client, address)
    lab.enter_context(client.connect(address)).sendall(post_head(form, len(BODY)) + BODY[:-500])
    eventually(lambda: names_in(inbox), "the message")
    send(client, address, form, BODY)
    drop.kill()
    drop.start()
    eventually(drop.lines, "the URL")
    assert names_in(inbox) == ["leak", "message.txt"]


def test_a_start_does_not_call_a_tip_cut_whose_note_had_found_no_room(lab, network, client, inbox):
    no_note = [*failing("linkat", None, "error=ENOSPC:when=2"), "-D"]
    drop, address = start(lab, network, inbox, "receive", inbox, prefix=no_note)
    form = new_form(client, address)
    with client.connect(address) as stream:
        stream.sendall(post_head(form, len(BODY)) + BODY[:-500])
        eventually(lambda: names_in(inbox), "the message")
    eventually(lambda: len(os.listdir(inbox)) == 2, "only the message and a trace of the cut")
    assert names_in(inbox) == ["message.txt"]
    send(client, address, form, BODY)
    drop.stop()
    drop.start()
    eventually(drop.lines, "the URL")
    assert names_in(inbox) == ["leak", "message.txt"]


def send_around_a_restart(lab, network, client, inbox, *bodies, prefix=()):
    drop, address = start(lab, network, inbox, "receive", inbox, "--keep-address", prefix=prefix)
    form = new_form(client, address)
    send(client, address, form, bodies[0])
    drop.stop()
    drop.start()
    eventually(drop.lines, "the URL")
    send(lab.client(network), address, form, bodies[-1])


def test_a_tip_is_not_stored_twice_after_a_restart(lab, network, client, inbox):
    bodies = (body_of("a tip", same="x" * 300_000, changed=text) for text in "12")
    send_around_a_restart(lab, network, client, inbox, *bodies)
    assert names_in(inbox) == ["changed", "changed (2)", "message.txt", "same"]


def test_files_alone_are_not_stored_twice_after_a_restart(lab, network, client, inbox):
    send_around_a_restart(lab, network, client, inbox, body_of("", leak="1"))
    assert os.listdir(inbox) == ["leak"]


def test_nor_is_one_whose_name_was_taken(lab, network, client, inbox):
    (inbox / "leak").write_text("1")
    send_around_a_restart(lab, network, client, inbox, body_of("", leak="1"))
    assert sorted(os.listdir(inbox)) == ["leak", "leak (2)"]


def test_nor_is_one_on_a_file_system_with_no_attributes(lab, network, client, inbox):
    poor = [*failing("fsetxattr", None, "error=EOPNOTSUPP"), "-D"]
    send_around_a_restart(lab, network, client, inbox, body_of("", leak="1"), prefix=poor)
    assert names_in(inbox) == ["leak"]


@pytest.mark.parametrize("collected", [[], ["1"]])
@pytest.mark.parametrize("has_attributes", [True, False])
def test_nor_are_files_of_one_name(lab, network, client, inbox, has_attributes, collected):
    poor = [] if has_attributes else [*failing("fsetxattr", None, "error=EOPNOTSUPP"), "-D"]
    drop, address = start(lab, network, inbox, "receive", inbox, "--keep-address", prefix=poor)
    form = new_form(client, address)

    def send_photos(*texts):
        body = body_of("", **{f"photo{text}": text for text in texts})
        send(client, address, form, re.sub(rb"photo\d", b"image.jpg", body))

    send_photos("1", "2", "3")
    for file in list(inbox.glob("*.jpg")):
        if file.read_text() in collected:
            file.unlink()
    drop.stop()
    drop.start()
    eventually(drop.lines, "the URL")
    send_photos("3", "2", "1")
    assert sorted(file.read_text() for file in inbox.glob("*.jpg")) == ["1", "2", "3"]
