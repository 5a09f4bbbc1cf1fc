# Early data

## The problem

An optimistic application hands over its request with the connection. Tor then takes 1.56 s for a cold
visit, so half is 0.78 s. We took the same 18.5 round trips as for any visit, 0.95 s, because the request
sat at the client until the greeting came. Two promises stand in the way of sending it sooner: it must
arrive once, though a visit may make 48 attempts, and it must stay secret when keys are stolen later.

## Where it could ride

Counts are in link round trips, with the lookup's 4.

| Way | Count | Why not |
|---|---|---|
| In the hello, under the point's key | 11.5 | That key lives for a day. And every introduction of a flood would reach the backend. |
| The same, under a short-lived key in the descriptor | 11.5 | The flood again, and 400,000 descriptors republished every few minutes. |
| Left at the rendezvous point from the start, under the point's key | 15.5 | Secret for only as long as a day's key. |
| **Left there when the point has answered with a short-lived key** | 15.5 | Built. |

The last two take equally long because the host hears nothing from the rendezvous point until its join
is answered, at 8 round trips after the hello left. The key is back at 4, and the request is in place at
5.5, half a round trip before the join. So nothing is gained by having the key sooner, and 12 cannot be
reached without letting a bare introduction dial the backend.

## One-time keys, and why we did not use them

The plan was that a point hands out one-time keys with its credits. But a point that lies can give a
client a key and keep the hello, so the host never learns that the key was used. What bounds that is an
expiry on the host's own clock. With an expiry in place, using each key once adds nothing against a lying
point, and costs a key pair and a signature for every introduction of a flood. So there is one key for
each point, erased within 150 s. An idle session's keys are kept for longer than that.

The first sketch issued a key only when a point had traffic, so that idle services would pay nothing.
That tells any visitor whether somebody else came in the last minute, which for a tip drop is just what
must not leak. Keys now change by the clock. By arithmetic that is about 10,000 cells a second for 400,000
services.

The key must be signed, or the point could offer its own and never erase it. The descriptor has no room
for another key a point, so the listed key is now the X25519 form of a signing key, as for links.

## Once

The first sketch had the host remember "delivered" or "void" for each request, and tell the client
which. It was simpler to make every attempt lead to one session, in which the request is record 0. The
client always sends that record again, and the session's numbering drops the repeat. So a lost, late or
unreadable early cell costs nothing but the head start, and a relay may drop it at will.

Deriving the session from the claim, with no table, fails: a late hello would begin a finished session
again, and a resuming client would then deliver record 0 twice. Hence the table of claims.

A restarted host cannot know what its predecessor delivered. The stamp lets it see that, and refuse. This
is the one case where a visit fails that would have worked without early data. A host that stops cleanly
takes its keys back first, so it needs a host that froze or lost power in the last 150 s.

An error page invites a second try, so the HTTP proxy sends only `GET` and `HEAD` early. A SOCKS
application that writes before the reply has accepted that doubt itself, as it does with Tor.

## Evidence

`tests/unit/session/early_test.cpp` races real handshakes and sessions through relays that lose messages
or hold them for up to 200 s, with host restarts and a full table. In 40,000 seeds no request arrived
twice; in 2,553 of them the backend had it before a hedge won the race. Two planted bugs, hedges without the
claim and a host that takes any stamp, each make the checker report two backend connections.
`tests/e2e/session/test_early_data.py` drops the greeting, or the reply to the join, on real processes.
One optimistic run each of `crash` and `freeze` had no failure.

## What limits the optimistic line

The first runs gave a p50 of 0.794 and 0.796 s, and the first table 0.808, which is 0.515 of Tor. Most of that
miss came from the method: Tor's networks were warming up on the same cores. With cores of its own
(`1c3a620`), and spare stems built 2 ms after the request has left (`d9e377e`), it is 0.784 to 0.785 s, against
Tor's 1.567 to 1.570. One trial met the goal, at 0.499, and the table's three runs miss it by a millisecond or less.

The 15.5 round trips are 0.775 s. `bench/critical-path` walks back from a first byte through the packets that led to
it, and shows the rest. These are ms, in two runs on ten quiet cores of family 25. Its visits go one at a time under
a packet capture, and take 3 ms longer than the yardstick's.

| Spent in | Optimistic: 31 links crossed | Plain: 37 |
|---|---|---|
| The delay proxy, beyond its delay | 5.2, 5.3 | 5.7, 6.2 |
| Relays | 3.8, 3.6 | 4.2, 4.3 |
| The client and the application | 1.8, 1.7 | 2.0, 2.2 |
| The host and the backend | 1.2, 1.3 | 1.0, 1.1 |

No step waits for a timer, and none takes much over a twentieth of the total. The proxy's share is not ours, and most of the
relays' is being woken. Key pairs made ahead, and sending a lookup's first request before sealing the other two,
might save 0.4 ms. The second would cost packets, and no visitor could feel either, so we built neither.

We looked again for a link crossing to drop, and found none:

| Idea | Why not |
|---|---|
| Send the request through the introduction point, once it has given the key | It reaches the host 8 round trips after the hello left, as it does now |
| Send it with the hello, for the point to wrap under the short-lived key | A point that keeps the inner message needs only the day's key later, so secrecy would rest on the point |
| Have the directory pass the introduction on | The client cannot write one before it has read the descriptor, and the directory must not read it |
| Open the rendezvous at a relay that the host already reaches | That shortens the host's path, or lets it choose the client's last hop |

## What limits the "return" line

The goal is 0.75 s, and we take the same 0.94 s as for a cold visit. The yardstick makes a return with
new SOCKS credentials. Tor keeps one descriptor cache for all credentials, and skips the lookup. We
promise that two identities share no descriptor, since a service could otherwise link them by giving
each lookup different points. So it is a cold visit: 18.5 round trips, of which none is slack.

| Way to save the lookup's 4 | Why not |
|---|---|
| Share the descriptor, or fetch a spare one for the next identity | The interface forbids it, and a spare tells the service when the earlier identity was active. |
| Answer SOCKS at once, or when the point says that it has no queue, so that the request goes early (15.5) | Offline and refused could then only be resets, where the interface promises a reply for each. It would still miss, at 0.78 s. |
| Introduce while looking up | There is no point to introduce to. |

A true return, by the same identity with a cached descriptor and no session, is 14.5 round trips, and
11.5 with early data. `bench/everyday/measure again` times both; see `docs/performance.md`.
