"""A tip that is cut, sent again, abandoned or turned away, and what its source is told."""

import json
import os
import re
import shutil
import threading
import time

import pytest
from drop.test_tips import post_head
from harness import eventually, known_issue, promised, read_all
from harness.chromium import Chromium
from harness.drops import start

needs_chromium = pytest.mark.skipif(not shutil.which("chromium"), reason="needs Chromium")


@pytest.fixture
def inbox(lab):
    return lab.folder("inbox")


@pytest.fixture
def address(lab, network, inbox):
    return start(lab, network, inbox, "receive", inbox)[1]


def body_of(message, **files):
    parts = [f'name="message"\r\n\r\n{message}']
    parts += [f'name="file"; filename="{name}"\r\n\r\n{text}' for name, text in files.items()]
    heads = (f"--e\r\nContent-Disposition: form-data; {part}\r\n" for part in parts)
    return ("".join(heads) + "--e--\r\n").encode()


def new_form(client, address):
    return re.search(r'action="([^"]+)"', client.get(address).decode())[1]


def send(client, address, path, body):
    with client.connect(address) as stream:
        stream.sendall(post_head(path, len(body)) + body)
        assert b"Received" in read_all(stream)


def names_in(inbox):
    """Without their tags, of which there must be just one."""
    names = [name for name in os.listdir(inbox) if not name.startswith(".")]
    assert len({name[:9] for name in names}) <= 1
    return sorted(name[9:] for name in names)


def open_form(lab, client, address, scripts=True):
    browser = Chromium(lab, f"--proxy-server=127.0.0.1:{client.http_port}", scripts=scripts)
    browser.open(f"http://{address}/")
    browser.await_focus("message")
    return browser


@pytest.mark.parametrize("deleted", [False, True])
def test_a_cut_tip_says_so_until_it_is_sent_again_and_is_then_one_tip(
    client, inbox, address, deleted
):
    form, body = new_form(client, address), body_of("a tip", first="1", second="2" * 999)
    with client.connect(address) as stream:
        stream.sendall(post_head(form, len(body)) + body[:-500])
        eventually(lambda: names_in(inbox) == ["first", "message.txt"])
    eventually(lambda: names_in(inbox) == ["INCOMPLETE.txt", "first", "message.txt"])
    for file in inbox.glob("[!.]*") if deleted else []:
        file.unlink()
    send(client, address, form, body)
    assert names_in(inbox) == ["first", "message.txt", "second"]


def test_a_fragment_may_be_deleted_while_its_tip_is_sent_again(client, inbox, address):
    form, body = new_form(client, address), body_of("a tip", first="1", second="2" * 999)
    with client.connect(address) as stream:
        stream.sendall(post_head(form, len(body)) + body[:-500])
        eventually(lambda: names_in(inbox) == ["first", "message.txt"])
    eventually(lambda: "INCOMPLETE.txt" in names_in(inbox))
    with client.connect(address) as stream:
        stream.sendall(post_head(form, len(body)) + body[:-500])
        eventually(lambda: json.loads(client.get(address, form))["done"] == len(body) - 500)
        time.sleep(1)
        for file in inbox.glob("[!.]*"):
            file.unlink()
        stream.sendall(body[-500:])
        assert b"Received" in read_all(stream)
    assert names_in(inbox) == ["first", "message.txt", "second"]


def test_a_second_tip_from_one_form_says_that_it_was_cut(client, inbox, address):
    """Chromium's Back brings the same copy of the form again."""
    form, body = new_form(client, address), body_of("more", first="1", second="2" * 999)
    send(client, address, form, body_of("a tip"))
    with client.connect(address) as stream:
        stream.sendall(post_head(form, len(body)) + body[:-500])
        eventually(lambda: "first" in names_in(inbox))
    eventually(lambda: "INCOMPLETE.txt" in names_in(inbox), "the note", 30)


def test_a_form_that_is_sent_twice_at_once_is_one_tip_and_another_form_is_another(
    client, inbox, address
):
    form, body = new_form(client, address), body_of("a tip", leak="1")
    clicks = [threading.Thread(target=send, args=(client, address, form, body)) for _ in range(4)]
    for click in clicks:
        click.start()
    for click in clicks:
        click.join()
    assert names_in(inbox) == ["leak", "message.txt"]
    send(client, address, form, body_of("a tip", leak="2"))
    assert names_in(inbox) == ["leak", "leak (2)", "message.txt"]
    send(client, address, new_form(client, address), body)
    assert len(os.listdir(inbox)) == 5


