"""A lone authority that moves, and how its relays find it."""

import os
import shutil
import signal
import time

from harness import eventually
from harness.clocks import wrong_by
from authority.test_council import card_of, height, home_for
from authority.test_recovery import recovery, seen_by, vote


def about_to_move(lab):
    """A network whose lone authority is stopped, and has a card for a new address."""
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    card, address = lab.folder("move") / "card", f"127.0.0.1:{lab.port()}"
    network.stop(authority)
    card.write_text(card_of(authority.state, address))
    return network, authority, card, address


def test_a_lone_authority_moves_only_to_where_it_answers(lab):
    network, authority, card, address = about_to_move(lab)
    network.start(authority)
    vote([authority], "add", card)
    assert "nothing answers" in seen_by(authority)["held"][0]["why"]
    network.stop(authority)
    both = ["--listen", authority.listen, "--listen", address]
    home = home_for(lab, authority)
    moved = lab.daemon("authority", "--network", network.file, *both, folder=home)
    eventually(lambda: moved.status().get("motions") == 0, "the move")

    # From its key alone it knows only the old address, until it is given the roster.
    moved.stop()
    roster = (authority.state / "roster").read_bytes()
    authority.empty_state()
    again = lab.daemon("authority", "--network", network.file, folder=home)
    eventually(lambda: again.status().get("id"), "it to start")
    (file := lab.folder("operator") / "roster").write_bytes(roster)
    recovery("draft", again, file.with_name("draft"), "--from", file, "--force")
    eventually(lambda: again.status()["relays_heard"] == 12, "the relays to find it")


def test_relays_hear_that_a_lone_authority_has_left_its_address(lab):
    network, authority, card, address = about_to_move(lab)
    home = home_for(lab, authority)
    moved = lab.daemon("authority", "--network", network.file, "--listen", address, folder=home)
    eventually(lambda: moved.status().get("voting"), "it to start")
    vote([moved], "add", card)
    eventually(lambda: moved.status()["motions"] == 0, "the move")
    height = moved.status()["height"]
    relays = network.relays()
    eventually(lambda: all(it.status()["roster_height"] >= height for it in relays), "the news", 60)
    eventually(lambda: moved.status()["relays_heard"] == 12, "the relays to find it")


def test_a_lone_authority_dials_no_relay_until_its_move_has_carried(lab):
    """It may be a copy, whose entries would fork the roster."""
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    network.stop(authority)
    elsewhere = ["--listen", f"127.0.0.1:{lab.port()}"]
    home = home_for(lab, authority)
    copy = lab.daemon("authority", "--network", network.file, *elsewhere, folder=home)
    eventually(lambda: copy.status().get("voting"), "it to start")
    # It would dial after 10 s.
    time.sleep(15)
    assert (copy.status()["relays_heard"], copy.status()["relays_up"]) == (0, 12)


def moved_unheard(lab):
    """A network whose lone authority carried its move, and stopped before it told any relay."""
    network, authority, card, address = about_to_move(lab)
    words = ["authority", "--network", network.file, "--listen"]
    for relay in network.relays():
        os.kill(relay.pid, signal.SIGSTOP)
    moved = lab.daemon(*words, address, folder=home_for(lab, authority))
    eventually(lambda: moved.status().get("voting"), "it to start")
    vote([moved], "add", card)
    eventually(lambda: moved.status()["motions"] == 0, "the move")
    moved.stop()
    for relay in network.relays():
        os.kill(relay.pid, signal.SIGCONT)
    return authority, words, address


def test_a_copy_of_a_lone_authority_that_has_just_moved_dials_no_relay(lab):
    authority, words, address = moved_unheard(lab)
    folder = lab.folder("copy")
    shutil.copytree(authority.state, folder / "state", ignore=shutil.ignore_patterns("*.sock"))
    copy = lab.daemon(*words, f"127.0.0.1:{lab.port()}", folder=folder)
    eventually(lambda: copy.status().get("voting"), "it to start")
    # The copy calls the card's address after 10 s, and so before the original does.
    lab.daemon(*words, address, folder=home_for(lab, authority))
    until = time.monotonic() + 22
    while time.monotonic() < until:
        assert copy.status()["relays_heard"] == 0
        time.sleep(0.2)


def test_a_lone_authority_that_was_off_after_its_move_still_tells_the_relays(lab):
    authority, words, address = moved_unheard(lab)
    home = home_for(lab, authority)
    moved = lab.daemon(*words, address, folder=home, env=wrong_by(900))
    eventually(lambda: moved.status().get("relays_heard"), "a relay to hear of it")


def moved_long_ago(lab):
    """A network whose relays are off, its lone authority, and the card of its new address."""
    network = lab.network(relays=12, authorities=1)
    (authority,) = network.authorities()
    card, address = lab.folder("move") / "card", f"127.0.0.1:{lab.port()}"
    relays = network.relays()
    network.stop(authority, *relays)
    card.write_text(card_of(authority.state, address))
    home = home_for(lab, authority)
    moved = lab.daemon("authority", "--network", network.file, "--listen", address, folder=home)
    eventually(lambda: moved.status().get("voting"), "it to start")
    vote([moved], "add", card)
    eventually(lambda: moved.status()["motions"] == 0, "the move")
    eventually((moved.state / "move").exists, "it to note that no relay has come")
    # Each vote brings an entry at once, where a quiet roster would take 10 minutes.
    last = height(moved) + 75
    while (now := height(moved)) <= last:
        vote([moved], "bar", f"{now:064x}")
        eventually(lambda: height(moved) > now, "an entry")
    return network, moved, card


def test_a_lone_authority_tells_relays_that_were_off_for_long_of_its_move(lab):
    network, moved, _ = moved_long_ago(lab)
    moved.stop()
    moved.start()
    network.start(*network.relays())
    eventually(lambda: moved.status().get("relays_heard"), "a relay to hear of it")


def test_relays_that_were_off_for_long_find_a_lone_authority_once_one_has_its_card(lab):
    network, moved, card = moved_long_ago(lab)
    # As if a relay had come and gone, so that it dials none.
    moved.stop()
    (moved.state / "move").unlink()
    moved.start()
    eventually(lambda: moved.status().get("voting"), "it to start")
    told, *others = network.relays()
    network.start(*others)
    words = ["relay", "--network", network.file, "--listen", told.listen, "--card", card]
    lab.daemon(*words, folder=home_for(lab, told))
    eventually(lambda: moved.status()["relays_heard"], "that relay to find it")
    # Each of the others asks a relay at random about every 15 s.
    eventually(lambda: moved.status()["relays_heard"] > 1, "the news to spread", 240)
