# Hybrid keys, and libraries through documented calls

**Chosen:** X25519 with a one-time ML-KEM-768 key on links, at a vanguard's hop and for the session. ML-KEM
comes from OpenSSL 3.5, which the build compiles once. Early data is only for services that ask.

## The problem

A source's upload may be recorded today and must stay secret for decades. Every key of 0.1.0 came from X25519.
And to save microseconds it called five symbols that no header declares, and named `AESGCM` in Noise though its
cipher turns to OCB.

## Where the KEM goes

A prototype of 0.1.0, in the design study, gave these for a cold visit of 176 segments. No row adds a round trip.

| Hybrid in | Stops a recorder | Segments | CPU | |
|---|---|---|---|---|
| Links | On the wire | 0 | 0.2 ms a link | Built |
| The vanguard's hop | At the guard | +4 a trunk | +0.3 ms a trunk | Built |
| The session | At any relay, from reading the stream | +16 | +3 to 6% | Built |
| Every hop | At a guard and vanguard together | +98 | +33 to 41% | No |

A lasting KEM key, in the roster or a descriptor, would cover the first message too. It is not forward secret,
and costs a client 3.6 MB a day or triples a descriptor. So the hello and early data stay classical, and
early data became a service's choice, off by default: a source cannot know that the first 880 bytes were different.

On real processes the three rows cost more than the table's 20, because every circuit still had its own
vanguard's handshake: four for a visit. [Forks](forks.md) bring that to one.

| `scripts/rig run quiet`, less `quiet:idle`; 120 s, MTU 1,500 | Segments with data, a cold visit | Hop handshakes |
|---|---|---|
| Before (487f25c) | 193, 196 | 15.9, 16.9 |
| Hybrid (f652cf5) | 254, 231 | 20.6, 16.4 |

The machine's load was 80 to 250, and the 254 is a run with many hedges.

## Traps

- **Two fields under one key.** Our Noise sealed each field with a new cipher at nonce 0, which was right for NK and
  IK. With `e1` that would have repeated a GCM nonce. No vectors exist for this suite, so a test has a second
  initiator, written from the specification on libsodium's hashes.
- **A malformed key must not reach `accept`,** which aborts if the handshake cannot be finished. Importing the key
  when the hello is read would do the library's check, but would hold several KiB for each hello that waits, and
  spend part of an encapsulation on those that are refused. The standard's check is 768 comparisons, 0.4 µs. A test
  holds it equal to the library's at every position's boundary, and a fuzzer does so for any key.
- **A test's spy read only messages of one cell,** and lost the trail of every introduction once a hello took two.
- **Version 1 hangs up in silence,** as a full relay does. So version 2 sends its version even when it refuses, and
  a dialler blames version 1 only after three silent dials in a row.

## The library

Debian 12 has no ML-KEM, and Debian 13's binary does not link there. Its source builds in 25 s on a large machine,
or 2.5 CPU minutes, with most algorithms left out.

| Option | Why not |
|---|---|
| conda-forge's static OpenSSL | A second package manager, which users do not have |
| The source in our repository | 53 MB, and fixes would wait for us |
| A version that is only pinned | Debian withdraws it with the next fix, and every fresh build would then fail. So the pin gives way, aloud, to the signed successor in its series. We ran that branch with a withdrawn version, and saw a wrong checksum stop the build |

OpenSSL's manual reserves the parameter that supplies an encapsulation's random bytes for tests. We use it anyway:
it is documented, it keeps one source of randomness, and the published vectors then test the code that ships.

## What documented calls cost

Medians in µs, from three alternating runs on a family 26 EPYC at a load of about 55. The least of the three is
first. They are from `bench/micro`, but for GCM: its benchmark passes 1 MiB and so times OCB, as we noticed only
when the two builds came out equal. Those rows are from a throwaway loop.

| | 0.1.0's calls | Documented calls |
|---|---|---|
| X25519 key pair | 17 to 23 (libsodium's undeclared table) | 33 to 51 |
| X25519 agreement | 34 to 42 (OpenSSL's undeclared routine) | 36 to 54 (libsodium) |
| A classical handshake, both ends | 179 to 219 | 217 to 331 |
| A hybrid one | | 359 to 548 |
| ML-KEM pair, encapsulation, decapsulation | | 45, 45, 43 at best |
| GCM, 1 KiB, with a new key | 0.33 to 0.38 (libipsec-mb) | 0.45 to 0.78 (OpenSSL) |
| GCM, 1 KiB, with a key in use | 0.13 to 0.16 | 0.20 to 0.33 |
| Argon2id for a puzzle | 83 to 110 (libgcrypt, not in its manual) | 78 to 124 (OpenSSL) |

So a handshake costs about 38 µs or a fifth more, nearly all for its two key pairs. For 18 handshakes that is 0.7 ms
of a 12.8 ms visit, and 0.4 ms for the 11 that forks leave. These are sums, and not a measurement of the whole system.
An idle client of 0.1.0 was 7.8 MiB resident, and is 9.1 MiB with these and the other changes since. The stripped binary
fell from 14.3 to 9.3 MB. libgcrypt stays for OCB, since without AVX-512 OpenSSL costs relays 80% more for bulk.
