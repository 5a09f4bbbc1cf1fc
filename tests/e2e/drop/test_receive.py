"""`receive` answers 200 only if all that was sent is stored as it was meant."""

import fcntl
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, read_all, run
from harness.drops import after, start, status_of, through_fuse
from harness.scenarios import needs_namespaces
from daemon.test_failed_writes import failing


@pytest.fixture
def inbox(lab):
    return lab.folder("inbox")


@pytest.fixture
def address(lab, network, inbox):
    return start(lab, network, inbox, "receive", inbox)[1]


def form(*parts):
    """curl's options for parts, each of which is the end of a head and what follows it."""
    body = "".join(f"--e\r\nContent-Disposition: form-data; {part}" for part in parts) + "--e--"
    return "-H", "Content-Type: multipart/form-data; boundary=e", "--data-binary", body


def take(inbox):
    files = {file.name: file.read_text() for file in inbox.iterdir()}
    for name in files:
        (inbox / name).unlink()
    return files


def test_every_part_with_content_is_stored(client, inbox, address):
    heads = {
        "notes": 'name="f"; filename="notes\\"',
        "é.txt": "filename*=utf-8''%C3%A9.txt",
        "ü.pdf": "name=f[]; filename=ü.pdf",
        "note": 'name="note"',
        "upload": 'filename=""',
    }
    parts = [f"{head}\r\n\r\n{name}\r\n" for name, head in heads.items()]
    assert status_of(client, address, "/", *form(*parts, 'filename=""\r\n\r\n\r\n')) == 200
    assert take(inbox) == {name: name for name in heads}


def test_an_empty_file_does_not_swallow_the_next(client, inbox, address):
    parts = form('filename="empty"\r\n\r\n', 'filename="tip"\r\n\r\nthe tip\r\n')
    for method in ("POST", "PUT"):
        assert status_of(client, address, "/", "-X", method, *parts) == 200
        assert take(inbox) == {"empty": "", "tip": "the tip"}


def test_a_file_that_holds_the_closing_boundary_is_not_kept_in_part(client, inbox, address):
    assert status_of(client, address, "/", *form('filename="a"\r\n\r\none\r\n--e--two\r\n')) == 400
    assert take(inbox) == {}


def test_names_in_a_form_are_made_harmless(client, inbox, address):
    names = ("tip\x01.txt", "C:\\Users\\Sender\\report.pdf")
    parts = [f'filename="{name}"\r\n\r\nx\r\n' for name in names]
    assert status_of(client, address, "/", *form(*parts)) == 200
    assert status_of(client, address, "/a%f4%90%80%80.txt", "-X", "PUT", "-d", "x") == 200
    assert set(take(inbox)) == {"tip_.txt", "report.pdf", "a_.txt"}


def test_an_upload_by_another_method_is_refused(client, inbox, address):
    for method in ("post", "PATCH", "GET"):
        assert status_of(client, address, "/", "-X", method, "-d", "the tip") == 501
    assert take(inbox) == {}


def test_a_coded_upload_is_refused(lab, client, inbox, address):
    file = lab.folder("sender") / "report"
    file.write_text("é")
    for way in (
        ["-F", f"f=@{file};encoder=base64"],
        ["-F", f"f=@{file};encoder=quoted-printable"],
        ["-F", f"f=@{file},{file}"],
        ["-T", file, "-H", "Transfer-Encoding: gzip, chunked"],
        ["-T", file, "-H", "Content-Encoding: gzip"],
    ):
        assert status_of(client, address, "/", *way) == 415
    assert take(inbox) == {}
    assert status_of(client, address, "/", "-F", f"f=@{file};encoder=binary") == 200
    assert take(inbox) == {"report": "é"}


@pytest.mark.parametrize("replaced", [True, False])
def test_the_inbox_is_put_aside_during_an_upload(client, inbox, address, replaced):
    aside = inbox.with_name("monday")
    with client.connect(address) as stream:
        stream.sendall(b"PUT /tip HTTP/1.1\r\nContent-Length: 8\r\n\r\nhalf")
        eventually(lambda: os.listdir(inbox), "the upload to begin")
        inbox.rename(aside)
        if replaced:
            inbox.mkdir()
        stream.sendall(b"more")
        assert read_all(stream).split()[1] == (b"200" if replaced else b"500")
    assert take(aside) == {}
    assert not replaced or take(inbox) == {"tip": "halfmore"}


@needs_namespaces
def test_an_inbox_that_cannot_be_synced_is_refused_at_the_start(lab, network, inbox):
    inbox.chmod(0o300)
    ordinary = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    words = ["receive", inbox, "--network", network.file, "--state", lab.folder("state")]
    assert "read and write" in run(*words, prefix=ordinary, status=2, timeout=60).stderr


