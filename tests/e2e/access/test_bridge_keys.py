"""A bridge's line lasts as long as its `keys/`."""

import json
import shutil

import pytest
from harness import eventually, run


@pytest.fixture
def bridge(lab, network):
    flags = ["--network", network.file, "--colour=amber", f"--advertise=127.0.0.1:{lab.port()}"]
    bridge = lab.daemon("bridge", *flags)
    bridge.line = eventually(bridge.lines, "the bridge's line")
    bridge.stop()
    return bridge


def line_after_restart(bridge):
    bridge.start()
    line = eventually(bridge.lines, "the bridge's line")
    bridge.stop()
    return line


def keep_only_keys(state):
    shutil.move(state / "keys", state.parent)
    shutil.rmtree(state)
    state.mkdir(0o700)
    shutil.move(state.parent / "keys", state)


def test_a_new_bridge_keeps_its_keys_from_other_users(bridge):
    assert not [path for path in (bridge.state / "keys").iterdir() if path.stat().st_mode & 0o77]
    assert "other users" not in bridge.log.read_text()


def test_a_bridge_restored_from_its_keys_has_the_same_line(bridge):
    keep_only_keys(bridge.state)
    assert line_after_restart(bridge) == bridge.line
    assert "line has changed" not in bridge.log.read_text()


@pytest.mark.parametrize("lost", ["node.key", "transport/obfs4_state.json"])
def test_a_bridge_restored_without_a_key_does_not_start_with_another_line(lab, bridge, lost):
    keep_only_keys(bridge.state)
    backup = shutil.move(bridge.state / "keys" / lost, lab.folder("backup"))
    for _ in range(2):
        assert "restore all of" in run(*bridge.command[1:], status=1, timeout=60).stderr
    shutil.move(backup, bridge.state / "keys" / lost)
    assert line_after_restart(bridge) == bridge.line


def test_a_start_that_is_refused_for_its_options_changes_nothing(bridge):
    refused = run(*bridge.command[1:], "--transport-option=iat-mode=1", status=1, timeout=60)
    assert "arguments differ" in refused.stderr
    assert line_after_restart(bridge) == bridge.line


@pytest.mark.parametrize("lost", ["node.key", "transport/obfs4_state.json"])
def test_a_bridge_restored_from_release_040_without_a_key_takes_no_other_line(lab, bridge, lost):
    keep_only_keys(bridge.state)
    keys = bridge.state / "keys"
    (keys / "line").unlink()
    backup = shutil.move(keys / lost, lab.folder("backup"))
    for _ in range(2):
        assert "restore all of" in run(*bridge.command[1:], status=1, timeout=20).stderr
    shutil.move(backup, keys / lost)
    assert line_after_restart(bridge) == bridge.line


def test_the_line_that_such_a_bridge_refused_can_be_accepted(bridge):
    keys = bridge.state / "keys"
    for lost in ("line", "transport/obfs4_state.json"):
        (keys / lost).unlink()
    assert "line.new" in run(*bridge.command[1:], status=1, timeout=20).stderr
    (keys / "line.new").rename(keys / "line")
    assert line_after_restart(bridge) != bridge.line


@pytest.mark.parametrize("left", ["half", "other"])
def test_a_key_that_a_crash_left_spoilt_is_not_used(bridge, left):
    key = bridge.state / "keys/in-use/transport/obfs4_state.json"
    text = key.read_text()
    other = json.dumps(json.loads(text) | {"node-id": "00" * 20})
    key.write_text(text[:50] if left == "half" else other)
    assert line_after_restart(bridge) == bridge.line
    assert "what a crash left" in bridge.log.read_text()


def test_a_bridge_that_is_given_another_port_says_that_its_line_has_changed(lab, bridge):
    place = bridge.command.index("--colour=amber") + 1
    bridge.command[place] = f"--advertise=127.0.0.1:{lab.port()}"
    assert line_after_restart(bridge) != bridge.line
    assert "line has changed" in bridge.log.read_text()


def test_the_transport_folder_of_an_earlier_release_moves_into_the_keys(bridge):
    shutil.move(bridge.state / "keys/transport", bridge.state)
    assert line_after_restart(bridge) == bridge.line
    assert not (bridge.state / "transport").exists()
    keep_only_keys(bridge.state)
    assert line_after_restart(bridge) == bridge.line
    assert "old line" not in bridge.log.read_text()
    shutil.rmtree(bridge.state / "keys/transport")
    (bridge.state / "keys/line").unlink()
    assert line_after_restart(bridge) != bridge.line
    assert "old line may no longer work" in bridge.log.read_text()


def test_a_transport_folder_that_is_restored_late_is_used_and_no_key_is_lost(lab, bridge):
    backup = shutil.move(bridge.state / "keys/transport", lab.folder("backup"))
    (bridge.state / "keys/line").unlink()
    assert line_after_restart(bridge) != bridge.line
    interim = (bridge.state / "keys/transport/obfs4_state.json").read_bytes()
    shutil.move(backup, bridge.state)
    (bridge.state / "keys/line").unlink()
    assert line_after_restart(bridge) == bridge.line
    assert interim in [file.read_bytes() for file in bridge.state.glob("keys/transport/*")]


def test_a_transport_folder_that_is_linked_into_the_keys_stays(bridge):
    shutil.move(bridge.state / "keys/transport", bridge.state)
    (bridge.state / "keys/transport").symlink_to("../transport")
    assert line_after_restart(bridge) == bridge.line


def test_a_transport_that_dies_as_it_rewrites_its_key_loses_nothing(lab, bridge):
    program = lab.folder("transport") / "cut"
    program.write_text('#!/bin/sh\n: > "$TOR_PT_STATE_LOCATION/obfs4_state.json"\n')
    program.chmod(0o755)
    said = run(*bridge.command[1:], "--transport-program", program, status=1).stderr
    assert "has ended" in said
    assert line_after_restart(bridge) == bridge.line


def test_a_key_that_is_a_dangling_link_stops_a_bridge(bridge):
    key = bridge.state / "keys/node.key"
    key.unlink()
    key.symlink_to("unmounted")
    said = run(*bridge.command[1:], status=1, timeout=60).stderr
    assert f"{key} is a link to a file that does not exist" in said
