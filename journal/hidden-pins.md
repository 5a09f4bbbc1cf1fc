# Pins that are hard to find

## The problem

Release 0.1.0 chose paths as one would for safety against a single hostile relay: never the same
family twice, never a pin as a rendezvous point, avoid what has just been slow. Each of those rules
makes what strangers see depend on the pins. A study of that release, on private networks of 24 to 48
relays, found these ways in:

| Way | Result |
|---|---|
| Elimination: the relay that is never a middle or a rendezvous point is a pin | One rendezvous relay named a host's guard after 44 to 124 joins. A service with no relay learned a client's guard and vanguards in 39 visits |
| The guard is also the seat or the point, and so can name the address | 262 of 1,500 cold visits. Calculated for 3,000 relays: 1 in 520, and 74% of hosts in 105 days |
| One authority delays the roster differently for each relay | The guard of 7 hosts in 9, from one entry |
| A service refuses rendezvous points | 46 from one visit |
| An ordinary outage of 30 to 41 s | The host dialled an authority 4 times in 8, just as its service came back |
| A guard restarts while a visitor has 12 sessions open | Named in 5 trials of 5 |
| Round trips, in 130 visits, with 1 ms of noise | A host's guard ranked first in 8 of 8, and a client's in 6 of 8 |
| The same, to link two credentials; two addresses on one host | 8 of 8 with none false; 8 of 8 with 6 of 112 false |

The first two pull against each other: keep the guard out of visible places and its absence names it,
let it in and it sees both ends. The last three are still open, and are in the threat model.

## The study's cures

| Cure | Result |
|---|---|
| [Two classes](relay-classes.md) | **Built.** With 8 visible relays, three can be lost; with 6, fetches fail after two |
| A second guard whenever the first is the last hop | **Fails.** Its other round trip ranked the first guard top or second for 5 hosts of 6 |
| The origin delays its quicker vanguard | **Fails** after four changes of vanguard, and at once by timing credit |
| Staying on the standby after a failure | **Rejected.** Calculated: time on a named guard falls from 69 to 24%, but time on a hostile one doubles |
| The guard holds replies to a fixed figure | Works: chance, after four changes. Cold p50 on uneven lines goes from 1.01 to 1.32 s. Not part of this change |

## Visible hops go by weight and nothing else

`test_independence.py` has every relay record every hop: 24 relays with round trips of 2 to 114 ms,
half of them in families of two, and a last hop's answer dropped every 80 ms for half of the visits.
For each origin, guard and vanguard it holds the counts of visible hops against equal weights. One run
each of 2,000 visits, at a load average near 100:

| | 0.1.0 | Classes, with the latency filter put back | As built |
|---|---|---|---|
| Last hops that were their own circuit's guard | 510 of 17,176 | 0 of 16,898 | 0 of 16,558 |
| Middles built: chi-square on its degrees of freedom | 1,949 on 552 | 136 on 143 | 168 on 130 |
| Rendezvous points | 1,508 on 345 | 70 on 77 | 81 on 90 |
| Middles of the stems that were used | 684 on 184 | **196 on 66** | 55 on 40 |
| The least chance of those | 1e-150 | 2e-14 | 0.013 |
| One host's circuits by vanguard: calm; with stalls | 370, 144, 3, 6; 826, 363, 55, 60 | | 358, 154; 794, 266 |

So the [latency filter](quick-paths.md) fails by itself, and is gone; commit 90543dc has it. It only
shows in the stems that are *used*, so a test of what is built would have passed it. The test's delays
belong to relays and not to pairs, so it shows a departure from weight, and not the further step from
there to the vanguards' whereabouts.

Two smaller dependences went with it, found by reading:

- Doubts about middles. A stem is overdue more often when its middle is far from the vanguard, and the
  far side could cause a doubt at will, and then see it in another service of the same host.
- The pool gave out the stem that had finished last, which in a batch is the one with the furthest
  middle. It now goes by the order of starting.

## Only a probe counts against a pin

A stall used to cast doubt on every hop of its path. The far side could so bring all four vanguards into
use, and have four round trips to compare. Now it only prompts a circuit that ends at the vanguard.

The same probe finds a guard that answers pings but reaches nobody, which used to fail every visit for
as long as it lasted. Trying the vanguards behind a standby is what tells that from four dead
vanguards. A host has to notice by itself, so it probes every 2 s behind a guard that carries points.

| Heartbeat | Link crossings a second, for a host with one service, on paper | |
|---|---|---|
| A ping every 5 s to each guard, as before | 0.8 | Blind to the cut |
| A new circuit every 2 s | 4.4, and a handshake a second | |
| An echo on a ready stem | 3.4 | Tells a middle that the stem is a host's |
| **An echo on a kept circuit to the vanguard** | 2.4 | |

