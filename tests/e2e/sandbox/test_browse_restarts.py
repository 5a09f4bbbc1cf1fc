"""A window of `browse` whose client is stopped or killed, and comes back."""

import queue
import shutil
import ssl
import subprocess
from contextlib import suppress

import pytest
from harness import BINARY, PATIENCE
from sandbox.test_browse_https_sites import wrapper

SMALL, LARGE = 3, 100 << 20
BROWSERS = ["chromium", "firefox-esr"]
# The first requests leave connections to be used again, on which a browser repeats anything.
PAGE = """<script>(async () => {
  await Promise.all(Array.from({length: 40}, (_, i) => fetch(`/part${i}`).then(it => it.text())));
  const outcome = await fetch("/pay", {method: "POST", body: new Blob([new Uint8Array(%d)])})
      .then(it => it.headers.get("Lanternhouse-Error") ?? "paid", () => "failed");
  while (!await fetch(`/outcome/${outcome}`).then(it => it.ok, () => false));
})()</script>"""
ANSWER = """HTTP/1.1 200 OK
Content-Type: text/html
Set-Cookie: __Host-session=1; Secure; Path=/
Content-Length: %d

%s"""


class Shop:
    """Its page pays at once. No payment is answered, or read past its start."""

    def __init__(self, lab, size, tls=None):
        self.page, self.tls = PAGE % size, tls
        self.payments, self.outcomes, self.over = [], queue.Queue(), queue.Queue()
        self.paying = queue.Queue()
        self.backend = lab.backend(self.serve)
        lab.callback(self.over.put, None)

    def serve(self, stream):
        if self.tls:
            stream = self.tls.wrap_socket(stream, server_side=True)
        with stream, stream.makefile("rb") as lines:
            while head := list(iter(lambda: lines.readline().decode().strip(), "")):
                path = head[0].split()[1]
                if path == "/pay":
                    self.payments.append(head)
                    lines.read(SMALL)
                    self.paying.put(None)
                    return self.over.get() if len(self.payments) == 1 else None
                if path.startswith("/outcome/"):
                    self.outcomes.put((path.removeprefix("/outcome/"), head))
                body = self.page if path == "/" else ""
                answer = ANSWER if path == "/" else "HTTP/1.1 200 OK\nContent-Length: %d\n\n%s"
                stream.sendall((answer % (len(body), body)).encode())


def pay_through_a_restart(lab, network, shop, name, how, flags=""):
    """What the page made of its payment, and the head of the request that says so."""
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    client = lab.client(network)
    scheme, port = ("https", 443) if shop.tls else ("http", 80)
    url = f"{scheme}://{lab.host(network, {port: shop.backend}).address}/"
    browser = wrapper(lab, name, f'exec {name} --headless {flags} "$@"')
    words = [BINARY, "browse", "--state", client.state, "--browser", browser, url]
    lab.callback(lab.enter_context(subprocess.Popen(words)).terminate)
    shop.paying.get(timeout=3 * PATIENCE)
    getattr(client, how)()
    client.start()
    outcome = shop.outcomes.get(timeout=3 * PATIENCE)
    assert len(shop.payments) == 1
    return outcome


@pytest.mark.parametrize("name", BROWSERS)
def test_a_form_is_in_doubt_when_the_client_is_killed(lab, network, name):
    outcome, head = pay_through_a_restart(lab, network, Shop(lab, SMALL), name, "kill")
    assert outcome == "in_doubt"
    assert "Cookie: __Host-session=1" in head, "the sign-in has not lasted"


@pytest.mark.parametrize("name, how", [("chromium", "kill"), ("firefox-esr", "stop")])
def test_an_upload_that_the_clients_end_cuts_is_not_sent_again(lab, network, name, how):
    outcome, _ = pay_through_a_restart(lab, network, Shop(lab, LARGE), name, how)
    assert outcome == "incomplete"


def test_a_form_over_https_is_not_sent_again(lab, network):
    pem = lab.folder("tls") / "both.pem"
    words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=shop".split()
    subprocess.run([*words, "-keyout", pem, "-out", pem], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    shop, flags = Shop(lab, SMALL, tls), "--ignore-certificate-errors"
    assert pay_through_a_restart(lab, network, shop, "chromium", "kill", flags)[0] == "failed"


@pytest.mark.parametrize("name", BROWSERS)
def test_a_refusal_of_an_upload_is_shown_and_stops_it(lab, network, client, name):
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    counts, outcomes = queue.Queue(), queue.Queue()

    def serve(stream):
        head, count = stream.recv(4096), 0
        if b"/outcome/" in head:
            outcomes.put(head.split()[1])
        if b"POST /pay" not in head:
            page = (PAGE % LARGE).replace('"paid"', "it.status")
            return stream.sendall((ANSWER % (len(page), page)).encode())
        stream.sendall(b"HTTP/1.1 413 Too large\r\nContent-Length: 0\r\n\r\n")
        with suppress(ConnectionError):
            while block := stream.recv(1 << 20):
                count += len(block)
        counts.put(count)

    address = lab.host(network, {80: lab.backend(serve)}).address
    browser = wrapper(lab, name, f'exec {name} --headless "$@"')
    words = [BINARY, "browse", "--state", client.state, "--browser", browser, address]
    lab.callback(lab.enter_context(subprocess.Popen(words)).terminate)
    assert outcomes.get(timeout=3 * PATIENCE) == b"/outcome/413"
    assert counts.get(timeout=PATIENCE) < LARGE / 4 and counts.empty()
