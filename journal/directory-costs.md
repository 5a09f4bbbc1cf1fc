# What the directory spends, and why

Figures are from the unit tests' simulated network on one core of a busy AMD EPYC, so they hold the
directory's own work and no circuits.

## Descriptors: two sizes

Every visit fetches a descriptor from three seats, over four links each, so a second cell would add
12 cell transfers to a visit. A Put in one cell leaves 832 bytes, and 251 of those go on the
certificate, signature and box. That fits seven introduction points of 80 bytes.

One size for all would mean either no private service with more than a few clients, or nine cells for
everybody. A size for each kind would tell directories which services are private. So the small size
also holds a private service with four points and six clients, which it fits to the byte, and the large
one takes the rest. A directory learns only "many clients or many points". Each client's entry wraps a
16-byte pass, not a 32-byte key: 32 bytes against 48.

## Lookups: ask k, not n

Asking all five seats would hide one slow seat, for two more handshakes on every lookup (170 µs each),
and most lookups are for addresses that nobody runs. A visit goes on the first hint anyway, so three
already give it the best of three. The others are asked at the first setback. Equal replies are verified
once. A visit's lookup takes 287 µs, the three directories' part included; by the primitives' costs, 190 of that is one
blinding and two verifications.

At first a visit did not look in the previous period unless the current one had no quorum, since that
doubles the cost, or the time to `not_found`, for an eighth of every period. That gave wrong answers for
a service that was late: see [the fault tests](faults.md#a-late-service).

## Publishers: no state, and an audit

A publisher writes nothing to disk. After a restart it offers revision 1, is shown the real one and
outbids it: one more round trip, and no second path for "lost or old state" to go wrong in. One that
is idle takes 4.9 KB with one period (2,000 measured), and 7 µs for each roster entry.

Nothing tells a service that all its seats have lost their disks, or that another host has outbid it.
Republishing on a timer would cost five stems each time. It asks one holder instead, every 15 to 30
minutes, and the others only if that fails: about 300 requests a second at 400,000 services.

The pool lets 32 descriptors out at once. At first a descriptor kept its place until it was
acknowledged. But a dead seat that is not yet marked makes that take the whole 2 s grace, which on paper
is 16 services a second just when a wide failure makes every service republish. It now gives up its place
once k seats have it.

## The store

- **No index in memory.** Reads go to one LMDB snapshot, which moves only between commits. So a read
  shows exactly what is known to be on disk, and LMDB's lock file, a sparse mapping that can fault on a
  full disk, is not needed.
- **Damage.** LMDB trusts its pages, so a damaged file can crash the reader. A marker file ("was loading
  when it died") was considered, but a power cut during start would then wipe good disks, on all seats at
  once. A forked child reads the file instead. A damaged file is dropped whole and not salvaged, since an
  empty disk is a case that the protocol handles and a partly empty one looks like an old one.
- **A mistake.** The first version never called `mdb_dbi_open`, since the unnamed table's number is
  fixed. That call also sets the comparison function, and the first test with a real file crashed.

## Tolls

A refusal alone lets anyone fill an arc's seats with junk before the honest services publish. By
arithmetic, not measurement: 256 MiB is 34,000 large descriptors, and finding keys that fall on one arc of
3,000 takes about 60 ms each, so half a core-hour would do. With tolls the last three quarters cost 2^11 to
2^16 tries each, about 18 core-hours, inside the two hours between a ring's announcement and its start, for
every period. That stops an idle vandal and not a funded one. Honest relays at the target hold about 1 MB
and never charge.
