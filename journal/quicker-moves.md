# Leaving a late pin sooner

All of this is a model's work, and simulated. "Before" is 978b29b6. Rule 5 is unchanged.

## The problem

On `starved-machines`, *well* visits had a p99 of 2.5 to 6 s where the goal is 2, and three seeds of 20 failed over 0.1%. **The p99 is still missed, and so is the 0.1% on two seeds.**

We traced every echo, trial and move on eight seeds. A seed has about 20,400 well visits, so 204 may take over 2 s. Seven had 520 to 1,370 of those, and seed 13 had 9,138.

| What held a host | Seen |
|---|---|
| Its wait, and then its trial | 0.4 to 1 s until the mean was late, 2 s of that without a break, and 0.6 to 0.8 s of trial: 3.1 to 3.7 s. Each such spell of a popular host made 100 to 200 visits slow |
| One guard silent, and the other's line full | Seed 13, and one host of seed 1. Seed 13's retries then slowed the whole network |
| Its second guard had frozen unnoticed | Seed 21. It failed a trial every 5 s, while hedges raised its load past what it had carried |
| A guard's lottery | Never, but 16 times in seed 13's collapse |

| Clients behind a struck guard, seeds 2 and 309 | Visits | Over 2 s |
|---|---|---|
| Moved within 0.6 s | 323 | 49 |
| Moved at 0.7 s, after the grace | 379 | 117 |
| The first echo was prompt, or nearly | 1,010 | 102 |
| Its own cells, mostly another visit's, could explain the delay on a line of 100 kbit/s | 94 | 71 |
| Its second guard was struck too, or silent | 70 | 59 |
| Other | 55 | 39 |

The fifth row has nearly all of the clients' failures, and most of seed 309's. Only silence reaches the third guard, so it stays.

## What went in

| Change | Its gain |
|---|---|
| A host's wait goes by when its late echoes left (`LateSpell`), and its trial runs during the second half | Seed 4's popular host left its guard at 2.1 s and not 3.2. On seeds 2 and 4, slow visits at hosts' pins fell from 544 to 305 |
| [The silent guard is a witness for the host's line](bugs/guard/one-guard-silent-one-late.md) | Seed 13 failed 7, from 2,330. **It leaked, and has been taken back.** The figures below still have it |
| A client waits 280 ms and not 450 for a guard whose kernel has its echo | Behind a stalled guard, the median visit of seed 4 went from 1.93 s to 1.80, and those over 2 s from 47 to 33 |
| A client goes on watching an echo that is owed | Next to nothing: 55 slow visits of 72 became 51 of 64 |
| [A late vanguard does not hide what the guard carries](bugs/guard/late-vanguard-keeps-host-with-guard.md) | One run's 1,500 failures |
| An early trial that fails is made once more | One late echo had held a host of seed 13 for 13 s, and failed 36 visits |
| [Short stalls](bugs/guard/host-stays-with-short-stalls.md), and [a host's own test](bugs/guard/own-test-passes-for-lateness.md) | Their tests |

| Well visits: failed; over 2 s; p99, s | Before | After |
|---|---|---|
| Seed 13 | 2,330; 9,138; ∞ | 7; 1,165; 5.8 |
| 21 | 38; 1,365; 5.6 | **41; 1,593;** 5.6 |
| 309 | 27; 608; 3.8 | **57;** 608; 3.7 |
| 4, without the second trial | 2; 782; 3.6 | 1; 535; 3.0 |
| Fresh: 401 | 1; 431; 2.70 | 0; 302; 2.33 |
| 402 | 2; 323; 2.35 | 1; **342; 2.52** |
| 403 | 3; 715; 3.01 | **6; 967;** 3.03 |
| 404 | 0; 361; 2.52 | 1; 358; 2.49 |

"After" also has that day's changes to requests, points and publishing. **On the fresh seeds there is no gain to be seen.** The changes cure spells of popular hosts, which those seeds mostly lack.
Seed 21 failed 12 and 15 in earlier builds, so one run says little. Its host's second guard stalls, and is called silent only after hedges have raised the load. Seed 309's extra failures are of a light host whose first two guards are both starved. Seed 403 was not traced: its clients opened a fifth more connections.

| Elsewhere | Before | After |
|---|---|---|
| `surge-small`, served a second, seven seeds | 99.3 | **97.3.** One visit in one run was wrongly `busy` |
| `stays-overloaded-small`, served, five seeds | 20.5% | 20.7% |
| `slow-relays`, p99, s, three seeds | 1.88 to 2.00 | 1.91 to 1.92 |
| `slow-machine`, two | 1.63; 1.60 | 1.63; 1.43 |
| `cut-small`, two | 1.81; 2.00 | 1.80; 2.08 |

## Privacy

A delay of 1.5 s still moves no host. But a delay of about 2 s now does, and the second guard sees a trial after 0.75 s.

That trial is a signal which the tests do not watch, so we counted it. With downloads over a host's own thin line, its second guard was tried in 1 run of 20 before, and in 5 with the first form.
So a host whose own cells could explain the delay, on a line that it has not tested, now waits 2.25 s. That gave 1 of 20 again. Light hosts therefore gain nothing.

## What failed

| A client's grace | `surge-small`, served a second, four seeds | Trials there | Guards tried in `stays-overloaded-small`, two seeds |
|---|---|---|---|
| 450 ms | 102.4 | 2,060 | 561; 402 |
| [200 ms](quicker-moves-short-grace.patch), which applies to 253cada9 | 98.5 | 3,410 | |
| That, unless the guard has warned of a lottery | 98.7 | 3,390 | |
| 150 ms once the kernel has acknowledged | | | 788; 745 |
| **280 ms then** | | | 563; 467 |

200 ms took about 40 slow visits off each seed of `starved-machines`. But each trial shows a client's address to its second guard.

## What is left

- Clients' guards alone make 120 to 280 visits slow on every seed. Each client finds out in its own first visit. A guard could warn its idle clients, but it is short of packets just then, and all would dial. That was not tried.
- **A guard's full line can still pass for the host's own,** and give `busy`. Where its own load is ruled out, a host now leaves before a visit gives up. Otherwise only a probe of another guard could tell, and a visitor could cause that probe.
  To say *late* whenever its load is ordinary would be wrong for a line that another program fills. To go by its last trial would let a guard's public terms change the word. Neither was built.
- A busy host whose vanguards stall still takes them for full. That was not worked on.
