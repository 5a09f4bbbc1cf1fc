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
