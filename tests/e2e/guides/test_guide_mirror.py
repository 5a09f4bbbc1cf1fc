"""docs/guides/mirror.md, with nginx in front of an HTTPS site that names itself in every way."""

import base64
import gzip
import json
import os
import shlex
import socket
import ssl
import subprocess
import tempfile
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from socketserver import BaseRequestHandler, UDPServer
from types import SimpleNamespace

import pytest
from guides.test_guide_newsroom import start_nginx
from guides.test_guide_visiting import headless
from harness import BINARY, Host, Lab, eventually
from harness.chromium import Chromium
from harness.guides import Guide
from harness.servers import running

WWW, STATIC = "https://www.example.org", "https://static.example.org"
DOT = base64.b64decode("R0lGODlhAQABAIAAAAAAAP///ywAAAAAAQABAAACAUwAOw==")
FRONT = f"""<!doctype html><link rel=preconnect href={STATIC}>
<link rel=stylesheet href=//static.example.org/site.css><script src={STATIC}/site.js></script>
<img src=https://example.org/apex.gif><img src=http://www.example.org/plain.gif>
<img src=https://ads.example.net/advert.gif><script>document.title = "injected"</script>
<form method=post action={WWW}/login></form><script nonce=abc>onload = logIn</script>"""
SCRIPT = f"""async function logIn() {{
  const {{image}} = await (await fetch("{STATIC}/list.json")).json();
  await Object.assign(new Image(), {{src: image}}).decode();
  await fetch("https:/" + "/www.example" + ".org/built").catch(() => null);
  if (!document.title) document.forms[0].submit();
}}"""
PAGES = {
    "www.example.org/": ("text/html", FRONT),
    "www.example.org/account": ("text/html", "Welcome"),
    "static.example.org/site.js": ("text/javascript", SCRIPT),
    "static.example.org/site.css": ("text/css", f"html {{background: url({STATIC}/back.gif)}}"),
    "static.example.org/list.json": (
        "application/json",
        json.dumps({"image": f"{WWW}/listed.gif"}).replace("/", r"\/"),
    ),
}
DATA = json.dumps([f"{WWW}/story/{number}" for number in range(5000)])
OTHERS = [f"{WWW}.uk/x", "//example.org-news.test/", f"https://archive.test/2020/{WWW}/story"]
OTHERS += [f"https://social.test/share{key}={WWW}/" for key in ("?url", "?u", "?a=1&amp;url")]
OTHERS += [OTHERS[2].replace("/", "\\/")]
FILES = {
    "www.example.org/data.json": ("application/json", DATA),
    "www.example.org/data.bin": ("application/octet-stream", DATA),
    "www.example.org/feed": ("text/xml", " ".join([WWW, f"{WWW}:443/", *OTHERS])),
}
IMAGES = {f"www.example.org/{name}.gif" for name in ("apex", "plain", "listed")}
HEADERS = {
    "Access-Control-Allow-Origin": WWW,
    "Alt-Svc": 'h2="www.example.org:443"',
    "Content-Security-Policy": f"default-src {WWW} {STATIC}; script-src {STATIC} 'nonce-abc'; "
    "upgrade-insecure-requests",
    "Content-Security-Policy-Report-Only": f"default-src 'none'; report-uri {WWW}/reports",
    "Link": f"<{STATIC}>; rel=preconnect",
    "Strict-Transport-Security": "max-age=999",
}