def test_a_form_that_lacks_its_end_is_told_to_choose_its_files_again(client, address):
    """Firefox sends that for a file which has grown since it was chosen."""
    body = body_of("a tip", notes="grown" * 9)[:-20]
    with client.connect(address) as stream:
        stream.sendall(post_head("/", len(body)) + body)
        assert b"choose it again" in read_all(stream)


def test_a_file_with_the_name_of_the_note_is_kept(client, inbox, address):
    send(client, address, "/", body_of("a tip", **{"INCOMPLETE.txt": "a draft"}))
    assert names_in(inbox) == ["file_INCOMPLETE.txt", "message.txt"]


def test_a_message_does_not_count_among_its_thousand_files(client, inbox, address):
    send(client, address, "/", body_of("a tip", **{f"f{n}": "x" for n in range(1000)}))
    assert len(names_in(inbox)) == 1001


@pytest.mark.parametrize("hangs_up", [False, True])
def test_files_from_a_page_that_has_stopped_asking_wait_for_the_requests_end(
    client, inbox, address, hangs_up
):
    body = body_of("a tip", first="1", second="2")
    files_at = body.index(b'name="file"')
    with client.connect(address) as stream:
        stream.sendall(post_head(new_form(client, address) + "/1", len(body)) + body[:files_at])
        eventually(lambda: names_in(inbox) == ["message.txt"])
        stream.sendall(body[files_at:])
        if not hangs_up:
            assert b"Received" in read_all(stream)
    kept = ["INCOMPLETE.txt"] if hangs_up else ["first", "message.txt", "second"]
    eventually(lambda: names_in(inbox) == sorted({*kept, "message.txt"}))


@needs_chromium
def test_closing_the_page_stops_a_file_that_is_on_its_way(lab, network, client, inbox):
    _, address = start(lab, network, inbox, "receive", inbox, "--bandwidth=50kB/s")
    photo = lab.folder("source") / "wrong.jpg"
    photo.write_bytes(os.urandom(700_000))
    browser = open_form(lab, client, address)
    browser.choose_files("input", [photo])
    browser.click("button")
    eventually(lambda: os.listdir(inbox), "the upload to begin")
    browser.evaluate("window.stop()")
    eventually(lambda: not list(inbox.glob(".incomplete-*")), "the upload to end", 120)
    assert not os.listdir(inbox)


@needs_chromium
def test_the_page_says_that_a_file_has_changed_or_that_the_drop_is_full(
    lab, network, client, inbox, address
):
    photo = lab.folder("source") / "photo.jpg"
    photo.write_bytes(bytes(1000))
    browser = open_form(lab, client, address)
    browser.choose_files("input", [photo])
    assert browser.evaluate("document.forms[0].file.files[0].size")["value"] == 1000
    photo.unlink()
    browser.click("button")
    eventually(lambda: "photo.jpg has changed" in browser.text())

    photo.write_bytes(bytes(10))
    browser.evaluate("document.forms[0].reset()")
    browser.choose_files("input", [photo])
    others = lab.client(network)
    for number in range(128):
        stream = lab.enter_context(others.connect(address, user=str(number)))
        stream.sendall(b"PUT /slow HTTP/1.1\r\nContent-Length: 99\r\n\r\npart")
    eventually(lambda: len(os.listdir(inbox)) == 128, "the other uploads to begin")
    browser.click("button")
    eventually(lambda: "Too many visitors" in browser.text())


@needs_chromium
def test_with_scripts_off_a_file_over_the_limit_is_refused_before_it_is_sent(
    lab, network, client, inbox
):
    """All of it would take over half an hour."""
    words = ["receive", inbox, "--max-size=1MB", "--bandwidth=100kB/s"]
    _, address = start(lab, network, inbox, *words)
    film = lab.folder("source") / "film"
    film.touch()
    os.truncate(film, 200_000_000)
    browser = open_form(lab, client, address, scripts=False)
    browser.choose_files("input", [film])
    browser.evaluate("document.forms[0].submit()")
    eventually(lambda: "That is too large" in browser.text(), "the refusal")


@known_issue
def test_with_scripts_off_a_file_is_not_kept_if_its_page_was_closed(client, inbox, address):
    body = body_of("", wrong="x" * 999)
    with client.connect(address) as stream:
        stream.sendall(post_head(new_form(client, address), len(body)) + body)
    time.sleep(3)
    with promised():
        assert not os.listdir(inbox)
