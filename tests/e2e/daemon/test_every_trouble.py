"""`status` says every trouble, and not only the first."""

from contextlib import ExitStack, suppress

from harness import SocksError, echo, eventually


def test_a_host_names_each_backend_that_is_down(lab, network):
    host = lab.host(network, {port: f"127.0.0.1:{lab.port()}" for port in (80, 81)})
    for port in (80, 81):
        eventually(lambda: f"port {port} is down" in host.status().get("trouble", ""))
    assert host.status()["healthy"] is False


def test_a_client_with_no_file_for_a_stream_says_so(lab, network):
    backend = lab.backend(echo)
    host = lab.host_many(network, {name: {80: backend} for name in "abcde"})
    client = lab.client(network, prefix=["prlimit", "--nofile=64"])
    with ExitStack() as streams:
        for name in "abcde" * 12:
            with suppress(SocksError):
                streams.enter_context(client.connect(host.address_of(name)))
        assert "no file for another stream" in client.status()["trouble"]
    eventually(lambda: client.status()["healthy"])
