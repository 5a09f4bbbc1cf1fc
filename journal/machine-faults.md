# When a daemon's own machine lets it down

Each of these took a daemon down in 0.1.0. Timings are from a 32-core machine at a load of 20 to 120.

## Slow syncs

A file is replaced with two syncs, and the loop did them. With each sync delayed by 4 s, a ping on an open
stream waited 7.9 s, even after only one write on a host's loop was left (`service add`). A relay wrote its
roster twice a period, and every relay does that at the same moment.

| Option | Verdict |
|---|---|
| A thread for each file | A ring must be on disk before a descriptor that is acknowledged under it, and a period's expiry before its erasure. The loop's own blocking used to give that order |
| **One ordered thread for a node, commits included** | Chosen. Order comes free. A commit can wait behind a roster, twice a period |
| io_uring | Not tried. LMDB syncs by itself, so a thread is needed anyway |

`SavedFile` keeps only the newest content, so a slow disk skips the ones between, and writes what is left
when it is destroyed. What must be on disk first waits in its own way:

- New guards are drawn into a copy, which replaces the pins once it is stored.
- `service add` and a reload check their settings, make keys on the disk's thread, and then check again.
- A revocation acts at once and is confirmed later. A reload in between would have read the old file and let
  the client back in, so a list that is being saved outranks the file.
- An authority still waits on its loop. Holding its messages back until the write ends is not enough: its own
  signature could complete a certificate, and reach relays before the vote was stored. No stream crosses it.

With every sync of every node taking 1.5 s for 100 s, on 12 relays, the slowest of 922 pings took 0.07 s and
46 new visits all worked. **But the roster gained one entry,** and visits went by hints. A vote blocks an authority
for 3 to 6 s, which is longer than a round's timers and a link's patience. Mending that needs an `Agreement` that
can wait for its record without blocking, and is not done.

A host writes every five minutes at best, so its failures would tell of a bad disk late. It now rewrites
`version` once a minute and when asked for its status, which finds a full, read-only or failing disk alike.

## Output that nobody reads

`O_NONBLOCK` would change the descriptor for every process that shares it. Polling before a write works for
pipes, but not for a file on a stalled disk. So lines go to a thread, which lives only while there are
some. At exit it gets a second. The last error message would then have blocked with SIGTERM masked, so a
stuck descriptor is pointed at `/dev/null`. A crash can lose the last line.

## The store

Any failure of the checking child counted as damage, so the kernel's killer could delete a good store. Now
only its verdict, its time limit, or a crash on the third try does. With no verdict the store stays shut, and is
checked again at the next commit.

A truncated file faults on the mapping. Checking the size before each read leaves a race, and misses a bad
sector. Catching the fault is not enough either: the rest of the last page reads as zeros, and so does any hole
that a later commit leaves, and zeros can pass for "no such record". So both are done. Only calls into
LMDB are guarded, and records are copied out first, so that the jump skips no destructor.

## A relay's memory

A cipher keeps its expanded key from its 16th message on, and a relay never told one to rest. Channels were
also given the whole budget, and queues the whole budget again. Ten connections that open all they can, and send
17 cells on each, against a budget of 256 MiB (`RelayMemoryTest`, with its budget raised):

| | Circuits | Heap |
|---|---|---|
| 0.1.0 | 238,314 | 767 MiB |
| Now | 178,738 | 165 MiB |

| Option | Verdict |
|---|---|
| Charge every channel for expanded keys | On paper 52,000 channels at the default, too near what a guard needs at the target |
| Rest keys by a timer | A peer keeps them all awake with one cell for each in every interval |
| **A bounded list of channels that are awake** | Chosen. A cell costs one test of a flag. A busy channel that is pushed out expands its key again |

Resting happens only between reads and writes, since a channel that is changing owners has a stale one for a
moment. Channels that a relay opens for errands were counted but never limited; they are now.

The idle limit is 70 minutes, since an origin keeps an unused stem for up to 60. An introduction circuit
is never idle that long. The limit frees what vanished peers leave; it is the budget that stops hostile ones.

## Packets that vanish

| Option | Verdict |
|---|---|
| `tcp_mtu_probing` | A setting of the machine, which a daemon cannot make |
| Dial again with small segments after a link falls silent | Free where nothing is wrong, but 10 s for each guard where it is, and it looks like a guard failing. Not built |
| **Segments of 1,220 bytes on every dial** | Chosen. The dialler's limit binds both directions |

Calculated, it costs 1% of a line's goodput and a fifth more packets in bulk. One cell still fits one packet.
Loopback and routes with jumbo frames are left alone.

## Clients' keys

Any 64 digits passed for a key. New ones carry a checksum. For old ones, multiplying by five times the group's
order less one, which clamping leaves alone, tells whether the point is in the right subgroup with one ordinary
X25519 call. That catches 15 slips in 16. The list's checksum is a TOML key and not a comment, since one
flipped bit turns a quote into `#`, and a damaged comment would have passed for a file from 0.1.0.

## GCC 12's double free

If a later initialiser throws, GCC 12.2 destroys twice a member that is an aggregate and was given in bare
braces, **or left out**. Of 19 shapes tried, 10 do it: in a declaration, an argument, a return, `new` and a
member initialiser. Writing the member's type before its braces avoids it, and arrays and constructors' arguments
are safe. A query for clang-tidy found six places. Besides `client`, the one that a user could reach was
`serve`, where the member was empty and nobody had noticed. That query is now a lint.

## Planted faults

Each was planted alone, behind an environment variable in one build.

| Fault | Fails |
|---|---|
| A link's dialler need not hold its key | `LinkIdentityTest.ADiallerMustHoldTheKeyOfTheNameThatItGives` |
| A constant ephemeral key: on a link, at a hop, at a host | `LinkIdentityTest.AReplayedGreeting…`, `SecrecyTest.NeitherAnOriginNorARelay…`, `SessionFreshness.*` |
| An origin ignores padding | `SecrecyTest.AnOriginClosesACircuitWhoseLastHopMarksItsPadding` |
| A replayed hello is acted on | `ReplayedHello.IsNotActedOnAgain` |
| A resume uses the service's colour | `test_a_session_that_moves_keeps_to_the_visitors_colour` |
| A client logs an address | `test_a_client_keeps_no_record_of_what_it_visits` |
| No sync of a file; of a folder; guards used before they are stored | `test_keys_and_guards_are_on_disk_before_they_are_used` |

The tests of fresh keys know nothing of a handshake's layout: two replies may share no 16 bytes.
