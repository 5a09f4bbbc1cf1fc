# Hostile tests

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

These tests are model-written, and are no substitute for an outside audit. The figures are from a
32-core AMD EPYC virtual machine that was busy with other work.

## Rogue relays

`build/tests/rogue` is the whole program, with the linker diverting five calls to `tests/relays/`.
The shipped binary has no such hook. A test gives its rogues orders through a folder, and they record
what they see there.

| Order | The relays | The test requires |
|---|---|---|
| `lie` | Show a descriptor with a changed byte, from another service, from another period, or signed by the unblinded key | `bad_descriptor` when all lie; a visit that works when only one seat is honest. A forgery with no flaw must be accepted. |
| `tamper` | Flip, mark, shrink, grow, drop, repeat, replay, reorder or inject one cell, on each link that a relay sends on, in a download, an upload, or a circuit's first cells | The right bytes or a reset. In a transfer, only the next relay sees a mark or a bad cell. With the order `careless`, the mark must be seen further on. |
| `spy` | Record each circuit's neighbours and purpose | No relay is next to both the client and the host of a lookup, an introduction or a rendezvous. With `colour-blind` clients, one must be. |

CI traces 240 visits. This traces 10,000, by 40 clients to 20 hosts over 12 relays, and finds no
relay next to both ends:

```sh
LH_VISITS=10000 /usr/bin/python3 -m pytest tests/e2e/guard/test_anonymity.py
```

That file also searches every relay's and authority's debug log, status and disk for the addresses
of a client, a host and a service, as text and as bytes. And it runs a client under `strace`, which
must show no name lookup and no connection but to the network's nodes.

## Fuzzers

`scripts/fuzz [SECONDS [TARGET...]]` runs libFuzzer under AddressSanitizer and UBSan, from seeds that
it generates. CI gives each target 10 s. These are the figures for `scripts/fuzz 600`:

| Target | Input | Also checks | Runs | Edges |
|---|---|---|---|---|
| `relay` | What two neighbours do after valid handshakes: messages, forks, raw cells, stalls, hang-ups | No circuit or counted byte outlives the links | 456,331 | 4,291 |
| `session` | Records behind the cipher, applications' actions, handshake messages, KEM keys | Made-up handshakes and malformed keys are refused | 164,058 | 2,143 |
| `directory` | Requests, other seats' replies, descriptors and their sealed bodies | Each request gets one reply; only genuine descriptors verify | 1,030,870 | 2,597 |
| `roster` | Updates, proofs of forks, recovery files, old snapshots, signed changes, signed agreement messages, reports | Only what was signed is adopted | 2,629,176 | 4,972 |
| `parsers` | 32 message and stored types, fragments, addresses, key files, TOML, settings | Each value has one encoding | 1,897,502 | 7,492 |
| `proxies` | SOCKS5, HTTP requests and responses, control requests | How a request is cut up does not change where it goes | 136,665 | 3,474 |

The origin's side of a circuit, and the roster's feed and check-in, have only their messages fuzzed, and not their state machines.

## Sequences of well-formed messages

`Sequences.*` runs a real host, client, relays and seats in the simulation, beside one peer that holds real keys and acts at random for 40 s. No daemon may end, and an honest visit must work afterwards.
CI plays three seeds of each, also under the sanitizers; [the long form](../../docs/development.md) plays more.

| The peer | Sends |
|---|---|
| A visitor | Hellos that begin, resume or claim a session, copies of them, early data, rides, knocks, moves, second circuits and frames |
| A host | Registrations at points and seats, descriptors, verdicts, refusals and greetings that disagree, moves, second circuits and frames |

## Relays at their limits

`tests/e2e/relay/test_relay_limits.py` gives relays 96 descriptors and twice as many strangers, limits their
bandwidth, and stalls readers. Relays limited to 300 kB/s carried about 210 kB/s of a download in
three runs of five, and about 100 kB/s in the others, probably with one relay twice on the path.

`scripts/rig run stalled-readers` times one-byte chat on 12 relays with no added delay, while the same client and host carry 100 stalled downloads.
In three runs (`journal/hostile-tests.md`), timed through SOCKS, the chat's p99 was 2.5 to 2.9 ms with those downloads and 2.6 to 3.4 ms without.
The client grew from 8 MiB to at most 151, and then fell to 10. The host stayed under 13 MiB, and each relay under 10.
