"""A host's `addresses/` names no service that it has given up."""

import pytest
from harness import eventually, run


@pytest.mark.parametrize("how", ["removed", "stopped"])
def test_no_file_names_a_service_whose_key_is_erased(lab, network, how):
    host = lab.daemon("serve", "--network", network.file, "--empty")
    eventually(lambda: "error" not in host.status(), "the host")
    add = ["service", "add", "--state", host.state, "tips", "--port=80=127.0.0.1:1"]
    address = run(*add).stdout.split()[1].encode()

    def naming():
        files = (file for file in host.state.rglob("*") if file.is_file())
        return [file.name for file in files if address in file.read_bytes()]

    assert naming() == ["tips"]
    run("service", "remove", "--state", host.state, "tips") if how == "removed" else host.stop()
    (host.state / "keys/tips.key").unlink()
    if how == "stopped":
        host.start()
        eventually(lambda: "error" not in host.status(), "the host")
    eventually(lambda: not naming(), "the note to be emptied")
    assert "had an address" in run(*add, status=2).stderr
