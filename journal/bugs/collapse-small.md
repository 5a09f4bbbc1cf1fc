# The collapse, on 80 relays

**Open.**

**Found by** the run at full size ([scale](../scale.md#the-whole-target)), and in this small form by the model tester for overload.

**How it showed.** 80 relays and 1,500 clients on ten machines, each of which can send 750 packets a second, where calm traffic is 350 to 420.
After a cut of one machine no visit was served. The simulation falls over even before the cut, at a burst of roster entries to clients.
Unless it says otherwise, what follows is from the simulation, mostly from one seed.

**Causes.** There are at least three loops.

1. A dial had 4 s for two round trips. Past a second of queue at each end, every dial cost a dozen packets and failed, and each client
   dialled its six guards for ever. That alone kept the queues full after the load had fallen by three quarters.
2. A visit in a congested network costs two or three times its calm packets, and is refused part of the way. With no redials at all,
   the usual 30 visits a second keep the lines full, and few are served.
3. Upkeep that no refusal covers: clients change guards and drop their stems, and order the roster afresh. With visits ended at the first
   refusal, clients' stems were still the largest cause of packets.

**What was changed.** It eases the first loop, and does not end it. A dial that follows a silence gets 15 s, unless the node hears nobody at all. With the load cut at 45 s, seed 1 began 5,851
connections in place of 20,746, and served 58 of the last 78 visits in place of 1. Seed 2 still served none. On real processes, in one run, nothing was served
from 20 s on, and 134,613 connections were begun, against 159,800 before. Our guess is that clients in a deep collapse hear nobody, and so keep the short limit.
Without that exception a node would come back from its own outage up to 8 s later.

**Tried, and not kept.** Each row is seed 1, with about 2,000 visits.

| Change | Served |
|---|---|
| None | 4 |
| Idle clients pause for up to 120 s | 34 |
| That, and roster entries spread over 20 s | 394, nearly all before the cut |
| Every limit on a link's silence at 15 to 30 s | 78 |
| All of those, a patient follower and no hurry for a standby | 566, with 1,096 connections |
| Long dials, and a visit ends at the first refusal | 132 |
| Long dials, and idle clients rebuild no stems | 250 |
| Nearly all together, and a visit ends on lag too | 658, and 145 of 150 at 100 s |

**Wrong guess.** That links closed for their own queue's silence were the whole of it. They make the collapse deeper, and outlast its load.

**What is left to try.** Admit a visit once, at its guard, and then refuse none of its circuits; put upkeep under the same admission.

**Cost.** A peer that comes back while it is being dialled may be found up to 8 s later.

**Test.** `test_past_capacity.py::test_a_network_short_of_packets_recovers_from_a_cut`, which is expected to fail.
`LinksTest.ADialThatFollowsASilenceIsGivenLonger` shows the longer dial.
