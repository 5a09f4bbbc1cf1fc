# Fewer and cheaper key agreements

**Chosen:** a first hop uses Noise NN once the guard has proved itself on that link, agreements use
libsodium's public call (or, [later](crowds.md#the-last-few-per-cent), OpenSSL's where that is quicker), and the group stays X25519. A host does nine agreements in place of ten. That is a
few percent of its CPU, and far from the goal. We found nothing more that was safe.

[Forks](forks.md) have since replaced NN, and the undeclared calls [are gone](hybrid-keys.md).

## The problem

To serve 100,000 visits a minute on one core, a host may spend about 520 µs on each. It spent about 850,
and most of that was X25519. All nodes together spent 13 ms on a cold visit, against a goal of 7.

We counted first, by linking counters around the library calls and making 500 to 1,000 cold visits on 40
relays with no delay. A visit is 17 hop handshakes and one from end to end:

| | Handshakes | Key pairs | Agreements, before | Now | Other |
|---|---|---|---|---|---|
| Client | 3 to the rendezvous, 6 for the lookup, 4 to introduce, the session | 14 | 28 | 25 | One key check, one blinding (two before), two signature checks |
| Host | 4 to the rendezvous, the session | 5 | 10 | 9 | |
| Relays | 17 | 17 | 34 | 30 | |

"Before" follows from the protocol. The counters were within 7% of "now", but for one run that lived off
its warm-up's spare stems. So on a calm network few handshakes are wasted. With 50 ms links and 500 visits a second, a host's sieve dropped 18 stems
of 4,760. A client checks a descriptor once, however many directories send it.

The one surprise was the second blinding. In a network's first period, each lookup blinded the address for a
stand-in ring that did not exist. That is mended, but it helps only young networks, such as a benchmark's.

## Another group or library

We expected P-256 to win, since OpenSSL has assembly for it. Its key pairs are quicker, but there are two
agreements for each, and those are half as slow again. `bench/curves.cpp` at commit 8823683 times each from
bytes to bytes. These are µs, as medians of 201 interleaved rounds. *Busy* means 32 copies at once on 32
virtual processors, so that a core's other hardware thread is at work too.

| | EPYC family 25, 6 runs | Busy, 6 runs | Family 26, 2 runs | Busy, 1 run |
|---|---|---|---|---|
| **Key pairs** | | | | |
| **X25519, libsodium's table** | 17 | 30 to 31 | 16 | 28 |
| X25519, libsodium's public call | 32 | 42 to 52 | 36 | 41 |
| X25519, libdecaf | 24 | 41 | 21 | 37 |
| P-256, OpenSSL | 13 | 18 to 19 | 11 | 17 |
| secp256k1 | 24 | 39 to 41 | 23 | 38 |
| **Agreements** | | | | |
| **X25519, libsodium's public call** | 34 | 48 to 59 | 39 | 45 |
| X25519, OpenSSL's undeclared routine | 36 | 51 to 56 | 33 | 53 |
| X25519, OpenSSL's EVP | 41 | 59 to 62 | 38 | 60 |
| P-256, keys of 65 bytes | 53 | 75 to 82 | 46 | 74 |
| P-256, keys of 33 bytes | 70 | 104 to 111 | 60 | 101 |
| secp256k1, keys of 65 bytes | 47 | 73 to 80 | 44 | 73 |
| **Ed25519** | | | | |
| Checking a signature | 54 to 61 | 95 to 102 | 52 | 91 |
| Blinding | 97 | 168 to 179 | 88 | 159 |

Six later runs on family 26, beside other work, were like its third column: libsodium's agreement took 33 to
35 µs, and OpenSSL's 28 to 29 in five of them and 34 in one. So the last column rests on a single run.

