# Shedding early on a starved machine

**A visible relay now turns middle hops away at 25 ms of lag, if other middles have room. That cuts the slow visits of `starved-machines` by a quarter, and does not bring its p99 to 2 s.** Most of the rest are behind a pin. [The protocol](../docs/protocol/overload.md#at-a-relay) has the rule.
Every figure is one simulated run. Nothing here has run on real processes by itself.

## The problem

We traced each relay's lag, window and refusals on 978b29b6, with [throwaway code](room-elsewhere-trials.patch).
Most slow visits begin in the first 10 s of a machine's starvation. After that, origins have left its pins and it just keeps up. This is a machine that needs about 2,300 packets a second, and is given 1,700:

| Seconds since | Its line's queue, s | Its relays' [shared windows](shared-window.md) | Their links wait, s |
|---|---|---|---|
| 0.5 | 0.2 | 16 to 31 | 0 |
| 2 | 0.4 | 4 to 14 | 0.6 to 1.2 |
| 5 | 0.1 | 3 | 2.7 to 3.1 |
| 7 | 0 | 13 or more | 0 |

With every window at 3 it still sent about 1,350 packets a second. Those are acknowledgements, guards' links to origins, and its own host and clients.
So a quarter too much takes nearly all that the windows govern, and pins wait as long as middles do. A middle refused nothing below 200 ms of lag, which it reached after 2 s.

The most that shedding can give is small. A visible relay gets 22 circuits a second at position 2. At a guess of ten packets each, less the refusal, that is 13% of such a machine's.

## The design

A refusal is a gain only if the next relay drawn has room. In an overload it [wastes a stem](upkeep-that-yields.md#which-mechanisms-earn-their-place), and a relay's own queue cannot tell the two cases apart.
So `RoomElsewhere` asks other middles, by the poll that guards already use. The wire is unchanged.

| Whoever | Gains |
|---|---|
| Lies that it is full | The relay sheds as it did before |
| Lies that it has room | Nothing, unless the relay lags and four more of six say the same |
| Floods honest middles | It takes one out of most draws with 40 ms of queue, where it needed 800. That fails as their share nears a half, and the old way remains |
| Is polled | That the asker has a queue. It tells nothing of an origin |

A client still forks at most three times ahead of need, and no origin remembers a refusal. Pins do not shed early.

More refusals would have strained busy hosts, which took any two in a row for an overload. So that now needs [most of their circuits refused](bugs/circuit/busy-host-strained-by-chance.md).

## Results

Nobody tuned on seeds 11 and 12. "Before" is 81d1f47f, and "after" has both changes.

| Seeds 11 and 12 | Before | After |
|---|---|---|
| `starved-machines`: failed, in all groups | 87; 95 | 42; 27 |
| Over 2 s, likewise | 1,431; 1,300 | 1,215; 791 |
| The p99 of `well`, s | 2.95; 4.59 | 2.95; 3.41 |
| Packets a visit | 254; 231 | 248; 229 |
| `slow-relays`, p99, s | 1.88; 1.87 | 1.88; 1.86 |
| `slow-machine`, likewise | 1.63; 1.56 | 1.63; 1.45 |
| `cut-small`, the worst slice, s | 2.4; 3.9 | The same |
| `silent3-light`, likewise | 1.9; 2.2 | **2.0; 2.6** |
| `calm`, packets a visit | 279; 302 | The same |
| `collapse-small`, served | 1,723; 1,575 | 1,732; 1,733 |
| `stays-overloaded-small`, served, seeds 1 and 2 | 2,502; 2,327 | 2,416; 2,526 |
| `surge-small`, served, seeds 1 to 4 | 7,184; 7,018; 6,725; 6,433 | **6,834; 6,605;** 7,299; **5,667** |

**So a surge may serve 3.5% fewer,** though seeds differ by more. It was 4% on three seeds before a relay that has found no room stayed wary for a minute, so that rule shows no gain. We kept it since it also ends the polls. The loss is not traced.

The shedding by itself ran on [a shorter scenario](room-elsewhere.toml), with four machines starved at once and no very popular host.

| Seeds 5 to 8 | Off | On |
|---|---|---|
| `well` visits failed or over 2 s | 879; 896; 724; 1,060 | 812; 866; 568; 887 |
| Failed, in all groups | 5; 103; 26; 93 | 9; 49; 8; 40 |

## What failed

These ran on `starved-machines` cut to 28 s, with no stalling relays. Each cell is the `well` visits that failed or took over 2 s, of about 9,400.
On seed 4 the busiest host has its guard and two vanguards on starved machines. In one traced run it left that guard, and in another it stayed and said `busy`. We could not tell any rule's part in that from chance.

| | Seeds 1 to 4 |
|---|---|
| 978b29b6 | 161; 328; 340; 675 |
| **W:** the window is cut once a round trip, and grows by a quarter while no link is late | 137; 298; 320; 595 |
| W, and all middle hops shed from 30 ms, with no poll | 104; 282; 344; 567 |
| W, and they shed for 3 s after a round in which a third of the links were late | 139; 327; 400; 1,846 |
| The same, and a stem in stock is closed at its first use | 125; 257; 374; 1,793 |
| W with growth of 40%, and the link with the most circuits waiting goes first | 130; 331; 360; 2,285 |
| Or one with four waiting needs no place | 139; 317; 380; 3,514 |
| Or one that owes an acknowledgement needs none | 163; 664; 342; 3,427 |
| Or the least window is 8 | 156; 428; 353; 2,144 |

- **We took the window for the cause.** It is cut several times for one queue, and grows back by 5% a round while the line is a fifth idle. [W](room-elsewhere-window.patch) mends both, and applies to 81d1f47f.
  But with the mended strain it gave 149; 354; 329; 1,671, and on the shorter scenario 2,559 in all against 2,095. It may still help where a hypervisor stops a machine for a moment, which the simulation does not model.
- **No window at all** gave 1.5 to 2.8 times the slow visits on three seeds of four, and fewer on the last, with four machines starved at once. The line's queue then stood at 1.4 s.

## Dropped on paper

Of 2,713 slow `well` visits on seeds 1 to 4 of 978b29b6, 58% had a starved or stalling guard, and a fifth were on a host's way to its point.

| Idea | Why not |
|---|---|
| A hop calls a freshly marked relay late at once | It saves the 0.12 s that the signal now takes, mostly while the lookup travels. A stalling rendezvous point was 1% of the slow visits. A queue is marked only after 8 s or more, when the worst is over |
| A busy host remembers late middles | Whoever slows one could then steer that host's draws, and watch for it |
| A neighbour remembers a refusal | Among 3,000 relays a pair sees a handshake about once a minute |
| Quicker lookups | Those that were slow behind a well guard were 2% |

## What stands in the way

A starved machine's pins cannot give their work away, so its queue lasts until their users have left. About a fifth of all visits cross one of those pins. A p99 of 2 s leaves each onset about 1.5 s in which they may be slow.