@needs_namespaces
def test_a_form_of_empty_files_leaves_the_disks_table_its_reserve(lab, network, client, inbox):
    mount = after(f"mount -t tmpfs -o size=1g,nr_inodes=4100 tmpfs {inbox}")
    daemon, address = start(lab, network, inbox, "receive", inbox, prefix=mount)
    assert status_of(client, address, "/", *form(*['filename="x"\r\n\r\n\r\n'] * 50)) == 507
    assert len(os.listdir(f"/proc/{daemon.pid}/root{inbox}")) == 4


@needs_namespaces
def test_a_file_system_that_reports_no_size_takes_uploads(lab, network, client, inbox):
    mount = after(f"mount -t ramfs ramfs {inbox}")
    _, address = start(lab, network, inbox, "receive", inbox, prefix=mount)
    assert status_of(client, address, "/", "-T", __file__) == 200


@needs_namespaces
def test_a_stated_length_does_not_measure_the_free_disk(lab, network, client, inbox):
    mount = after(f"mount -t tmpfs -o size=257m tmpfs {inbox}")
    _, address = start(lab, network, inbox, "receive", inbox, prefix=mount)
    for size in (1, 10**9):
        with client.connect(address) as stream:
            head = b"PUT /x HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            stream.sendall(head % size)
            assert stream.makefile("rb").readline() == b"HTTP/1.1 100 Continue\r\n"
    large = lab.folder("sender") / "large"
    large.write_bytes(bytes(2 << 20))
    assert status_of(client, address, "/", "-T", large) == 507


def test_a_file_system_that_takes_no_flags_in_a_rename(lab, network, client, inbox):
    stick = through_fuse(lab, inbox)
    _, address = start(lab, network, inbox, "receive", stick)
    for text in ("one", "two"):
        assert status_of(client, address, "/tip", "-X", "PUT", "-d", text) == 200
    assert take(inbox) == {"tip": "one", "tip (2)": "two"}
    assert len({run("service", "key", "tips", "--state", stick).stdout for _ in range(2)}) == 1


def receive_with_no_links(lab, network, inbox, *more):
    poor = [*failing("fsync,renameat2", inbox, "error=EINVAL"), "--inject=linkat:error=EPERM", "-D"]
    return start(lab, network, inbox, "receive", inbox, prefix=[*map(str, poor), *more])[1]


def is_locked(folder):
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False


def test_with_no_links_a_file_that_another_program_makes_is_kept(lab, network, client, inbox):
    address = receive_with_no_links(lab, network, inbox, "--inject=renameat:delay_enter=3s")
    assert status_of(client, address, "/.upload/one", *form('filename="tip"\r\n\r\n1\r\n')) == 200
    [first] = take(inbox)
    # The form's next file would get that very name.
    (inbox / first).write_text("earlier")
    with ThreadPoolExecutor() as pool:
        second = form('filename="tip"\r\n\r\n2\r\n')
        sent = pool.submit(status_of, client, address, "/.upload/one", *second)
        eventually(lambda: is_locked(inbox), "the rename")
        time.sleep(0.5)
        with open(inbox / "tip", "x") as file:
            file.write("meanwhile")
    assert sent.result() == 200
    assert take(inbox) == {first: "earlier", f"{first} (2)": "2", "tip": "meanwhile"}


def test_with_no_links_a_job_that_collects_the_inbox_loses_nothing(lab, network, client, inbox):
    """As `mv` to another disk does, it copies a file and deletes it a little later."""
    address = receive_with_no_links(lab, network, inbox, "--inject=renameat:delay_enter=3s")
    with client.connect(address) as stream:
        stream.sendall(b"PUT /tip HTTP/1.1\r\nContent-Length: 4\r\n\r\nsent")
        [seen] = eventually(lambda: list(inbox.glob("[!.]*")), "a file")
        copy = seen.read_text()
        assert read_all(stream).startswith(b"HTTP/1.1 200")
    assert copy == "sent"


def test_with_no_links_no_file_of_one_tip_replaces_another(lab, network, client, inbox):
    address = receive_with_no_links(lab, network, inbox, "--inject=renameat:delay_enter=1s")
    with ThreadPoolExecutor() as pool:
        forms = (form(f'filename="message.txt"\r\n\r\n{text}\r\n') for text in "123")
        sent = [pool.submit(status_of, client, address, "/.upload/one", *it) for it in forms]
    assert [it.result() for it in sent] == [200] * 3
    files = take(inbox)
    assert sorted(files.values()) == ["1", "2", "3"] and not any("-message" in it for it in files)


def test_a_file_system_with_no_links_and_no_sync_of_a_folder(lab, network, client, inbox):
    address = receive_with_no_links(lab, network, inbox)
    for text in ("one", "two"):
        assert status_of(client, address, "/tip", "-X", "PUT", "-d", text) == 200
    files = take(inbox)
    assert sorted(files.values()) == ["one", "two"]
    assert all(re.fullmatch(r"[0-9a-f]{8}-tip", name) for name in files)