We had [picked OpenSSL's undeclared routine](cipher-library.md#the-handshake) on family 26 alone. Commit
e6106d4 goes back to libsodium's documented call. That gains 2 µs on family 25, and usually **loses 5 on
family 26**, where it cancels what NN saves a host. It is a close call, which we gave to the documented
function. Key pairs still come from libsodium's undeclared table. Without it a host on family 25 would spend
73 µs more on a visit, or 32 more with libdecaf as a further library.

The larger finding is the busy columns: a neighbour on the same core costs more than any choice of library.

## The first hop

A hop's NK handshake has two agreements. `ee` gives fresh, forward-secret keys. `es` hides the request, and
proves that whoever answers has the relay's daily handshake key. An origin sends all its first hops down one
link to the guard, which hides them already. So the proof is needed once for the link, and every later first hop
can use NN, which is `ee` alone.

Our first version (4f4d2e5) used NN from the start, since the link proves the guard's identity key. Writing
this page showed what that lost. A thief of the identity key, on the wire between an origin and its guard,
could now open the first layer and learn the vanguards. Before, that also took the daily key. Binding NN to the
link's transcript would not have helped, since the thief knows it.

So the first circuit on a link uses NK, and the guard's reply names the link by its transcript. Putting the
transcript in the prologue would do as well, but the handshake could then not begin until the link was open.
Why this is as safe as NK for every circuit:

- **The guard is authenticated, by both keys.** The link proves the identity key. The NK reply shows that the
  holder of the handshake key is at the other end of this very link: a transcript covers both ends' ephemeral
  keys, so a thief who passes the request on over a second link gets a reply that names that one. Each NN reply
  then comes in that link's authenticated frames. This is a little stronger than before, when such a thief
  could pass circuits through and watch their cells.
- **A proof does not outlast its link or its key.** After a reconnection, or when the roster lists a new key,
  the origin uses NK again. It checks once more when the reply comes, since a refused first hop may be sent
  again on a newer link.
- **Keys are as fresh.** Both ends still draw a key for each circuit, and no secret is kept between circuits.
- **The first message holds no secret:** a public key, position 0 and `Forward`.
- **Nobody can force NN.** The origin alone chooses it, and only for position 0. Relays refuse it elsewhere.
- **Nothing new links circuits.** Only the guard sees the choice, and it sees the link itself. Each origin
  keeps its own proofs.

It costs each link 32 bytes. A test has a relay pass a first hop on to another, and fails if the transcripts
are not compared.

NN meets the origin's key only while writing the reply. That step used to abort on a key of small order, as
one that could not happen. It now fails and closes the circuit, and a test sends such a key. The published
vectors that we use have no NN, so its test compares bytes with those of the Python library dissononce.

## What it gained

Commits ddf7452 and 4f4d2e5 differ in the library and in NN. They ran in turn, three times each, on an
otherwise idle family 25 machine with 32 virtual processors and 40 relays. Every visit succeeded. The later proof
on each link leaves the counts as they were.

| CPU for a visit | Before | After |
|---|---|---|
| One host on one core at 500 visits a second, 50 ms links, µs | 1,078, 1,170, 1,179 | 1,048, 1,140, 1,147 |
| All nodes in that run, ms | 13.1, 13.4, 13.9 | 12.9, 13.4, 13.3 |
| All nodes, 50 visits a second to ten hosts, no delay, ms | 14.9, 14.3, 15.2 | 12.8, 14.4, 15.6 |

The host gained about 30 µs in each pair, where the table above predicts 50. The ranges overlap, and for all
nodes the gain is lost in the noise.

## What limits it

Nine agreements and five key pairs are 395 µs on a quiet core of family 25, and about 625 on a busy one. The
curve was about 57% of a host's time in a profile. So **520 µs is out of reach on a shared core**, and on a core
of its own would leave 125 µs for all else. For all nodes, the curve is 3.1 ms of a cold visit when quiet.

We weighed these and built none:

| Idea | Would save a host | Why not |
|---|---|---|
| The first hop's keys from the link, with no agreement | 51 µs | The hop would have no fresh key |
| A secret kept with each vanguard, in place of `es` | 34 µs | The vanguard could tell which circuits share an origin. Their common guard suggests that now, but does not prove it. |
| Relays sign batches of one-time keys | Up to 68 µs | A signature costs more than `es` unless the origin remembers it. A relay could then give out marked batches, and time who knows them. |
| One key pair for two hops | 17 µs | For hops 2 and 3, the vanguard and the last hop would see the same key. For 0 and 1 it links nothing, but Noise forbids it and its proofs assume otherwise. |
| One combined agreement, as in HMQV | At most a quarter | It is not Noise, and needs point arithmetic that is slower in these libraries than their X25519 |
| Several agreements at once in vector registers | Most of the curve, with AVX-512 | Debian 12 has no such library, and we [did not keep our own](crowds.md#eight-agreements-at-once) |
| Key pairs made ahead | Nothing, on a full core | About eight are on a cold visit's path, which is 0.14 ms of 940 |
| A quicker key schedule | Under 3% | In the profile SHA-256 is 1.1%, and expanding AES keys 1.5% |
| A visit asks one directory, and others only if need be | Nothing; 0.35 ms of all nodes' curve work | "Not found" would take twice as long, and one frozen directory would delay a fifth of a service's cold visits |
| Introducing through the lookup's stem | Nothing; 0.45 ms of all nodes' | Its last relay would see both the place on the ring and the introduction point |
