# Choosing among instances

## The problem

A descriptor now lists several hosts, and keeps listing one for some seconds after it dies. A visitor must spread load over those that share, leave a dead one within 3 s, and wake a standby
only when that may help. And whatever it hedges, one connect must reach one backend.

## Whose turn it is

| Question | Options | Choice |
|---|---|---|
| By what does it choose among those that share? | A weight in the descriptor, which every change would publish and which shows each host's load. Or at random, and by what the point says | At random, by instance and not by point: a loaded host has more points, and would get more visitors for it. Eight hosts each had 11.5 to 13.6% |
| When is a standby asked? | After every point of the first host has failed, which for a frozen one takes two rounds of hedges. Or after any failure, which costs each broken path a needless second | When a point misses the first host or holds its hello, or after three tries |
| What does busy do? | Pay at once; or ask every instance | It asks two more without paying. If three are busy the rest are too |
| How does a returning visitor hear of a new host? | Only at a failure, which may be hours away. Or a lookup with every visit | One visit in four asks one seat |

These were weighed on paper, and only the choices were built.

**A wrong guess.** We kept the 2 s that a visit waits when a point says `crowded`. But a point says that of a host that has just frozen, as its window shrinks. In `hosts-failover` the p99 of first visits
in the slice of a freeze or cut was 3.29 s, on both seeds. With an untried sibling the wait is now 1 s.

## A call on an open session

A call that had sent no bytes could already move to a new session. But its Open makes the host dial the backend, so a host that thawed gave its backend a second connection. That was rare with one host, and would be routine with several.

| Way | Round trips to the first byte, through SOCKS | Why not |
|---|---|---|
| Open, and move anyway | 2 | Two backends hear of one connect |
| Open, and never move | 2 | Every returning visitor to a lost host fails |
| Ping, and then Open | 3 | Slower than a new visit |
| **Ask for a promise, as a greeting gives one** | 2 | |

The price is that a request to a shared service cannot leave with its Open, so through the HTTP proxy it takes two round trips where a lone host takes one.
A lone host's calls still send Open at once. If such a call sent nothing and its host is then replaced, the old backend can get an empty connection.

A request that is under way when its host is lost cannot be sent again, and is reset: 1 to 3 of the 40 to 52 visits that were open at one of `hosts-failover`'s three faults.

## Results

`scripts/simulate hosts-failover` has three hosts, and 10 new and 10 returning visitors a second. None of about 4,000 visits that began after a fault failed, and their p99 was 1.6 s.

Eight hosts miss their goal of 0.85 of eight times one. Each is a simulated machine at a fraction of a core, and is offered about 1.7 to 2 times what it serves. One run each:

| Speed of a host | One serves, a second | Eight | Ratio | The others were told |
|---|---|---|---|---|
| 0.01 | 19.4 | 103 | 0.66 | `busy`, all |
| 0.02 | 41.6 | 256 | 0.77 | `busy`, all |

At 0.02, joins for each visit served rose from 0.61 to 0.71, which includes hedges that two hosts both answer. Stems rose from 0.62 to 0.92, since the hosts sent each other 46 knocks a second.
That cost is fixed for each host, so the ratio should be better on faster ones. Solving visitors' puzzles makes larger runs too slow to simulate.

## Further runs of eight hosts

This is the detail behind [several-hosts.md](../docs/several-hosts.md), as it stood shortly before 0.4.0.

`capacity` has eight clients and no delay, and stops each host with SIGSTOP whenever it has had its share. Each load lasts 20 s, of which the last 15 count. Those that were not told `busy` got SOCKS reply `01`,
since the clients were short of CPU too. In three further runs, at a fixed 225 visits a second on the same busy cores, the eight served 93 to 102 a second, and 64%, 90% and 93% of the rest were told `busy`.
All the others were [`overloaded`](../docs/protocol/overload.md#at-a-client): they had waited 7.5 s at their own client, and made no attempt. Every visit that made an attempt was served or told `busy`. One run with `--share 0.01`, at 198 visits a second, told all 1,812 that it did not serve `busy`. Its two ratios were 0.91 and **0.86**.
