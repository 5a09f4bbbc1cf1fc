"""`share` with the programs that people download with."""

import email
import mmap
import os
import shutil
import subprocess
import tempfile
import wave
from pathlib import Path

import pytest
from harness import eventually, known_issue, promised, read_exactly, run
from harness.chromium import Chromium
from harness.drops import link_to, start, status_of
from harness.scenarios import needs_namespaces

pytestmark = needs_namespaces
REPORT = os.urandom(12_000_001)
ODD_NAMES = ["<b>é & \"x\" #1.txt", "100% a+b;c=d", "a:b", "old.0123456789ab.pdf", "why?.txt"]


@pytest.fixture
def folder(lab):
    return lab.folder("files")


@pytest.fixture
def home(lab):
    return lab.folder("visitor")


@pytest.fixture
def address(lab, network, folder):
    (folder / "report.pdf").write_bytes(REPORT)
    return start(lab, network, folder, "share", "report.pdf")[1]


@pytest.fixture
def fetch(lab, client, home):
    """Runs a command in `home`, with a URL in place of {}, and gives its status."""

    def in_home(command, url):
        if not shutil.which(command.split()[0]):
            pytest.skip(f"{command.split()[0]} is not installed")
        shell = ["env", f"HOME={lab.folder('settings')}", "sh", "-c", command.format(url)]
        return run("run", "--state", client.state, "--", *shell, cwd=home, status=None).returncode

    return in_home


def contents(folder):
    files = (each for each in folder.rglob("*") if each.is_file())
    return {str(each.relative_to(folder)): hash(each.read_bytes()) for each in files}


@pytest.mark.parametrize(
    "command",
    [
        "rclone copy --http-url {} :http: .",
        "rclone copy --http-url {} :http:photos photos",
        "lftp -c 'open {}; mirror . .'",
        "lftp -c 'open {}; mirror --ignore-time . .'",
        "lftp -c 'open {}; mirror --parallel=4 --use-pget-n=4 photos'",
        "wget -r -l inf -nH {} && find -name index.html -delete",
    ],
)
def test_a_folder_is_mirrored(lab, network, folder, home, fetch, command):
    (folder / "photos/may 1st").mkdir(parents=True)
    (folder / "photos/report.pdf").write_bytes(REPORT)
    (folder / "photos/empty").touch()
    (folder / "photos/a/b/c/d/e").mkdir(parents=True)
    (folder / "photos/a/b/c/d/e/deep").write_text("past wget's usual depth")
    for name in ODD_NAMES:
        (folder / "photos/may 1st" / name).write_text(name)
    _, address = start(lab, network, folder, "share", "photos")
    assert fetch(command, f"http://{address}/") == 0
    assert contents(home) == contents(folder)


def test_a_mirror_with_many_requests_at_once_misses_no_file(lab, network, folder, home, fetch):
    """rclone passes over a file whose HEAD is refused, and exits 0."""
    for number in range(1024):
        (folder / f"tree/{number % 32}").mkdir(parents=True, exist_ok=True)
        (folder / f"tree/{number % 32}/{number}").write_text(str(number))
    _, address = start(lab, network, folder, "share", "tree")
    assert fetch("rclone copy --checkers 32 --http-url {} :http: .", f"http://{address}/") == 0
    assert contents(home) == contents(folder)


def test_head_is_answered_while_long_requests_fill_the_sessions_share(lab, client, address):
    for _ in range(70):
        lab.enter_context(client.connect(address)).sendall(b"GET")
    assert status_of(client, address, "/report.pdf") == 503
    asking = []
    for _ in range(20):
        asking.append(lab.enter_context(client.connect(address)))
        asking[-1].sendall(b"HEAD /report.pdf HTTP/1.1\r\n\r\n")
    assert {read_exactly(stream, 12) for stream in asking} == {b"HTTP/1.1 200"}


@pytest.mark.parametrize(
    "command",
    [
        "rclone copy --http-url {} :http: .",
        "rclone copy --update --http-url {} :http: .",
        "lftp -c 'open {}; mirror . .'",
        "lftp -c 'open {}; mirror --only-newer . .'",
        "wget -m -nH {} && rm index.html",
    ],
)
def test_a_second_mirror_gets_a_changed_file(address, folder, home, fetch, command):
    for _ in range(2):
        (folder / "report.pdf").write_bytes(os.urandom(1000))
        assert fetch(command, f"http://{address}/") == 0
        assert contents(home) == contents(folder)


