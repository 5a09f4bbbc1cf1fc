# An independent reading of the code

This check is model-written, by a model that wrote none of the code. It read `crypto`, `session`,
`directory`, `roster`, `feed`, `authority`, `service`, `client` and most of `cli` against the protocol
pages and the [list of hazards](pitfalls.md), at b2fa597, and then most of what had changed by c4f4aea.
It left out the TOML and network-file parsers, the flag parser, and the `testnet`, `status` and `check`
commands. Of `link`, `relay` and `circuit` it read only what those layers led to. What it says of the
libraries is from knowledge of them and from the tests below, and not from a fresh look at their manuals.

## Faults found

Each had a failing test before its fix.

| Fault | How it showed | Fix |
|---|---|---|
| **A visitor could mark a host to its other guard.** A rendezvous relay that the host did not know made it ask for news. With none in 2 s it left its roster source and called on the guard of the other colour, at a moment that the visitor chose. That doubled the relays able to confirm a service's machine. | `OriginTest.AVisitorCannot...`: the blue guard had a follower within 3 s | A host takes no hint about the roster from anyone. It is always waiting for the next entry anyway. |
| **A sure seat could go on with an empty store.** After LMDB gave up its file on a failed sync, a torn or missing file was replaced by a new one. One such seat in a quorum is enough for an old revision. | `AfterAFailedSyncNeverGoesOnEmpty` | Only the old file is reopened. Otherwise the store is unreadable, and no seat is sure, until a restart. |
| **A full map stayed full for ever.** Erasing copies pages, so expiry failed too. Catching up ignores the storage limit, so another seat could cause it. | `CanStillEraseWhenItsMapIsFull` | A quarter of the map stays free |
| **One anonymous connection could stop a guard or an authority from serving the roster** to anyone new, by taking all 32,768 places | `OneConnectionCannotTakeEveryPlace`: a newcomer got nothing in 30 s | Four places for each link, and no shared limit |
| **A stranger could have an authority dial a private address.** It enrolled properly, claimed a newer roster, and then sent an unsigned enrolment, whose address was used though the census never saw it. | `CannotNameAPrivateAddress...` | An enrolment clears the claim |
| Each free key could leave 64 KiB of arcs at an authority, 1 GiB in all | 6.6 MB for 100 strangers | Only listed relays' arcs are kept |
| Streams could take all of a host's file descriptors. It then could not dial a guard, and called live backends down. | `StreamsLeaveTheHostSomeDescriptors` | The last eighth is kept back |
| A client or host died if it could neither save its guards nor read them back, as with no descriptors left | `OutlivesAStateFolder...` | It keeps the saved ones in memory |

Most have one shape: a path taken only after something else has failed, or a limit shared by all
where one for each peer was needed. The first came from a helpful retry, in a layer that did not know
whose word it was acting on.

## Looked at, with nothing found

- **Nonces.** Every counter belongs to a key of its own. A refusal is salted, since a hello can be refused
  twice; an early message is sealed once; a private descriptor has a new ephemeral key in each revision.
- **Early data, at most once.** Traced by hand for each order of the first hello, a following one and
  the early message, with the memory of claims full or expired, with a point that forwards and also
  says busy, and with a restart or a standby. The 35 s, 40 s and 150 s limits cover each other, and the
  call that sent it is never moved to a second session.
- **Early data, forward secrecy.** Its key needs the client's ephemeral secret or the early key. The host
  erases that by its own timer, and a point cannot offer another, since the listed key signs it.
- **Truncation.** No path gives a clean end without the far side's Fin, not even after a write has used
  up a socket's error. A plain HTTP response ends when its own framing does.
- **LMDB without its lock file.** The one reader is never more than a commit behind the writer.
- **The report in `~Host`.** UBSan complained there once. Every member is destroyed before what it uses,
  workers are joined before their jobs go, and deferred tasks are guarded. The likeliest cause is a
  header that changed during that build, since the destructor is compiled in another layer and a clean
  build was quiet. That is a guess.

## ThreadSanitizer

