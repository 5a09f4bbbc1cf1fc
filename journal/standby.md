# A standby host, and two hosts with one key

A standby must take over within 30 s, and two live hosts must settle on one. The hosts may not know where
each other is: a direct heartbeat would let whoever seizes one find the other.

## How to tell that the first host is alive

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| The first host republishes every few seconds | Five circuits and five disk writes each time, for every service, since a host cannot know that it has a standby |
| The standby makes a whole visit | A rendezvous circuit built by the first host every few seconds, which is how guards are discovered. It needs a client key too |
| Ask the point whether the token is registered | Cheap, but it is the point's word: one liar of three keeps a dead service off the air for good |
| **Ask to resume a session that does not exist** | Chosen |

The last needed no new message. A host already answers it with a sealed refusal over the introduction
circuit, so the proof is authentic and fresh, and the host builds nothing. A flooded host cannot answer a
knock that carries no work, so "busy" from most of its points counts too. Taking over would only move the flood.

A private descriptor hid its points from the standby as well. Listing the hosts as one more client would
have taken one of the small descriptor's six places, with a key that outlived the signing keys. Instead the
pass that opens the points is derived from the period's signing key.

## Who gives way

The first idea was "the newcomer wins": a host that finds its acknowledged descriptor replaced stands by.
It fails a lone host. An old descriptor with a higher revision can turn up on a seat that was down, or for
the next period, and the host would go off the air for a rival that is long dead. The hook in the publisher
that let a host decline to outbid had the same flaw, and was removed. Also, two hosts that split the seats
between them would both give way.

So a host always outbids first and asks afterwards. It gives way only to a sealed proof of life from a
higher rank, and ranks are totally ordered. The price is a few seconds of bidding when both are alive.

Outbidding is silent: the loser would learn of it at its next routine audit, 15 to 30 minutes later, and
report itself reachable until then. So the knock after an outbid is a *contest*, which makes the other look.

## What went wrong

- The contest first made its receiver check one directory, and the loser dropped its points at the first
  hint that showed the winner. The end-to-end test caught a revision that came after the two had
  "settled". It was not traced, but reading the code showed a worse case: the loser's last bid can sit on
  a minority of seats, where one check misses it and visitors find dead points. Now every holder is
  checked, and the loser keeps its points for one more round.
- The contest was first a session id of zeros, which any visitor could send, forcing five circuits or more every
  2 s. It is now derived from the signing key.
- A draining host refuses unknown sessions, which would have proved it alive for as long as it drained. It
  now says "gone".

## Figures

24 relays on one machine at a load of about 100 on 32 cores, a period of 60 s, and eight services for each
of the first three rows, all at once. Each visit had new SOCKS credentials, and so made its own lookup.

| Seconds | No delay | 50 ms on each link |
|---|---|---|
| From killing the first host to a visit that the standby serves | 11.6 to 14.5 | 14.1 to 16.9 |
| The same, from freezing it | 12.3 to 16.4 | 13.5 to 16.3 |
| From starting two hosts, neither a standby, until one has closed its points | 5.4 to 8.5 | 7.0 to 10.6 |
| From the first host's return until the standby has closed its points | 7.4 to 9.6 | 9.7 to 10.9 |

In the delayed run, none of 832 visits failed during and after those returns, and none of 671 in the two
minutes after two hosts had settled. Both spans include a change of period. Visits were not tried while two
new hosts were still bidding.

The 15 s of silence is a choice, not a measurement: it is meant to outlast a live host's change of guard, and
leave half of the 30 s for a slow publication. A needless takeover costs little, since the standby gives way again.

## A copy that starts beside a running host

Outbidding first was wrong for the commonest second host, a restore drill. Ranks were random, so the copy won
half the time, and it took visits for some seconds even when it lost.

| Option | Why not |
|---|---|
| Every host starts as a standby | A lone restart would wait 15 s |
| Remember our own `start` on disk, and skip the check for that descriptor | A copy of the whole folder remembers it too |
| Let the first publication's refusal be the lookup | Seats that lack the descriptor, or the next period's, would take the copy's |
| Rank by the time of starting | It shows uptime, and trusts two clocks |
| **Look up and knock while the points are set up; rank next to what was found** | Chosen |

After a restart the old points say "gone" in one round trip, so the check ends about when the new points are
ready. From starting a host until it prints its address, 9 times each, 24 relays on loopback at a load of 180 to 250:

| Seconds: median, worst | 0.1.0 | Now |
|---|---|---|
| After SIGTERM | 0.15, 0.60 | 0.09, 0.13 |
| After SIGKILL | 0.11, 0.28 | 0.08, 0.14 |

At that load the difference is noise, and links with delay were not measured. After a power cut the points do
not know, so the host waits its 3 s. Each service's start costs a lookup and three knocks more.

A rank relative to the last one lets `--take-over` move a service there and back any number of times, which a
flag bit could not. A host that learned nothing ranks low, so the old contest still settles it the right way.

## A standby for thousands of services

All its services looked the first host up at once, starved each other of circuits, and took that for its silence. Their lookups now take turns, 64 to 256 at a time for each colour, and
a round in which one waits is not counted. With 3,000 services and 24 relays, one run each, at a load of 80 to 100 on 26 cores:

| | Before | After |
|---|---|---|
| False alarms in 80 s | 2,852 | 0 |
| Cores of the idle standby | 0.7 to 0.8 | 0.6 to 0.95 |
| From killing the first host until all are reachable | 72 s | 51 s |

The cost stays, since nothing in a descriptor shows that two services have one host. Two ways round that were weighed on paper. Knocking for a few services on behalf of all would miss the death of a host that has
only one of them. Knocking less often can gain only half, since a first host that hears none for 8 s audits all its seats. A take-over cannot be quick either: each service needs about 30 circuits.

## Not done

- A first host whose backend is down is still alive, and is not replaced.
- Sessions do not move between hosts.
- A standby costs one circuit every 3 s for each service. That suits a newsroom, not a host of thousands.
