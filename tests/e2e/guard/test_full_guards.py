"""A node draws no other guards while the roster calls its own up, so it must say what is wrong."""

import resource
import time

from guard.test_without_pins import pins_of


def test_a_client_whose_guards_have_no_file_for_it_does_not_blame_its_own_line(lab):
    network = lab.network(relays=24, authorities=1)
    client = lab.client(network)
    client.stop()
    for guard in pins_of(client, network.relays())[:3]:
        limits = resource.prlimit(guard.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(guard.pid, resource.RLIMIT_NOFILE, (8, limits[1]))
        lab.callback(resource.prlimit, guard.pid, resource.RLIMIT_NOFILE, limits)
    client.start()
    for _ in range(20):
        time.sleep(1)
        trouble = client.status().get("trouble", "")
        assert "this machine's connection" not in trouble
