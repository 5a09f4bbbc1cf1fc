"""An open bug of what `share` says of a download."""

import socket
import time

from harness import known_issue, promised
from harness.drops import start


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
