"""A `unix:` listener replaces only a socket on which nobody listens."""

import socket

import pytest
from harness import eventually, run
from harness.enclosed import Talk, needs_root, open_folder, python


@pytest.mark.parametrize("option", ["--socks", "--http", "--publish"])
def test_a_file_or_a_live_socket_is_left_alone(lab, network, client, option):
    folder = open_folder(lab)
    (folder / "file").write_text("the only copy")
    (folder / "link").symlink_to("file")
    live = lab.enter_context(socket.create_server(str(folder / "live"), family=socket.AF_UNIX))
    for name in ("file", "link", "live"):
        if option == "--publish":
            words = ["run", "--state", client.state, f"--publish=25=unix:{folder / name}", "true"]
        else:
            places = {"--socks": "off", "--http": "off", option: f"unix:{folder / name}"}
            words = ["client", "--framed", "--network", network.file, "--state", lab.folder("c")]
            words += [f"{flag}={place}" for flag, place in places.items()]
        assert f"cannot listen on {folder / name}" in run(*words, status=1, timeout=60).stderr
    assert (folder / "link").read_text() == "the only copy"
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(str(folder / "live"))
        live.accept()[0].close()


def test_a_dead_socket_is_replaced_and_only_its_own_is_removed(lab, network):
    path = open_folder(lab) / "socks"
    socket.create_server(str(path), family=socket.AF_UNIX).close()
    flags = ["--network", network.file, f"--socks=unix:{path}", "--http=off", "--framed"]
    client = lab.daemon("client", *flags)
    eventually(client.lines, "the client")
    path.unlink()
    path.write_text("somebody else's")
    client.stop()
    assert path.read_text() == "somebody else's"


@needs_root
def test_a_dead_socket_on_a_read_only_disk_is_not_called_in_use(lab, client):
    folder = open_folder(lab)
    socket.create_server(str(folder / "dead"), family=socket.AF_UNIX).close()
    script = f'mount --bind -o ro {folder} {folder}; exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    words = ["run", "--state", client.state, f"--publish=25=unix:{folder}/dead", "true"]
    assert "Read-only file system" in run(*words, prefix=prefix, status=1).stderr


def test_a_port_is_published_at_the_longest_path_that_fits_an_address(lab, client):
    path = f"{open_folder(lab)}/".ljust(107, "s")
    script = """
        import socket, time
        print("started")
        time.sleep(1)  # The port closes until there is a server, and must open again.
        server = socket.create_server(("127.0.0.1", 80))
        input()
    """
    program = Talk(lab, client, f"--publish=80=unix:{path}", "--", *python(script))
    assert program.hear() == "started"
    with socket.socket(socket.AF_UNIX) as caller:
        eventually(lambda: caller.connect_ex(path) == 0, "the published port")