@pytest.mark.parametrize("in_memory", [False, True], ids=["disk", "tmpfs"])
@pytest.mark.parametrize("command", ["rclone copy --http-url {} :http: .", "aria2c -c {}table"])
def test_a_second_mirror_gets_a_file_that_changed_through_a_mapping(
    lab, network, folder, home, fetch, command, in_memory
):
    if in_memory:
        folder = Path(lab.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    (folder / "table").write_bytes(bytes(600_000))
    _, address = start(lab, network, folder, "share", "table")
    with open(folder / "table", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        for version in b"old", b"new", b"end":
            mapped[:3] = version
            assert fetch(command, f"http://{address}/") == 0
            assert contents(home) == contents(folder)


def test_a_continued_download_replaces_a_whole_old_copy(address, folder, home, fetch):
    (home / "report.pdf").write_bytes(bytes(len(REPORT)))
    assert fetch("aria2c -c {}", f"http://{address}/report.pdf") == 0
    assert contents(home) == contents(folder)


@pytest.mark.parametrize("size", [12, len(REPORT)])
def test_a_continued_mirror_replaces_an_old_copy_and_keeps_a_right_one(
    address, folder, home, fetch, size
):
    """The old copy's date is the later one, as that of an earlier `share` may be."""
    (folder / "report.pdf").write_bytes(REPORT[:size])
    (copy := home / "report.pdf").write_bytes(bytes(size))
    changes = set()
    for options in "-c", "-c", "":
        assert fetch(f"lftp -c 'open {{}}; mirror {options} . .'", f"http://{address}/") == 0
        assert contents(home) == contents(folder)
        changes.add(copy.stat().st_ctime_ns)
    assert len(changes) == 1


@known_issue
def test_a_mirror_replaces_a_cut_copy_that_has_kept_its_date(address, folder, home, fetch):
    mirror = "lftp -c 'open {}; mirror . .'", f"http://{address}/"
    assert fetch(*mirror) == 0
    date = (copy := home / "report.pdf").stat().st_mtime
    os.truncate(copy, 3)
    os.utime(copy, (date, date))
    status = fetch(*mirror)
    with promised():
        assert status != 0 or contents(home) == contents(folder)


@known_issue
def test_a_mirror_that_ignores_dates_replaces_a_copy_of_another_size(address, folder, home, fetch):
    (home / "report.pdf").write_bytes(b"old")
    status = fetch("lftp -c 'open {}; mirror --ignore-time . .'", f"http://{address}/")
    with promised():
        assert status != 0 or contents(home) == contents(folder)


def test_a_long_name_keeps_its_version_if_wget_cuts_it(lab, network, client, folder, home, fetch):
    name = "報" * 80 + ".pdf"
    (folder / name).touch()
    _, address = start(lab, network, folder, "share", name)
    versions = [b"old", b"new new"]
    for version in versions:
        (folder / name).write_bytes(version)
        assert fetch("wget -qc {}", f"http://{address}{link_to(client, address, name)}") == 0
    assert set(contents(home).values()) == set(map(hash, versions))


@pytest.mark.parametrize(
    "command",
    [
        "aria2c -x4 -k1M {}",
        "lftp -c 'pget -n 4 {}'",
        "rclone copy --multi-thread-cutoff 1M --http-url {} :http: .",
        "curl -f -r 0-999 {0} -: -f -r 1000-11999000 {0} -: -f -r -1000 {0} > $(basename {0})",
    ],
)
def test_a_file_is_downloaded_in_parts(client, address, home, fetch, command):
    paths = ["/report.pdf", link_to(client, address, "report.pdf")]
    for path in paths:
        whole = command.replace("{} :http:", f"http://{address}/ :http:{path[1:]}")
        assert fetch(whole, f"http://{address}{path}") == 0
    assert contents(home) == {path[1:]: hash(REPORT) for path in paths}


@pytest.mark.parametrize(
    "command",
    [
        "curl -f -O -C - {}",
        "wget -c {}",
        "aria2c -c {}",
        "aria2c -c -x4 -k1M {}",
        "lftp -c 'get -c {}'",
        "lftp -c 'pget -c -n 4 {}'",
    ],
)
def test_a_part_is_resumed_and_an_older_copy_is_not(client, address, home, fetch, command):
    link = link_to(client, address, "report.pdf")
    (home / "report.pdf").write_bytes(os.urandom(3_000_000))
    (home / link[1:]).write_bytes(REPORT[:3_000_000])
    assert fetch(command, f"http://{address}{link}") == 0
    assert contents(home)[link[1:]] == hash(REPORT)
    assert fetch(command, f"http://{address}/report.pdf") != 0


def test_requests_that_a_program_abandons_leave_no_doubt(client, address, home, fetch):
    """aria2 closes connections in mid-answer, which races with the receipts for their ends."""
    link = link_to(client, address, "report.pdf")
    for _ in range(20):
        (home / link[1:]).write_bytes(REPORT[:3_000_000])
        assert fetch("aria2c -c -x4 -k1M {}", f"http://{address}{link}") == 0


@pytest.mark.parametrize("parts", ["", "-x4 -k1M"])
def test_an_unknown_program_does_not_resume_an_older_copy(address, home, fetch, parts):
    (home / "report.pdf").write_bytes(os.urandom(3_000_000))
    status = fetch(f"aria2c -c {parts} --user-agent=unknown {{}}", f"http://{address}/report.pdf")
    assert status != 0 or contents(home) == {"report.pdf": hash(REPORT)}


def test_several_ranges_come_in_one_answer(client, address):
    answer = client.get(address, "/report.pdf", "-i", "-r", "262100-262199,0-0,-5")
    status, _, rest = answer.partition(b"\r\n")
    parts = email.message_from_bytes(rest).get_payload()
    assert b"206" in status
    places = [(262100, 262199), (0, 0), (len(REPORT) - 5, len(REPORT) - 1)]
    for part, (first, last) in zip(parts, places, strict=True):
        head = f"bytes {first}-{last}/{len(REPORT)}"
        assert part["Content-Range"] == head
        assert f"{head}\r\n\r\n".encode() + REPORT[first:last + 1] + b"\r\n--" in rest
    assert status_of(client, address, "/report.pdf", "-r", "99999998-99999999") == 416


def test_whole_urls_conditions_and_a_range_on_head_are_taken_as_http_says(client, address):
    def status(*options):
        return status_of(client, address, "/report.pdf", *options)

    for url in f"http://{address}/report.pdf", f"HTTP://{address}:80?a/b":
        assert status("-I", "--request-target", url) == 200
    assert status("-I", "-H", "Range: bytes=0-3") == 200
    for held, expected in ("*", 304), ('"a"', 200):
        assert status("-H", f"If-None-Match: {held}") == expected
    assert status("-H", "If-None-Match: *", "-H", 'If-Match: "a"') == 412


def test_a_player_seeks(lab, network, client, folder, home, fetch):
    with wave.open(str(folder / "talk.wav"), "wb") as sound:
        sound.setparams((1, 2, 48000, 0, "NONE", ""))
        sound.writeframes(REPORT[:-1])
    fetch("ffmpeg -version", "")
    # Its index is at its end, so it cannot be played without seeking.
    convert = ["ffmpeg", "-nostdin", "-v", "error", "-i", "talk.wav", "-c", "copy", "talk.mov"]
    subprocess.run(convert, cwd=folder, check=True)
    _, address = start(lab, network, folder, "share", "talk.mov")
    for path in ("/talk.mov", link_to(client, address, "talk.mov")):
        play = "ffmpeg -nostdin -y -ss 100 -t 1 -i {} -f s16le heard"
        assert fetch(play, f"http://{address}{path}") == 0
        assert contents(home) == {"heard": hash(REPORT[9_600_000:9_696_000])}


@pytest.mark.skipif(not shutil.which("chromium"), reason="Chromium is not installed")
def test_a_browser_saves_a_file_under_its_own_name(lab, client, address, home):
    browser = Chromium(lab, f"--proxy-server=127.0.0.1:{client.http_port}")
    browser.open(f"http://{address}/")
    browser.call("Page.setDownloadBehavior", behavior="allow", downloadPath=str(home))
    browser.click("a")
    eventually(lambda: os.listdir(home) == ["report.pdf"], "the download")
    assert contents(home) == {"report.pdf": hash(REPORT)}