At 586c322 the first-visit, hosting and flood tests (30) gave no report. But a host does handshakes on
its loop until it is busy, so they ran again, with the stream tests (40), on a build that sent every one
to the five workers. That gave none either.

A planted race in `Workers` did fail the harness, at the fourth try. The first three wrote
`member = loop.now()`, and the disassembly showed why they passed: GCC 12 does not instrument a struct
that is assigned straight from a call. So a race of only that form would be missed, and so would one
inside LMDB or libsodium, which were not rebuilt.

## Left as it is

The first three are in the threat model.

- A client still takes hints about the roster, which it needs because it rests between updates. So a
  hostile service or directory can time its requests to a guard of either colour. Asking through the
  visit's own guard would be better.
- The guard that serves a host's roster can hold back a new relay for some seconds, and a visitor can
  test for that. A host with services of both colours would need a roster for each.
- Services on one host share the descriptors for streams, with no fair share. A stream that finds none
  is refused as if its port were closed.
- Keys are wiped where they rest, but the encoder's growing buffers can leave copies of a session's
  secret in freed memory. Core dumps are off; swap is not prevented.
- Only a relay's first address counts towards the limit of eight at one address.

# A second reading, with the manuals open

Also model-written, by a model that wrote none of the code, from 7d80a00 on. It read `base`, `crypto`,
`link`, the relay's switchboard, most of `circuit`, the session's handshake and records, the store, the
descriptor, both proxies and the control socket. It did not read the directory's quorums, the agreement
or the introduction queue again. Beside it were:

| For | Read |
|---|---|
| libsodium | The manual's pages on usage, point arithmetic, key conversion and memory |
| OpenSSL 3.0 | The AEAD section of `EVP_EncryptInit(3)` |
| libipsec-mb 1.3 | Its README and header, and the disassembly of the VAES code |
| LMDB 0.9.24 | `lmdb.h`: the caveats, `MDB_NOLOCK` and `mdb_env_set_mapsize` |
| Noise | An early revision's cipher functions, application responsibilities and security considerations. Of the later rule on static keys, only quotations |
| SOCKS5 | RFC 1928's sections 4 to 6 and RFC 1929's section 2, as quoted in another project's source |

## Faults found

The first three had a failing test before their fix.

| Fault | Fix |
|---|---|
| **A store over a lowered `--storage` might never erase again.** LMDB silently raises a map size that is too small to the size in use, which leaves no page to copy into. This is the full map of the first reading, by another road. | Such a file is mapped with room to spare |
| **A crash while saving left a draft for ever**, under a random name. One of `handshake-keys` would outlive the key's erasure, and one of `guards` would keep old guards. | Each file has one draft name, which the next save takes |
| **A Unix socket whose own name did not fit was dialled with an empty name.** Linux reads that as an abstract socket, which any user may take, so a host could hand its streams to a stranger. It needs a name of about 90 bytes. | Refused |
| Of several new folders, only the innermost was synced, so a new key could be lost with the outer one. Seen with `strace`. | Each is synced |
| Blinding gave `crypto_scalarmult_ed25519_noclamp` a clamped factor, which is above the documented range. The result was right. | The factor is reduced first |
| The VAES cipher is documented to need GFNI, which was not asked for. Version 1.3's GCM has no such instruction. | It is asked for |

## Looked at, with nothing found

- **Erasure of the handshake key.** In five relays that had run for minutes, a search of all writable
  memory found the key once: the live object. I had expected copies from the encoder's buffers.
- **Ignored results.** `sodium_init` is checked at the start of every command. The others that are
  ignored cannot fail with our arguments. ipsec-mb's direct calls return nothing, and would leave the tag
  zero if they refused an argument; its README names null pointers and wrong lengths, and ours
  come from spans.
- **Nonces.** A counter cannot reach 2^64, nor a key 2^56 bytes, and a failure does not use one up. Each
  handshake key seals one field.
