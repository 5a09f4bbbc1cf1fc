# Rings: families, the seed and removals

## Families are not an equivalence

"No two seats of one family" joins two relations, one operator and one /16, and their union is not
transitive. Recomputing "the next n members, skipping relatives" after a removal can then displace a
live holder: removing A admits A's sibling B, who shares a subnet with the holder C. That breaks the
rule that a ring only loses members.

Closing the relation transitively would fix it, but then one operator with a relay in each of fifty
hosting subnets merges them all into one family, and its other relays get a larger share of the seats.

So seats are state. The ring records the order of removals, and each removal refills only the seat that
it emptied. Where families are an equivalence this gives the same seats as the plain rule. Generations
follow from the same list, so neither is sent.

A family's name is turned into a signing key. Otherwise anyone could copy an operator's family from the
roster, and keep that operator's relays out of arcs and paths.

## The seed

Nobody may know the seed when the members are fixed, or they could pick keys that land beside a target.

- *Hashing the authorities' signatures* fails, because an Ed25519 signer can make as many valid
  signatures as it likes.
- *A threshold signature* has no bias, but needs a key ceremony, again at each replacement, and curve
  arithmetic of our own.
- *Commit and reveal* was built. Every report commits to a share that is derived from the key and the
  height, so there is nothing to store or lose. It takes two entries.

The bias that is left: a lying proposer chooses which shares to count, so with four authorities it picks
among at most 11 seeds (the sets of two or more). It cannot aim at a position.

## Marks and removals

Relays beat to the authorities, instead of being polled, because the beat also carries their sure arcs.
On loopback with 24 relays, three trials each, on a loaded machine:

| Event | Until an authority's roster shows it |
|---|---|
| SIGSTOP | 5.9 to 6.1 s |
| SIGKILL | 1.8 to 1.9 s |
| Restart or SIGCONT | 0.1 to 0.2 s |

Idle, a relay's whole process used 0.16 ms of CPU a second, and an authority 1.6 ms.

One run at full size, on loopback: 3,000 check-ins with real links from three processes, against four
authority processes. All were listed 7.5 s after the start. An authority then used 69 ms of CPU a second
and 21 MiB. Killing 1,000 at once had them all marked in 3.1 s. They were in no ring, so this does not
measure removals.

An authority that misses over a third of the relays suspects itself. Taken literally that never ends, and
a real loss of 40% would stay in every path and ring for good. So the doubt lasts 10 minutes. A mark still
needs a quorum of authorities that reach each other and miss the same relays.

The removal delay shrinks to a quarter of a short period. At a minute, a ring of a 60 s period would
hardly ever lose a member, and tests would not reach that code.
