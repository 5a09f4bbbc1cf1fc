# Resumes behind long queues

**In `stays-overloaded`, fewer streams are reset, but not none.** [What is left](#what-is-left) is at the end. Every figure is one simulated run, and seeds differ more than most rules do.

## Why streams were reset

A model traced each reset stream on seed 22 and in `peak`, with a line for each try, each hello and each dial.

The kill only breaks the circuits. The resumes then fail at the few hosts whose guard is the heaviest process on a full machine. Such a guard reads 40 to 100 cells a second from its host, and 4 to 20 s late, while TCP's round trip stays normal. That begins up to a minute before the kill.

Behind it every step works, but each takes longer than somebody waits:

| Step | It took | Who gave up |
|---|---|---|
| The host's answer to its point | 3 to 10 s | The point said unheard at 3 or 6 s, and the client closed its rendezvous |
| A hello's way to the host | Up to 10 s | The host dropped it at 3.5 s |
| The join | 5 to 24 s | The host, at 7 s |
| The whole resume | Over 8 s | Its visit ended as `overloaded` at 7.9 s, and began again from the oldest descriptor |
| A dial to a point | 8 to 25 s | The host, at 8 s. One host finished 2 dials of 65 in a minute |
| The first answer on the new circuit | 3 s or more | The client, if its 45 s ended meanwhile |

So we had guessed wrong twice. At the host that we looked at, a pass took only 0.07 s. And the order of work mattered less than these limits: a resume that goes first is still late.

## What changed

- The client keeps the rendezvous of a try that it has given up (`LateJoins`), and the host goes on with a resume's join, both for 25 s. The host also reads a hello that is too old if the service has streams, and joins it if it has a head start. The point hears *late* either way, so it learns nothing new.
- A resume's visit waits out an overload or a busy host. Calls that wait for it keep their own times. The next visit begins from the newest descriptor.
- A dial to a point goes on for 25 s if the guard is strained at 8 s. Services with streams have their own places for dials. They used to go ahead in one line, and so could delay other services' repairs. Now they cannot.
- Each new circuit that is left unheard doubles the patience for the next, and one that came in time may answer until the 58 s of silence are over.

A service can see from the first and last that a client has this release. They only end a loss, and so wait for no capability. A client is offered no more rendezvous points than before.

| Chats reset; resumes that took over 20 s | `peak` 1 | `peak` 2 | Seed 22 | Seed 23 |
|---|---|---|---|---|
| Before | 32; 146 | 26; 117 | 47; 131 | |
| With these changes | 23; 117 | 11; 90 | 38; 85 | |
| And with [fewer `busy`](who-says-busy.md) | | | 21; 76 | 6; 33 |
| A later build of the same rules | | | 7 | 14 |
| And with the guards' pacer and warning | | | 33; 76 | |
| That, and the host sheds load | | | 11; 66 | 26; 72 |

On a fresh seed, 124, the final build reset 10 chats and 11 other streams, and failed 3 of 2,122 owed fetches.
The third and fourth rows show the noise. We did not measure the four changes apart.

**Shedding** let only eight new visitors join at once, and built no stock, while the host's first hops were over a second late. It left as many hosts as far behind, so it is not in. [The patch](late-resumes-shedding.patch) applies to the commit that added it.

**Not tried:** a longer life than 58 s for a silent session. It would spare most of the rest, but a dead peer's streams would then outlast their promised reset.

## What is left

1. **A point sends a slow host two hellos for each round trip,** first come first served, and cannot tell a resume from a new visit. A popular service behind a late guard gets about one hello a second of ten or more. A fifth to a half of the remaining resets are one service's. A wider window would bury a thin line, so the host would have to ask for it.
2. **A host that changes guards in an overload** must dial some 600 points. Those in use waited 23 s for a turn, since a popular service dials all three at once. One for each service could go first.
3. **The guard stays starved.** Its lottery follows the middles and not its own backlog, and its hosts may not leave it while it rations.
4. **A client that floods its own guard** lost a third of its streams on real processes, where 0.5.0 lost half, and an idle client none. A model tester found that, and it is not traced.

In one run of seed 22 a host was away from its points for so long that nine visits were told `offline`. That was before points had a rank in the pacer, and was not seen in three runs with it.