- **Threads.** LMDB's write begins and ends on one thread; its reader has `MDB_NOTLS`, and is at the newest
  commit whenever a write begins. The child that checks a file opens its own environment. ipsec-mb stores
  its error code in one global, which we never read.
- **A failed sync.** An authority that cannot save its vote does not send it, and an origin that cannot save
  new guards goes back to the old ones.
- **SOCKS5.** A refusal closes within the 10 s allowed. Empty names and passwords, which RFC 1929 forbids,
  are taken, since applications send them. An IP address gets "not allowed", not "type not supported".
- **Configuration files.** 110 variants of a host's, a relay's, a network's, a card and a key file (CRLF,
  a byte-order mark, other scripts, missing keys) gave no misreading, and each refusal named its cause.
- **A guard's handshake as NN** (4f4d2e5, 1688e6f). A reply is taken only on the link where the daily key was
  proved, also when a refusal has moved the circuit to a new link.

## Departures that stay

- Noise asks that a static key serve nothing else. A node's link key is its signing key, converted as
  libsodium provides, so that an id is all that a dialler needs. An id and its negation share a link key,
  but only one party knows either secret, and only the id that signed an enrolment is listed.
- The link page says that a channel id is never used twice. A receiver checks only that it is not in use.
- libsodium's check of a point was faulty before Debian's 1.0.18-1+deb12u1, and is linked statically.
  `RefusesAKeyWithAnyTorsion` is what would catch a build on an older one.

# A third reading, of what speed and overload changed

Also model-written, by a model that wrote none of the code. It read the changes to `src` from c4f4aea
to 8a6881d against the protocol pages, and what the first reading had left out: the flag, configuration and
network-file readers, and the `testnet`, `status` and `check` commands. It read libgcrypt 1.10's manual,
and the source of its Argon2 and of OCB's nonce and associated data. For the other libraries it relied on
the second reading.

## Faults found

**A host's guard of the other colour could see visits.** That guard is the one relay that may also be a
visitor's guard, so this undid the point of colours. It is the first reading's first fault by two more
roads, both found by asking of each member of `Origin`, "who can change this, and which guard sees it?"

| Road | In `ColoursTest`, before the fix | Fix, in f55a030 |
|---|---|---|
| One heartbeat served both guards, and went from 5 s to 0.5 s for half a minute after any visit | 10 pings at the other guard, where 3 are allowed | A timer for each colour. One timer with two limits would still have shown its faster beat. |
| A visitor who stops acknowledging casts doubt on its path, and the next roster entry dropped every stem through those relays | 3 to 5 of the other guard's 6 stems closed | Doubts are kept for each guard |

Real processes showed it too. These are the TCP segments with data that a host sent in 30 s, by `ss`, in
one run of each build:

| | To its service's guard: idle, then a visit a second | To the other guard |
|---|---|---|
| Before | 6, 201 | 7, **56** |
| After | 6, 220 | 8, **8** |

The test that no relay is next to both ends never saw it, since it follows circuits and a ping has none.
The price is that each colour must find a frozen relay for itself. The pace, the sieve and the hedge
budget are still shared, but act only on a circuit that is being built anyway.

| Smaller | Fix |
|---|---|
| OCB was given the same buffer as input and output. libgcrypt's manual forbids any overlap, and has another form for work in place. The bytes were right. | That form is used |
| The visit page said that a fetch never returns an earlier period, and the directory page that it may | The code does as the directory page says |

## Looked at, with nothing found

- **NN on the first hop.** Its first message is readable, but holds only "position 0, forward". A relay takes
  NN nowhere else, and no other role at position 0. A key of small order fails at the reply.
- **The change to OCB.** Both ends count the same bytes, since a failure counts none. The new mode has a
  new key, the old one is overwritten, and the nonce goes on. Setting a nonce clears all of libgcrypt's
  state for the last message, also after a false tag.
- **Reused places for expanded keys** are erased before they are kept, and are each thread's own. A key may
  be freed on another thread than made it. Closing libgcrypt's handle erases it.
