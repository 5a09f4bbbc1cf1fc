"""An open bug: the wait for a list of names is not counted in a visit's time."""

from client.test_names import LIST, name, signed, sites  # noqa: F401
from harness import known_issue, promised

TIMED_OUT = 28


@known_issue
def test_a_names_first_visit_ends_in_half_a_minute(lab, network, sites):  # noqa: F811
    client = lab.client(network)
    sites.served[LIST] = signed(lab, sites, tips=sites.old)
    assert "error" not in name(client, "follow", "paper", sites.paper)
    client.stop()
    with sites.served.held:
        client.start()
        client.wait_until_ready()
        visit = client.curl("http://tips.paper.lantern/", "--max-time", 31)
    with promised():
        assert visit.returncode != TIMED_OUT
