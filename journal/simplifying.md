# Fewer timers, named durations and flags

Each round of fixes had added timers, constants and flags. The aim for 0.5.0 was fewer of each than 0.4.1 had, with all its new work, and with no change of
protocol. Renaming, retyping, inlining a number and joining things that are only equal were ruled out.

| Lines in `src/` that declare a | 0.4.1 (2cc9557f) | Before (35b04fb5) | Taken out here | After (807072a3) |
|---|---|---|---|---|
| `Timer` member | 211 | 223 | 15 | 197 |
| `constexpr` duration | 623 | 661 | 41 | 593 |
| `bool` member | 295 | 299 | 9 | 278 |

What is taken out here is 6f22e43f. The last column also has later work on the circuits, hosts and relays. That commit did not make the source shorter: 94,103 lines became 94,200.

## What went

| Change | Timers | Durations | Flags |
|---|---|---|---|
| `PollPauses` and `wait_until` pace the waits that have no event. Each had its own number, from 2 ms to 1 s | | 18 | |
| `Question::ask_again`. The door, the borrowed numbers, the resolver and `ask` each repeated a request by themselves | 3 | 4 | 1 |
| A limit with one reason is defined once: a hung disk, outlasting a resume, last words, a relay's lag, a sleep, a lookup, the wait for a list, and those that Linux and Windows both had | | 18 | |
| `Acceptor`. Each system had the loop that accepts callers | 1 | | |
| A point's arrivals, a relay's trunks and the scrapes of metrics are in `Expiring`, in place of a timer for each entry | 3 | | |
| Two timers with one purpose: a vote's time in `Agreement`, a passage's limit, a list's report, the library's looks at readiness, the looks at a transport, a replica's review | 6 | 1 | |
| A timer that was not needed: `LeapCheck`'s callback may destroy its holder, and `TestDownload`'s task was guarded already | 2 | | |
| Flags that were one state, in `Question`, `HttpExchange`, `ProgramStreams` and its pipes | | | 8 |

**The one rule for polls.** A pause is an eighth of the wait so far, from 1 to 250 ms. So a wait of under 80 ms looks more often than with the usual fixed 10 or 20 ms,
and a long one ends up to 250 ms later. That was not timed. Doubling, which streams use, would end a wait of 130 ms after 255. Streams keep it, since there are thousands.

## What the simulation showed

Five scenarios ran with seed 3, before and after: `calm`, `small`, `chaos`, `hosts-failover` and `hosts-chaos`. Only `calm` gave the same report.

- `Expiring` does not stop its timer when its first entry is taken, so a relay wakes a little more: 64.383 times a second for 64.382 in `hosts-failover`. The simulation charges for that, and
  runs then drift apart. With the relay's two tables as before, four reports were the same byte for byte.
- A replica now looks at its lease at most 500 ms after its last review of any kind, and no longer on a beat of its own. With that undone too, so was the fifth.

## What was left, and why

- **A class around a timer and its pauses** would have taken a dozen timers off the count, and none out of the program. `PollPauses` holds no timer.
- **`connect`'s two timers** look needless, since a `Watch` calls a file ready. But by reading, it then defers two tasks for each one that waits again.
- **`ProgramPipe`'s two waits** could be deadlines under one timer. After a freeze a deadline passes before the sockets are read, while a timer waits for that look. A receipt could then count as a loss.
- **`NameLookup`** could be told by its thread, but would then go on while its node sleeps.
- **The polls inside the protocol,** for a roster or a ready guard, could be events. That moves the moments at which cells leave, too late before a release.

## The layout

- `authority` had 5,947 lines and a second job. The measuring of relays is now `scanner`. The largest layers have 5,100 and 5,071 lines. `publication.cpp` (518) and `membership.cpp` (501) are still over 500.
- A file of `session` that includes `directory/lookup.h` or `system/wait_until.h` does not compile. The test `layer_beside` keeps that so.
- `Shelf` is now `DescriptorStore`. `Desk`, `Toll`, `Edition`, `Turnstile`, `Siblings`, `Knock`, `Lender`, `Contact`, `Call`, `Courier` and `access/` still lack their usual names.
  Most stand in files that were being mended at the same time.
- `LegacyWindow` and its branches serve until `steady` starts. Other mentions of old releases read what those stored or signed, with three exceptions, which stay: a link tells a node of 0.3.0 to upgrade,
  a descriptor of 0.3.0 counts as offline and not as forged, and `Search::tell` takes 0.4.0's refusal for an answer.
