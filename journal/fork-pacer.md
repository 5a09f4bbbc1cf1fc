# What follows a guard's refusal

**The problem.** Five classes each held a part. A circuit slept by itself, the pool rested, `Strain` guessed a backlog from eight retry times, `LinePace` polled that, and the trunk remembered the refusal. Nobody set a rate or an order, so a resume's circuit waited among stock stems.

**The choice.** `ForkPacer`, one for each guard, sets the rate and the order, says whether the guard holds work back, and times the stock's rest. The others only ask it. Passes go in the same order. [The rules](../docs/protocol/overload.md#at-an-origin) are in the manual.
A vanguard's refusal stays with its circuit, since it must move nothing that another visit shares.

All figures are simulated.

| Form | `LimitedGuard.VisitsBesideUploads…`, served of 180 | |
|---|---|---|
| Each circuit sleeps by itself | 107 to 116 | |
| Halve the rate at each refusal, as the review proposed | Not built | A guard that is full of others' work refuses a share at random, so by our count a host would starve, as TCP does under loss |
| One more a second for each circuit, and two fewer for each refusal | **79** | A wrong guess. A guard with a full line refuses seven in eight at random, so to send fewer wins nothing |
| **That, but what is in use drains in about a second,** and no visit begins behind eight | **141** | Only stock is really held to the low rate |

So the rate sheds little by itself. The load is shed by the visits that do not begin, and by the stock.

| With and without the pacer | Seeds | With | Without |
|---|---|---|---|
| The first 80 s of a surge at full size, with a trial controller: served a second; chats reset; false `busy` | 1 | 113; 10; 20 | 119; 12; 32 |
| `collapse-small`, served, both with an early form of the warning | 3 | 85.2% | 85.5% |

**Neither shows a gain in a network that is short of CPU.** There a host's guard is mostly slow, and refuses little. A late guard does not hold stock back, which is the next thing to try.

**A deadline.** A fork now closes after 15 s, or 25 s for a resume or a point, and blames no hop. At 9 s it would only lose its place at a guard that may hold it for 12 s.

**The flood tool is not paced,** since an attacker would not be. `Origin::Options::heeds_refusals` keeps its earlier retries.

**What a later hop can still do.** While a guard is refusing, any circuit in line counts towards the backlog, also one that replaces what a later hop closed. No second reader has tried to make a mark of that.
