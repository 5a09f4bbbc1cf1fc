"""A form over https:// in `browse`, whose server closes the connection behind it."""

import hashlib
import queue
import shutil
import ssl
import subprocess
import time
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE, known_issue, promised
from sandbox.test_browse_https_sites import wrapper

BROWSERS = ["chromium", "firefox-esr"]
# The first requests leave connections to be used again, on which a browser repeats anything.
PAGE = b"""<link rel=icon href="data:,"><script>(async () => {
  const post = body => fetch("/", {method: "POST", body});
  await Promise.all(Array.from({length: 12}, () => post("warm").then(it => it.text())));
  // An upload can have the size of any of TLS's or HTTP/2's own records.
  const outcome = await post(new Blob(["pay".padEnd(16)]))
    .then(it => it.text()).then(it => it.length, () => "failed");
  while (!await post(`outcome ${outcome}`).then(it => it.ok, () => false));
})()</script>"""
DATA, HEADERS, SETTINGS, UNKNOWN = 0, 1, 4, 0xEE
END_STREAM = ACK = 1
END_HEADERS = 4


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def http1_requests(stream):
    """The body of each, and how to answer it."""

    def answer(page, status=200):
        head = b"HTTP/1.1 %d So\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n"
        stream.sendall(head % (status, len(page)) + page)

    with stream.makefile("rb") as lines:
        while head := list(iter(lambda: lines.readline().lower().strip(), b"")):
            sizes = [line.split()[1] for line in head if line.startswith(b"content-length:")]
            yield lines.read(int(sizes[0]) if sizes else 0), answer


def http2_requests(stream):
    def answer(page):
        html = b"\x88\x0f\x10\x09text/html"
        head = frame(HEADERS, END_HEADERS, number, html)
        stream.sendall(head + frame(DATA, END_STREAM, number, page))

    bodies = {}
    with stream.makefile("rb") as frames:
        frames.read(24)
        stream.sendall(frame(SETTINGS, 0, 0) + frame(SETTINGS, ACK, 0))
        while len(head := frames.read(9)) == 9:
            payload, number = frames.read(int.from_bytes(head[:3])), int.from_bytes(head[5:])
            if head[3] == DATA:
                bodies[number] = bodies.get(number, b"") + payload
            if head[3] in (DATA, HEADERS) and head[4] & END_STREAM:
                yield bodies.get(number, b""), answer


@pytest.fixture(scope="module")
def certificate(shared_lab):
    folder = shared_lab.folder("tls")
    words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=shop -keyout key -out cert"
    subprocess.run(words.split(), check=True, capture_output=True, cwd=folder)
    return folder / "cert", folder / "key"


def trusting(lab, name, address, certificate):
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    if name == "chromium":
        return wrapper(lab, name, 'exec chromium --headless --ignore-certificate-errors "$@"')
    digest = hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate.read_text())).digest()
    line = f"{address}:443:\tOID.2.16.840.1.101.3.4.2.1\t{digest.hex(':').upper()}\t"
    trust = f'echo "{line}" > "$3/cert_override.txt"'
    return wrapper(lab, name, f'{trust}\nexec {name} --headless "$@"')


@pytest.fixture
def pay(lab, network, client, certificate):
    """`fail` deals with the first payment. It gives the count of them, and what the page saw."""

    def pay(name, fail, protocol="http/1.1"):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(*certificate)
        tls.set_alpn_protocols([protocol])
        requests = http2_requests if protocol == "h2" else http1_requests
        payments, outcomes = [], queue.Queue()

        def serve(plain):
            with tls.wrap_socket(plain, server_side=True) as stream:
                for body, answer in requests(stream):
                    if body.startswith(b"pay"):
                        payments.append(body)
                        if len(payments) == 1:
                            return fail(stream, answer)
                    if body.startswith(b"outcome"):
                        outcomes.put(body.split()[1].decode())
                    answer(b"" if body else PAGE)

        address = lab.host(network, {443: lab.backend(serve)}).address
        browser = trusting(lab, name, address, certificate[0])
        words = ["browse", "--state", client.state, "--browser", browser, f"https://{address}/"]
        lab.callback(lab.enter_context(subprocess.Popen([BINARY, *words])).terminate)
        outcome = outcomes.get(timeout=3 * PATIENCE)
        return len(payments), outcome

    return pay


def close_in_good_order(stream, _answer):
    stream.setblocking(False)
    with suppress(ssl.SSLWantReadError):
        stream.unwrap()


def die_behind_other_frames(stream, _answer):
    time.sleep(0.5)
    stream.sendall(frame(UNKNOWN, 0, 0, bytes(1000)))


def close_behind_other_frames(stream, answer):
    die_behind_other_frames(stream, answer)
    close_in_good_order(stream, answer)


def answer_in_two_records(stream, _answer):
    stream.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n")
    stream.sendall(b"OK")


def answer_up_to_the_end(stream, _answer, size=2000):
    stream.sendall(b"HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\n" + b"x" * size)


def answer_up_to_the_alert(stream, answer):
    answer_up_to_the_end(stream, answer, size=2)
    close_in_good_order(stream, answer)


@pytest.mark.parametrize("name", BROWSERS)
def test_a_whole_answer_stands_though_its_server_dies_at_once(pay, name):
    assert pay(name, lambda _stream, answer: answer(bytes(1000)), "h2") == (1, "1000")


@pytest.mark.parametrize(
    "answer, size",
    [(answer_in_two_records, "2"), (answer_up_to_the_alert, "2"), (answer_up_to_the_end, "2000")],
)
def test_no_answer_is_taken_for_a_record_of_another_kind(pay, answer, size):
    assert pay("chromium", answer) == (1, size)


@known_issue
def test_a_tiny_answer_may_run_up_to_an_end_with_no_alert(pay):
    outcome = pay("chromium", lambda stream, answer: answer_up_to_the_end(stream, answer, size=2))
    with promised():
        assert outcome == (1, "2")


@known_issue
@pytest.mark.parametrize("name", BROWSERS)
def test_a_server_that_closes_in_good_order_gets_a_form_once(pay, name):
    payments, _ = pay(name, close_in_good_order)
    with promised():
        assert payments == 1


@known_issue
@pytest.mark.parametrize("fail", [die_behind_other_frames, close_behind_other_frames])
def test_a_server_that_ends_behind_other_answers_gets_a_form_once(pay, fail):
    payments, _ = pay("chromium", fail, "h2")
    with promised():
        assert payments == 1


@known_issue
def test_a_server_that_answers_chromium_with_408_gets_a_form_once(pay):
    payments, _ = pay("chromium", lambda _stream, answer: answer(b"", 408))
    with promised():
        assert payments == 1
