"""A bridge's line never changes, or fails to work, with no word of it."""

import shutil

from harness import eventually


def start_bridge(lab, network, colour):
    place = f"--advertise=127.0.0.1:{lab.port()}"
    bridge = lab.daemon("bridge", "--network", network.file, f"--colour={colour}", place)
    return bridge, eventually(bridge.lines, "the bridge's line")[0]


def has_refused(daemon):
    return not daemon.running() and daemon.wait() != 0


def test_a_bridge_that_has_lost_its_keys_folder_takes_no_new_line(lab, network):
    bridge, line = start_bridge(lab, network, "amber")
    eventually(lambda: bridge.status().get("healthy"))
    bridge.stop()
    shutil.rmtree(bridge.state / "keys")
    bridge.start()
    eventually(lambda: has_refused(bridge) or bridge.status().get("healthy"))
    assert has_refused(bridge) and not (bridge.state / "keys/node.key").exists()
    (bridge.state / "roster").unlink()
    bridge.start()
    assert eventually(bridge.lines)[0] != line


def test_a_line_that_ends_in_a_no_break_space_works(lab, network):
    amber, blue = (start_bridge(lab, network, colour)[1] for colour in ("amber", "blue"))
    pasted = lab.client(network, f"--bridge={amber}\u00a0", f"--bridge={blue}", wait=False)
    eventually(lambda: pasted.status().get("healthy"), "it to connect")
