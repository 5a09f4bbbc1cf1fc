# Which introductions still have no answer

**The problem.** The whole target must leave none of a flood's introductions unanswered, and at 0.5.0 it left 4,484. The flood tool now says how far each came. We traced those of the simulation, try by try.
**It is still not 0.** One kind was the point's doing, and is mostly mended.

| Kind | Seen in | Cause | Now |
|---|---|---|---|
| It waits out stalling relays on its own path | `flood-starved-machines`: 8, 25 and 26 of 5,039 on seeds 1 to 3 at 65469967, and 16, 12 and 37 at 6b086e86. None was silent at a point | The tool heeds no late signal and never hedges, as a visit does. Each stalling relay costs it 4 to 12 s | Open |
| It never leaves the flooder | `flood-starved-points` with two flooders and the patch below: up to 526 of 16,000 | The flooder heeds no refusal, and sends a starved guard three times what that takes. Its cells wait 10 s in its own queue. The guard's word that it has no room came up to 11 s late | Open. A visit is told `overloaded` |
| Its repeat never leaves | `flood-100-links`: all 216 on seed 1 | Each first try was told unheard in the flood's first seconds, since the host's way was full. The guard then held the repeat back, and the ledger calls that silent | Open |
| A point that lags holds it | `flood-starved-points` | [Two replies for each, in a full queue](bugs/relay/lagging-point-replies-late.md) | Mostly mended |
| A stalling relay holds the point's reply | The expected failure among stalling relays | The point answers at 5 s. The reply misses a short run of the client's middle, and comes at 9.9 s | Open. No relay can bound that |
| A stalling point holds it | 4 of 54,000, with a fifth of the relays stalling | It answers at its second run, after 8 s | Open. To answer at its first would take its own stall for the host's silence |

## The flooder's own path

[A patch](flood-leaves-late-paths.patch), on 6b086e86, has the tool start again when a hop says late and the hello has not left. The 10 s still count from the first try.

| Silent, lost or late | As it is | With the patch |
|---|---|---|
| `flood-starved-machines`, seeds 1 to 3 | 59 of 15,117 | 1 |
| 120 relays, 4% or 12% stalling, three seeds of each | 72 of 41,994 | 0 |

That shows the cause. We left it out: it changes the instrument, and gains a user nothing.

## A point that lags

These are sums over `flood-starved-points`, whose runs have 16,000 introductions. A reply is *late* 9.5 s after the point's first. *Missed* is any that was not served, told busy or turned away in time.

| Seeds 6 to 14, for tuning | Late | Silent at a point | Missed |
|---|---|---|---|
| Before | 126 | 26 | 4,281 |
| Nobody waits, from a lag of 500 ms | 55 | 0 | 2,257 |
| From 200 ms | 13 | 0 | 2,058 |
| The same, and a last hop's messages go first on their link | 16 | 1 | 1,577 |

With nobody waiting, `stays-overloaded-small` served 7,501 visits on three seeds, against 8,136 before. With eight it served 8,431, so we keep eight. `surge-small` ran only with none: 20,196 against 20,453.

| Seeds 31 to 42, fresh | Late | Silent at a point | Missed | Tries told unheard | Honest visits that failed, of 4,921 |
|---|---|---|---|---|---|
| Before | 88 | 15 | 5,796 | 8,484 | 115 |
| From 200 ms, and eight wait | 11 | 0 | 6,814 | 14,128 | 119 |

Seeds 21 to 23 ran earlier, and only one struck a point: there late rose from 15 to 20, and silent fell from 5 to 0.

**Seed 42 was worse.** Two of its three points were starved. The flood's repeats came sooner, and went to the third, whose way to the host was slow too. Missed rose from 2,818 to 5,019, and the honest p95 from 9 to 17 s. On the other eleven, missed fell from 2,978 to 1,795.

## What lost

[A patch](hellos-go-first.patch), on 6b086e86, has both.

- **A last hop's messages go first.** See above. It gained nothing that we could tell from chance.
- **A client's circuit to its point goes first.** With two flooders and the tool's patch, on six seeds, silent ones fell from 1,084 to 768, but rose on two seeds. Rendezvous circuits starved in their place, and the honest p99 rose on all five seeds that had one.
