# A ring ran out of members while new relays stood by

**Found by** the model tester for the directory.

**How it showed.** The eight directories of a small network left one at a time, with two new relays joining before
each. Publishing and fetching stopped at the sixth, with 24 relays healthy.

**Cause.** A ring only lost members. At five it could replace nobody, for up to six and a half hours.

**Fix.** When a ring cannot spare a dead member, the authorities hold another draw and *top it up* with every
directory that it lacks. Those are successors after the founders, in an order that the new seed gives. Arcs, and the
seats that are held, do not change. A newcomer joins, copies and waits for k proven seats like any other successor.

This changes the fixed rule that a ring only loses members. That rule kept an attacker from choosing a key beside a
target, and so does this one: a top-up's members are fixed before its seed is known.

A lead from reading was confirmed and fixed with it. A member was removed only when no arc relied on it, so an arc
that had lost k seats kept its dead on the neighbouring arcs too. Those seats are now replaced one by one.

**What was tried.** Appending live directories under the ring's own seed, as the tester proposed, would let an
attacker pick its place. A longer removal delay would only put off the end, with arcs short of seats meanwhile.

**What is left.** A derived ring has only the founders, so that nodes at different heights agree on it. If all of
them have left when the authorities fail, hints have nowhere to go.

**Cost.** Roster format 3, so every node must be upgraded. A replacement that needs a top-up takes two more entries.
In a ring that has run dry, an attacker's chance at a vacant seat is its share of the directories that came later,
and not of all.

**Test.** `Rules.ARingOutlivesAllItsFounders*`, `Rules.AnArcThatHasLostKSeats*`. The random schedules now top rings
up.
Expected to fail: `LongRules.ADerivedRingCanHaveOnlyRelaysThatHaveLeft`.

**In 0.4.0.** What is left is the same with [quorums that share k seats](../../wider-quorums.md): it takes the loss of every seat and spare.