class OrdinarySite(BaseHTTPRequestHandler):
    def answer(self, status, headers, body=b""):
        self.send_response(status)
        if "gzip" in self.headers.get("Accept-Encoding", ""):
            headers, body = headers | {"Content-Encoding": "gzip"}, gzip.compress(body)
        for name, value in (HEADERS | headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        place = self.headers["Host"] + self.path
        self.server.seen[place] = self.headers.get("Cookie")
        kind, text = (PAGES | FILES).get(place, ("image/gif", None))
        headers, body = {"Content-Type": kind}, text.encode() if text else DOT
        if wanted := self.headers["Range"]:
            first = int(wanted.removeprefix("bytes=").removesuffix("-"))
            headers["Content-Range"] = f"bytes {first}-{len(body) - 1}/{len(body)}"
            return self.answer(206, headers, body[first:])
        self.answer(200, headers, body)

    def do_DELETE(self):
        self.answer(303, {"Location": self.headers["To"]})

    def do_PUT(self):
        size = len(self.rfile.read(int(self.headers["Content-Length"])))
        self.answer(200, {"Partners": "x" * 20_000}, b"%d" % size)

    def do_POST(self):
        if (self.headers["Origin"], self.headers["Referer"]) != (WWW, WWW + "/"):
            return self.answer(403, {})
        cookie = "login=1; Domain=.example.org; Path=/; Secure; HttpOnly"
        self.answer(303, {"Location": f"{WWW}/account", "Set-Cookie": cookie})

    def log_message(self, *_):
        pass


class NameServer(BaseRequestHandler):
    """It finds every name at the server's `found`, for a second."""

    def handle(self):
        query, port = self.request
        end = query.index(0, 12) + 5
        wanted = query[end - 3] == 1
        record = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4" + socket.inet_aton(self.server.found)
        head = query[:2] + b"\x81\x80\0\1\0" + bytes([wanted]) + bytes(4)
        port.sendto(head + query[12:end] + record * wanted, self.client_address)


def serve(lab, server):
    threading.Thread(target=lab.enter_context(server).serve_forever, daemon=True).start()
    lab.callback(server.shutdown)
    return server


@pytest.fixture(scope="module")
def mirror(tmp_path_factory, network):
    with Lab(tmp_path_factory.mktemp("mirror")) as lab:
        root = Path(lab.enter_context(tempfile.TemporaryDirectory()))
        root.chmod(0o755)
        (root / "run").mkdir()
        make = "openssl req -x509 -newkey ed25519 -nodes -keyout key -out cert -subj /CN=example"
        make += " -addext subjectAltName=DNS:*.example.org"
        subprocess.run(make.split(), cwd=root, check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(root / "cert", root / "key")

        def start_site(address, port):
            site = ThreadingHTTPServer((address, port), OrdinarySite)
            site.socket, site.seen = context.wrap_socket(site.socket, server_side=True), {}
            names.found = address
            return serve(lab, site)

        names = serve(lab, UDPServer(("127.0.0.1", 0), NameServer))
        site = start_site("127.0.0.1", 0)

        words = {"/etc/ssl/certs/ca-certificates.crt": root / "cert"}
        words |= {path: f"{root}{path}" for path in ("/etc/", "/run/")}
        words["https://$site;"] = f"https://$site:{site.server_port};"
        words["resolver 127.0.0.1"] = f"resolver 127.0.0.1:{names.server_address[1]}"
        guide = Guide("mirror.md", root, words)
        start_nginx(lab, root, guide.write("nginx"), "mirror")
        command = [*shlex.split(guide.take("The host"))[1:], "--network", network.file]
        host = lab.own(Host(lab.folder("host"), command))
        assert not guide.untaken()
        move = partial(start_site, port=site.server_port)
        yield SimpleNamespace(address=host.address, seen=site.seen, names=names, move=move)


def assert_logs_in(mirror):
    assert eventually(lambda: mirror.seen.get("www.example.org/account"), "the login") == "login=1"
    wanted = {*PAGES, *IMAGES, "static.example.org/back.gif"}
    eventually(lambda: wanted <= set(mirror.seen), "every part of the page")


def test_the_mirror_works_in_browse(lab, client, mirror):
    mirror.seen.clear()
    words = ["browse", mirror.address, "--state", client.state]
    env = os.environ | {"XDG_RUNTIME_DIR": lab.enter_context(tempfile.TemporaryDirectory())}
    with running(BINARY, *words, "--browser", headless(lab.folder("bin"), "firefox-esr"), env=env):
        assert_logs_in(mirror)


def test_no_request_escapes_from_a_browser_that_could_reach_the_ordinary_site(lab, client, mirror):
    mirror.seen.clear()
    escapes = []
    trap = lab.backend(escapes.append).target
    browser = Chromium(
        lab,
        f"--proxy-server=127.0.0.1:{client.http_port}",
        "--proxy-bypass-list=*example.org;*example.net",
        f"--host-resolver-rules=MAP *example.org {trap}, MAP *example.net {trap}",
        f"--unsafely-treat-insecure-origin-as-secure=http://{mirror.address}",
        scripts=True,
    )
    browser.open(f"http://{mirror.address}/")
    assert_logs_in(mirror)
    eventually(lambda: browser.text() == "Welcome")
    assert browser.evaluate("location.host")["value"] == mirror.address and not escapes
    browser.open(WWW)
    eventually(lambda: escapes, "the trap to count")


def test_another_sites_form_stays_another_sites(client, mirror):
    def status(origin):
        words = ["-d", "", "-H", f"Origin: {origin}", "-e", f"{origin}/", "-w", "%{http_code}"]
        return client.curl(f"http://{mirror.address}/login", *words).stdout

    assert status(f"http://{mirror.address}") == b"303"
    assert status(f"http://{mirror.address}.other.lantern") == b"403"


@pytest.mark.parametrize("name", ["data.json", "data.bin"])
def test_a_resumed_download_is_whole_or_fails(lab, client, mirror, name):
    whole, part = client.get(mirror.address, f"/{name}"), lab.folder("reader") / name
    part.write_bytes(whole[:50_000])
    resumed = client.curl(f"http://{mirror.address}/{name}", "--fail", "-C", "-", "-o", part)
    assert part.read_bytes() == (whole[:50_000] if resumed.returncode else whole)
    assert resumed.returncode == 0 or whole != DATA.encode()


def test_links_to_other_sites_stay_as_they_are(client, mirror):
    links = client.get(mirror.address, "/feed").decode().split()
    assert links == [f"http://{mirror.address}", f"http://{mirror.address}/", *OTHERS]


@pytest.mark.parametrize("given, rest", [(":443/new", "/new"), ("#a", "#a")])
def test_a_redirect_in_any_form_stays_on_the_mirror(client, mirror, given, rest):
    head = client.get(mirror.address, "/", "-i", "-X", "DELETE", "-H", f"To: {WWW}{given}")
    assert f"Location: http://{mirror.address}{rest}\r\n" in head.decode()


def test_a_large_upload_and_a_large_head_pass(lab, client, mirror):
    photo = lab.folder("reader") / "photo"
    photo.write_bytes(bytes(2_000_000))
    assert client.get(mirror.address, "/photo", "-T", photo) == b"2000000"


def test_it_follows_the_site_to_a_new_address(client, mirror):
    moved = mirror.move("127.0.0.2")
    try:
        eventually(lambda: client.get(mirror.address) and moved.seen, "a request at the new one")
    finally:
        mirror.names.found = "127.0.0.1"
    mirror.seen.clear()
    eventually(lambda: client.get(mirror.address) and mirror.seen, "a request at the old one")
