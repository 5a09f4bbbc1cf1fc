# What limits a crowd

**Chosen:** one loop, handshakes on the other threads, and X25519 from whichever of our libraries is
quicker on the processor. The goals are 100,000 visits a minute on one core and 240,000 on four. Each has
been reached, and **neither in three runs out of three**. `journal/results-0.4.1/flood.md` has the runs. A host can since have [several loops](host-loops.md).

## Where the time goes

A host saturated by whole visits, on the faster of our two processors,
spent about 630 µs on each before the [last changes](#the-last-few-per-cent):

| | Share |
|---|---|
| X25519: nine agreements and five key pairs (see `handshakes.md`) | 60% |
| The kernel, most of it for the backend's TCP connection | 14% |
| The C library, nearly all `malloc` | 7% |
| Our own code and the ciphers, of which nothing reaches 1.5% | 19% |

The same visit took 800 to 1,080 µs while other work filled the machine, since virtual CPUs share cores.
The goal for one core allows 600.

## Eight agreements at once

A busy host always has several handshakes waiting, and AVX-512's 52-bit multiplier can run eight
ladders side by side. lib25519 and Intel's crypto_mb are known for it, but we found neither in Debian 12
or conda-forge. To learn what they would buy we wrote a throwaway ladder, and gathered the steps that one
turn of the loop asked for. It agreed with libsodium on 16,000 random inputs. Single runs, on a busy
family 26 machine:

| | libsodium | Eight lanes |
|---|---|---|
| Eight agreements, best and mean of 2,000, µs | 296, 402 | 37, 49 |
| A host's core | 0.97 at 900 visits a second | 0.84 at 1,400 |
| The ladder's share of the host | 44% | 16%, with the key pairs |

That is the one thing we found that could reach the goal for one core. **We did not keep it, and it is
in no commit.** Every secret in the network would rest on curve arithmetic that nobody else has
reviewed, and random tests seldom find a carry that is wrong once in 2^60. It would also do nothing on
our family 25 machine, which lacks the instructions. Look again when Debian has such a library.

## Four cores

The curve moves to other threads, and all else stays on the loop, which has 250 µs for a visit at 4,000 a
second. It took 385 µs at 2,200 a second, the most that then passed, and takes about 220 to 240 now near
4,000. Some of that gain is only the longer turns of a busier loop. We did not time the changes apart.

| Change | The cost that it went after |
|---|---|
| The backend is dialled on a thread | `socket` and `connect` were 13% of the loop, since on loopback the caller does both ends' work |
| A job is one allocation, and finished jobs come back in batches | It was four, one of them freed on another thread, nine times in a visit |
| Timers are in a heap, not a tree | About 3% of the loop, and an allocation for each |
| A pool drops at most two slow stems a second | Queueing looks like a slow relay, so loaded hosts threw away 2% and 9% of their stems |

What is left is flat: `malloc` 13%, writing to and closing the backend's socket 9%, finding a cell's
channel 3 to 5%. On one core mimalloc, and glibc with a deeper cache of free blocks, each cut `malloc` from
5% to about 3%. Debian has no static mimalloc, and glibc takes that setting only from the environment
(`GLIBC_TUNABLES=glibc.malloc.tcache_count=2000`). With it, one run served 98.8% of 240,000 visits in a
minute, and we thought that we had found the last few per cent. The next six served 31 to 87%, no better
than without it. Turning off fast bins gained nothing, and nor did huge pages.

Going much further needs several loops with sessions shared out among them, which we did not build: a
hello names the session that it resumes only once it is opened, and status, revoking and draining would
all have to cross threads. The three other threads are 85% busy by then, and the guard's one thread 70%.

## The load was the limit

For a long time four cores could not be judged, because the test network ran out of CPU first.

- It spent 16 ms on a visit, 3.8 of them in the delay proxy and the backend. The proxy now works once a
  millisecond, which made those about 2.3 and a calm visit 0.05 s slower.
- A fresh rendezvous was asked for with new SOCKS credentials, which also cost a lookup that the host
  never sees. `tools/revisit` keeps its descriptor. With fewer and busier clients too, relays and clients
  fell from 8.7 ms a visit to 4.7.
- Past capacity, visitors' puzzles filled every idle CPU. Even at the lowest priority that slowed the
  guard, so the host cut its limit, and more visitors paid. The benchmark now keeps solvers to four CPUs.

| Offered a second, for 20 s | Served in the last 10 s: solvers anywhere | Kept to four CPUs, and with the changes above |
|---|---|---|
| 1,667 to one core | 717 | 1,097 |
| 4,000 to four cores | 241 | 3,708 |

Those are single runs, and the left ones shared their machine with other tenants. The second column is
kinder than life in one way: real visitors each have a processor, and would bid higher and retry more.
And 3,708 was a good run: over a whole minute, the rate in the second half was 1,400 to 3,100. A host on a
network that is really short of CPU still serves far less than it could.

Running light cases side by side, on CPUs of their own, starved them all, and was taken back.

## A machine of its own

Until now the host had shared 32 virtual CPUs with the whole network, so we could not tell its limit
from the test's. `bench/flood/spread` gives it a machine, and each relay another.

All of a host's traffic crosses one guard and four vanguards, so those need room. Nothing lets an operator
name them, and we did not want to write the file of pins from outside. So only ten relays are up when the
host first starts, and it has to pin those. The others come later, with five times the weight.

| Host's machine | One agreement, µs | CPU for a visit on one core, µs | Served of 100,000 a minute |
|---|---|---|---|
| The first that we got; 20 s runs, with libsodium and then OpenSSL | 30 to over 100 | 1,110, 1,065 | 60%, 64% |
| The quickest of eight, in the order of the runs | 27 to 36 beforehand | 570, 616, 657 | 100%, 96.8%, 94.6% |
| The quickest of four, later | 30 to 47 beforehand | 652, 831, 963 | 93.6%, 72.2%, 62.5% |

**We had expected a machine of its own to mean a core of its own, and it does not.** Virtual CPUs share
cores with other tenants. On 65 machines of one model, the same agreement took 28 to 80 µs. The first and third
machines also lost over half a core to their hypervisors at times. The second grew slower through 12 minutes with the same
program: on four cores a visit cost 689, 685 and then 750 µs. Retries cost the host something too, and we did
not time the curve during the runs, so we cannot part the two. We had no hardware to ourselves, so what a real core does is still not measured.

What it did settle:

- The collapse past capacity was mostly the test's. Offered 300,000 in one run, four cores served 245,000. On one machine,
  offered 240,000, they had served as few as 98,000. Visitors' puzzles now slow nobody but visitors.
- The loop is not yet the limit. At 4,000 visits a second it used about 0.65 of a core, as did each other thread.
- The busiest relay was one of the host's ten, presumably its guard, at 0.69 to 0.77 of a core. It would be the next limit.
- A cold visit makes no more work for the host, but its one run was the last and slowest, and we cannot say
  how much of its 725 µs was the machine.

One fault was the rig's. Relays stopped at the end of the last run's load, with visits under way, so a
20 s run of four cores at 180,000 a minute on the first machine (93.8% served) says little.

We guessed at another. A saturated host used only 0.95 of its core, and the backend was free to run there. On the
third machine it was kept off, and the host still used 0.94 to 0.97. We have not found where the rest goes.

## The last few per cent

One core has 600 µs for a visit. In the run that passed, the curve was 55% of it, the kernel 20%, and the C
library 6%.

| Tried | Gain | Kept |
|---|---|---|
| OpenSSL's ladder where it is quicker | 29 µs against 34 on a quiet core of family 26, so about 45 µs a visit. On a shared core the two are level, and on a badly starved one OpenSSL's was slower (106 against 75) | Yes, chosen by AVX-512 IFMA, which family 25 lacks. We have timed only those two families |
| The workers' list of finished jobs is reused | Up to 12 of a visit's 225 allocations | Yes |
| Link-time optimisation | Our own code was 17.0, 15.5 and 16.2% of the host, against 16.1, 16.8 and 19.1% | No: 1% at best, for half a minute on every link |
| A quicker routine for key pairs | libsodium's table takes 14 µs, and is already the quickest that we have | |
| Fewer system calls | `getrandom` is eight calls a visit and `setsockopt` five, but each comes to 0.3% | Not built |
| Reserving room in the encoder | By the count, about 22 allocations, or 0.5% | Not built |
| Our own cache in front of `malloc` | Perhaps 3% | Not built: it would lose glibc's checks, and hold memory that hosts now give back |

On family 25, where only the list changed, one saturated core served 1,085, 956 and 1,194 visits a second, against 1,030,
1,082 and 1,069 before. That is no difference. The ladder's gain was timed by itself; between whole hosts the noise is larger than it is.

No call site makes more than 8 of the 225 allocations. The backend's `connect` and `shutdown` are 7% of a host, since on
loopback the caller does both ends' work. A backend on a Unix socket should cost less, and was not measured.

## Earlier runs on one machine

These are of 8a6881d. Machine A is of family 25 and ran nothing else. Machine B is of family 26, and was shared with other jobs.

| Host | Offered a minute | Machine | Served | Host's cores in use | Passed |
|---|---|---|---|---|---|
| One core | 78,000 | B, 20 CPUs | 100%, 93%, 89% | 0.97, 0.99, 1.00 | 1 of 3 |
| One core | 100,000 | A | 83%, 66%, 66% | 1.00, 0.98, 0.99 | 0 of 3 |
| Four cores | 240,000 | A | 81%, 55%, 77% | 3.25, 2.10, 2.72 | 0 of 3 |
| Four cores | 240,000 | B, all 32 CPUs | 41% | 1.40 | 0 of 1 |