- **The links' one buffer.** Only a flush writes, and it is always deferred, so never inside a read. What a
  read leaves over is copied out. Every byte sent is written first, so no link gets another's leavings.
  It does keep the last cells' plaintext until they are overwritten.
- **Replay memories.** A place is always free, so a search ends. Marks are 64 keyed bits: a chance match
  refuses a new request and never admits an old one. A hello's memory never forgets.
- **Argon2id.** The four parameters are in the order that the source reads them, the password and salt
  outlive the handle that points to them, and a failure counts as no work.
- **Refusals.** The same `Create` goes again only to a pinned relay. A refusal from a relay that the other
  side named strains nothing and marks no guard.
- **The look in the last period** costs a visit no wrong answer: "not found" still needs a quorum in each
  period that has not expired. It shows one relay a place on two rings, which the threat model now says.
- **The last changes:** cells of 1,032 bytes, records kept in blocks, timers in a heap, jobs handed back in
  batches, and backends dialled on workers. A session's front block can hold 31 acknowledged records that
  its budget no longer counts, which is under 30 KB.
- **A full map and a failed sync.** The store was read again whole. The SOCKS5 code had not changed.

## Functions that no header declares

Four remain: libsodium's table for public keys, and libipsec-mb's three for VAES. OpenSSL's went in
e6106d4. We judge them sound. The archives are linked statically, so the code that was tested is the code
that runs; a missing symbol fails the link; and tests compare each with a documented call. The weak spots
are a build whose tests are not run, and a test machine without VAES. The documented ways cost
[73 µs a visit](handshakes.md) and [3.5 MiB](cipher-library.md), so nothing was changed, but they were known
only to the journal, and are now [in the manual](../docs/architecture.md#cryptographic-libraries).

## ThreadSanitizer again

Built with Clang 22. [How to run it](../docs/development.md#threadsanitizer). It reported no race in any run.

| Run | f55a030 | f2f1d00 | 8a6881d |
|---|---|---|---|
| All unit tests | Passed | Passed | One failed (b) |
| End to end: visits, hosting, floods, crowds, streams, early data, directory faults, standbys, proxies, repair | 126 of 127 (a) | 127 of 128 (a) | 127 of 128 (c) |
| Visits, hosting, floods, streams and early data again, with all jobs sent to the workers | 51 of 51 | 51 of 51 | 51 of 51 |
| 16 relays and a host with four threads, for 30 s: introductions, those with puzzles, and downloads of 3 MB | 40,818; 3,846; 50 (at 62d4214) | 38,971; 1,870; 51 | 41,497; 2,632; 50 |

In the last row, `/proc` showed work on the host's three workers, on the client's solver and on five to
seven relays' puzzle threads. It took four settings to get there: two never filled the host, so nobody
paid, and in one the instrumented load tool was what ran out of CPU. The host had to be held to one
core. A counter planted in `HopHandshake::begin` then failed that run at the first try.

- **(a)** The instrumented program hung at its start under `faketime`. The harness now tells its allocator not to
  read the clock, as it did for AddressSanitizer.
- **(b)** `CarriesMessagesOfEverySizeInOrder` dialled, and then made 5 MB of noise before its loop ran. On starved
  cores that outlasted the dial's 4 s. Stopping the process there for 4.5 s gave the same failure. It now dials
  last. Its sizes were also those of the old cell, and so no longer at an edge.
- **(c)** In `test_a_full_service_is_busy_until_it_freezes`, 48 of 115 introductions to a frozen host were told
  gone, where all must be. It ran at low priority on cores with two fault storms, and passed three of three times on
  cores of its own. That starvation was the cause is a guess.

The store's tests print 18 crashes, each in the child that reads a file damaged on purpose. LMDB and the
cryptographic libraries are not instrumented.

# A fourth reading, of congestion, twins and forgotten hellos

Also model-written, by a model that wrote none of the code. It read the changes to `src` from f46f1bc to
5977d47 against the protocol pages and the threat model, in under half an hour. Only the first fault was
reproduced. The rest is from reading alone.

## Faults found

**Strain excused a point for ever.** A host whose first hops are all 60 ms late is always strained. It then
dialled a relay that was listed as up, but would not have it, every second or two until the point's term ended,
and never replaced it. The excuse now ends after 10 minutes, which is far longer than any recovery in
[the rehearsals](congestion.md). See `StrainThatNeverEndsDoesNotExcuseAPointForEver`.

**The pace is a road between the colours.** The third reading let it stay shared, since it acts only on circuits
that are being built anyway. But a guard can have one built whenever it likes, by closing the stems. It answers
2 s late, which sets the lag, and later sees from when it is pinged whether the other guard has answered a first hop
since. A visitor sees the same lag in how soon a stalled join is tried again. The learned means already allowed both,
a twenty-fourth at a time; the lag takes one sample. Now each colour has its own pace, sieve and hedge budget.

The same reading caught a back-off that a waiting visit could undo every 50 ms, in networks of 231 relays or more.

| Smaller | Now |
|---|---|
| A visitor can find the moment at which a host starts to refuse an old period, and so read its network time. The wall clock plays no part in it. | In the threat model |
| A hello tells the service which period's descriptor was used | In the threat model |
| The introduction page had the old fields of `Introductions` and the old rule for gone | Corrected |

## Looked at, with nothing found

- **`GuardWatch`'s references.** A guard has at most one probe under way, and its entry is erased only by that probe's
  answer or when none is under way. `on_changed` is deferred. An overdue guard either answers or loses its link.
- **Pools that wait.** Each of the three timers that lower a pool's need refills it when it fires, and a visit stops it.
- **Replays.** The period is inside the sealed hello. A hello is forgotten only with a period that is refused from then on,
  and network time cannot jump ahead without a signed entry, so a wrong wall clock cannot make a host say gone.
- **The refusal notice** does what a cell of zeros and an end did, and is charged to the same window. The channel is
  looked up again after its owner has run.
- **A point's clock** wraps after 49 days, and a registration lasts a day. What a point claims is clamped, and can only
  make its own introductions busy.
- **Twins.** Only a seat adds one, a third is ignored, and a seat with two confirms neither.
- **Dismissed sessions** are bounded for each service, and one that opens a stream leaves that list.

## Tests and checkers that changed

| | As strict? |
|---|---|
| A host that speaks but does not answer: gone at 6 s became busy at 5 s | The rule changed. Gone is still tested for a host that falls silent, and the loss of its registration for one that never answers. |
| `nearly_full` left the test of `ReplayMemory` | Yes: the same assertion is in that of `HelloMemory` |
| The flood tool gives each repeated try its own 12 s | Yes for the verdict, which still needs every outcome within 10 s of the first try. A late one can now be counted as served or busy, where it was silent. |
| It counts a sealed refusal for busy as busy | It is an explicit busy reply. A join that runs out of time at a crowded host now ends so, where it used to be sent again. |
| It starts 4 in a turn, and not 256 | Yes: the verdict still needs 97% of the flood to be sent |

# A fifth reading, of the shared window

Also model-written, by a model that wrote none of the code. It read the changes to `src` from 57bfe26 to bae45be, and ran nothing.

| Fault | Fix |
|---|---|
| **One listed relay could fill a neighbour's window,** with many links that withheld acknowledgements. It could also switch a delay on and off for that relay's users, to test whether it is a service's guard. | Only one link to each relay takes a place |
| A peer chose how long it kept a place, by making its round trip seem long | It counts as 300 ms at most: `APeerCannotKeepItsPlace...` |
| A pong could be held for as long as a neighbour waits for it | The longest hold is 2 s |
| A client's link that had more than one batch to send waited again for each | A link that has been let through sends all that it has |

Only the second has a test of its own. The reading found lifetimes, queues, arithmetic and each introduction's single outcome sound.
ThreadSanitizer found no race at 8398fcd, in all the unit tests and 63 end-to-end ones.
What stays is in the [threat model](../docs/threat-model.md#hostile-relays-and-authorities), or among [the costs](shared-window.md#what-it-costs-and-what-is-left).