On 24 relays with 50 ms links, we cut both guards in use off from all relays, and began a cold visit every
half second. None of 192 failed. The first one ended this long after the cut, on 32 shared cores:

| Load average | At a host, s | At a client, s |
|---|---|---|
| 49 to 68 | 3.9, 4.6, 3.2, 4.2 | 3.0, 3.9, 3.4, 3.4 |
| 104 to 278 | 5.3, 4.5, 7.4, 5.9 | 4.0, 8.5, 6.3, 7.6 |

So the aim of 5 s is met with little to spare, and not on a starved machine.

The first version crashed. A probe whose vanguard was marked down meanwhile was freed inside its own
call. No test of ours had a mark arrive at that moment; the simulator and the yardstick's `freeze` found
it within minutes of each other.

## Nobody can ask which roster an origin has

The plan was to delay new relays and new keys. But a down mark shows the same thing: an attacker lets
its own relay be marked down, and notes when a host last draws it. So do weights. It was simpler to keep
a second roster, a minute behind by signed time, than to list the changes that matter.

| Option | Why not |
|---|---|
| A time in each relay's line | Needs the old key in the roster too, and says nothing of marks that are lifted |
| Keep each roster that arrives, and use it a minute after its time | Entries that came in one batch take effect together, which shows the delay again |
| Delay the whole roster | Seats count only answers at their own generation, so fetches would stop for that minute |

Stems do not miss the prompt down marks much, since a vanguard probes a relay that is marked down and
closes its circuits itself. The price is a second copy of the relays, about 0.7 MB for 3,000.

A fixed time is only as good as the clock. Network time is the best that the entries have shown, less a
thousandth of the time since. So an authority that always delayed one relay by a second would, after
1,000 s, have set all its users a second late. Relays now change authority every 10 s, which bounds that
at some tens of milliseconds. This was reasoned, not measured.

## Three rendezvous points

Ending a visit at the third refusal would stop only a service that refuses. One that stalls, or breaks
the session, gets as many. So the limit is on relays named, and lasts through resumptions, and later
attempts build new circuits to the same three. Sharing three *circuits* among the attempts would save
those builds, but a rendezvous takes one greeting and one early message. In the test, a host that joins
seven times was offered 5 and 6 points by 0.1.0.

## Guards that can be dialled

Whether a guard can be dialled is asked of the machine's own routes, and not learned from failures,
which anyone on the line could cause. A machine with a route for IPv4 that leads nowhere is therefore
not helped. A move adds one guard of a colour, and only if none of its three will do. Drawing three would
give standbys at once, but trebles the chances of a hostile one at each move.

The file `guards` now holds addresses. Otherwise a host restored from `keys/` and `guards` would have
had to show itself to an authority, to learn where its guards were.

## What churn does to all this

`tools/vanguards/odds` gave the one result that we did not expect. At 5% of relays leaving each hour,
30-day vanguards are no better than 7-day ones: an attacker with 1% waits 9 days either way, against
461 and 147 with no churn. Our limit of six replacements a day does not bind, since four pins need
between four and five. Drawing pins only from relays with a long record of staying up would help. That
is a matter for the roster, and is not built.

## The price

The yardstick, at 90543dc and at a0b5451, which also has hybrid keys and has a reused session wait for its
host. That doubles the median of *reuse*, and is no part of this change. Seeds 1 to 3, three runs of each,
seven networks at a time on 32 cores of an AMD EPYC that ran nothing else. No visit or download failed.

| p99, s: median (range) | 0.1.0 | Now |
|---|---|---|
| `crash`, return | 0.94 (0.94 to 1.06) | 0.96 (0.95 to 1.04) |
| `crash`, reuse | 1.14 (0.94 to 1.25) | 1.25 (0.95 to 1.26) |
| `freeze`, return | 2.03 (1.81 to 2.74) | 2.17 (1.82 to 2.85) |
| `freeze`, reuse | 2.17 (1.70 to 2.95) | 2.54 (1.91 to 2.82) |

We had expected `freeze` to suffer much more, with no doubts about middles and only three rendezvous
points. A test network settles in 2 s. With a real network's minute, three runs of seed 1 gave 1.70, 1.83
and 2.77 s for return, and no failure.

`cold --links uneven` ran once for each seed, old beside new, at load averages of 111 to 132:

| Seeds 1, 2, 3 | 0.1.0 | Now |
|---|---|---|
| p50, s | 1.10, 1.12, 0.84 | 1.15, 1.09, 0.93 |
| p99, s | 1.85, 1.68, 1.65 | 1.73, 1.54, 1.40 |

Each run draws new guards, which moves a p99 by up to 0.3 s. So these runs show no cost of losing the
filter, and no gain either.
