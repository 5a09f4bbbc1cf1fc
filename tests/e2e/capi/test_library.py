"""liblanternhouse.so and its Python package. test_package.py has the installed ones."""

import os
import re
import select
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import BINARY, PATIENCE, eventually, read_all
from harness.apps import LIBRARY, is_sanitized, python_check, run_app
from harness.delivery import narrow_listener
from harness.known import known_issue, promised
from harness.program import ROOT
from guard.test_anonymity import address_forms, files_holding

HEADER = (ROOT / "src/capi/lanternhouse.h").read_text()
# Another build's, such as one with ThreadSanitizer.
CHECKS = os.environ.get("LIBRARY_CHECKS", BINARY.parent / "tests/library_checks")


@pytest.mark.parametrize("group", ["Streams", "Keys", "Misuse"])
def test_the_c_interface(lab, network, group):
    output = run_app(lab.folder("app"), network.file, [CHECKS, f"--gtest_filter={group}*"])
    assert re.search(r"PASSED +\] [1-9]", output)


def test_asyncio_streams(lab, network):
    python_check(lab.folder("app"), network.file, "streams")


def test_sendfile_keeps_the_order_and_confirms_nothing_unread(lab, network):
    python_check(lab.folder("app"), network.file, "sendfile")


def test_both_ends_of_a_stream_start_tls(lab, network):
    python_check(lab.folder("app"), network.file, "tls")


def test_a_python_reader_resumes_what_it_paused_as_tls_started(lab, network):
    python_check(lab.folder("app"), network.file, "pause_before_tls_has_started")


@pytest.mark.parametrize("check", ["close_behind_tls", "close_at_once"])
def test_a_closing_python_node_tells_whether_all_was_read(lab, network, check):
    python_check(lab.folder("app"), network.file, check)


@pytest.mark.parametrize("unread", [0, 2])
def test_a_closing_python_node_excuses_only_an_unread_tls_alert(lab, network, unread):
    python_check(lab.folder("app"), network.file, "unread_alert", unread)


def accept_tls(listener):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    tls.set_ciphers("AECDH+AES:@SECLEVEL=0")
    return tls.wrap_socket(listener.accept()[0], True, suppress_ragged_eofs=False)


@pytest.mark.parametrize("impatient", ["node", "timeout", "greeting"])
def test_a_slow_backend_gets_the_end_of_a_python_tls_upload(lab, network, impatient):
    """It reads once the node has closed, or TLS has given up: for time, or at its greeting."""
    folder, size = lab.folder("app"), 60_000
    listener, target = narrow_listener(lab)
    words = ["upload_under_tls", lab.host(network, {7: target}).address, size, impatient]
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        program = pool.submit(python_check, folder, network.file, *words)
        stack.callback((folder / "done").touch)
        stream = accept_tls(listener)
        stack.enter_context(stream).settimeout(PATIENCE)
        eventually((folder / "closed").exists)
        if impatient == "greeting":
            stream.sendall(b"220 hello\n")
        eventually((folder / "read").exists)
        assert len(read_all(stream)) == size
        # The end beneath TLS.
        assert socket.socket.recv(stream, 1) == b""
        if impatient != "node":
            stream.unwrap()
    program.result()


def test_a_greeting_does_not_cut_a_long_python_tls_upload(lab, network):
    size = 20_000_000
    received = int(python_check(lab.folder("app"), network.file, "greeting_meets_tls_upload", size))
    assert received == size


@pytest.mark.parametrize("reader", ["visitor", "service"])
def test_a_python_reader_gets_all_that_came_before_a_reset(lab, network, reader):
    python_check(lab.folder("app"), network.file, "read_before_a_reset", reader)


@known_issue
def test_a_python_tls_message_that_is_read_late_without_its_alert_is_no_loss(lab, network):
    folder = lab.folder("app")
    listener, target = narrow_listener(lab)
    words = ["late_tls_reader", lab.host(network, {7: target}).address]
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        program = pool.submit(python_check, folder, network.file, *words)
        stack.callback((folder / "read").touch)
        stream = lab.enter_context(accept_tls(listener))
        # The alert comes with the stream's end.
        ended = select.poll()
        ended.register(stream, select.POLLRDHUP)
        assert ended.poll(PATIENCE * 1000)
        assert stream.recv(5) == b"order"
    verdict = program.result()
    with promised():
        assert verdict == "True\n"


def test_a_python_tls_services_answer_outlasts_a_pause(lab, network):
    python_check(lab.folder("app"), network.file, "paused_tls_visitor", 20_000_000)


def test_a_python_write_after_tls_has_closed_is_told(lab, network):
    python_check(lab.folder("app"), network.file, "write_after_tls")


@pytest.mark.parametrize("size, end", [(1000, "whole"), (300_000, "whole"), (300_000, "cut")])
def test_a_failed_python_write_is_told_and_drops_no_whole_answer(lab, network, size, end):
    python_check(lab.folder("app"), network.file, "late_write", size, end)


def test_a_flush_keeps_up_with_a_writer_and_a_closing_node_sends_the_rest(lab, network):
    python_check(lab.folder("app"), network.file, "endings")


@pytest.mark.parametrize("call", ["flush", "write"])
def test_a_reset_loses_what_is_written_after_it_and_nothing_that_was_read(lab, network, call):
    python_check(lab.folder("app"), network.file, "after_a_reset", call)


def test_what_a_python_service_has_only_buffered_is_not_confirmed(lab, network):
    python_check(lab.folder("app"), network.file, "read_ahead")


def test_a_listener_takes_a_whole_backlog_with_few_files_and_is_then_busy(lab, network):
    python_check(lab.folder("app"), network.file, "backlog")


def test_a_nodes_close_closes_the_streams_that_nobody_reads(lab, network):
    python_check(lab.folder("app"), network.file, "unwatched")


def test_a_log_that_nobody_reads_stops_no_node(lab, network):
    python_check(lab.folder("app"), network.file, "full_log")


def test_it_takes_no_signal_port_or_process_and_lets_its_application_exit(lab, network):
    python_check(lab.folder("app"), network.file, "manners")


def test_each_of_many_contacts_and_a_stranger_is_identified(lab, network):
    folder = lab.folder("app")
    # Either is more than a private service can list.
    count = 200 if is_sanitized() else 1000
    address = python_check(folder, network.file, "contacts", count).strip()
    assert files_holding(address_forms(address), folder) == []
    assert list(folder.glob("visitor/client/keys/*.client"))
    assert not list(folder.glob(f"**/*{address[:16]}*"))


def test_it_exports_what_its_header_declares_and_nothing_else():
    symbols = subprocess.check_output(["nm", "-Dj", "--defined-only", LIBRARY], text=True)
    assert set(symbols.split()) == set(re.findall(r"^\S.* (lh_\w+)\(", HEADER, re.M))


def test_the_header_and_the_python_package_have_every_documented_error():
    in_c = dict(re.findall(r"^  LH_(\w+) = (-\d+)", HEADER, re.M))
    in_python = (ROOT / "python/lanternhouse/errors.py").read_text()
    assert dict(re.findall(r"^    (\w+) = (-\d+)", in_python, re.M)) == in_c
    documented = re.findall(r"^\| `(\w+)` \| `\w\w`", (ROOT / "docs/errors.md").read_text(), re.M)
    assert {name.lower() for name, number in in_c.items() if int(number) <= -100} == set(documented)
