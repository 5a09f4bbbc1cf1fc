# Paths, guards and colours

## The problem

Tor's cold visit takes 37.5 link round trips, and we want half of that. The cheap way is a shorter
path, and it is ruled out: people's safety rests on the length. We also promise that no single relay
holds both a client's address and the service's location, which Tor does not. In Tor one relay can be
the guard of both ends. With 12 relays and one guard each, that is one pair of ends in 12.

## What we chose

**Stems, and the request in the handshake.** Only the last hop of a circuit depends on the visit, so
the rest is built beforehand. The last hop's handshake then carries the request, and its reply the
answer. On paper that gives 18.5 round trips on Tor's own paths. The request is protected only by the
relay's handshake key, so that key lives for a day, and the hop before can replay it, so requests are
harmless twice and relays remember recent ephemeral keys.

**Guard colours.** Every guard has one of two colours. A service uses its own colour, and its
visitors the other. The promise then holds by construction, even against a relay that records
everything. It costs one bit of the destination, which the client's guard learns.

**Only the roster replaces a pinned relay.** A failure seen from here moves a node to one of two
stored standbys and never adds a guard. Otherwise anyone who can cut our links could walk us to a
guard of theirs. Even the roster's word is rationed: six changes, then one every four hours. At 5% of
relays leaving an hour, three guards lose one every 6.7 hours, so ordinary churn fits.

## Options considered and not built

- *Excluding the relay that the other side named from our path.* That is an oracle: a visitor names
  each relay in turn as rendezvous point and watches for a difference. So a named relay may appear
  twice on a path. The one thing that it affects is which ready stem is taken, so that the middle
  need not extend to itself; the middle is a fresh random choice and no secret.
- *Messages to any hop of a circuit*, as in Tor. It needs a "for me" mark in every layer and a check
  of the sending hop in every handler, which Tor once missed (CVE-2021-34548). Here only the last hop
  can speak, so there is nothing to check.
- *Counting a circuit's length at the first hop.* Not needed. Each layer is 16 bytes shorter than the
  one before and the rest must be zero, so a hop that is told too low a position cannot open its cells.

## Choosing among ready stems

The newest ready stem is taken first. After relays freeze, every old stem may be dead without any
sign, while one that finished a moment ago has just been proved. With oldest first, a visit would
have to burn through the whole pool before it reached a good one. This was reasoned, not measured.
Speed is weighed when a stem is built: see [quick paths](quick-paths.md).
