"""`status` says every trouble, and not only the first."""

from harness import eventually


def test_a_host_names_each_backend_that_is_down(lab, network):
    host = lab.host(network, {port: f"127.0.0.1:{lab.port()}" for port in (80, 81)})
    for port in (80, 81):
        eventually(lambda: f"port {port} is down" in host.status().get("trouble", ""))
    assert host.status()["healthy"] is False
