# A host on several loops

**Chosen:** `serve --shared --loops N`. Each further loop is a whole instance on a thread, with the first one's pins. One loop with threads for handshakes stays the default.
[The results](results-0.4.1/performance.md#a-host) meet only the goal for one core without AVX-512, and this page says why.

## Where a visit's time goes

One saturated core of a Xeon, with [AWS-LC](aws-lc.md), at about 610 µs a visit:

| X25519 | Our own code | Kernel | `malloc` | AES | ML-KEM | SHA-256 | Copies and the clock |
|---|---|---|---|---|---|---|---|
| 52% | 13% | 9% | 7% | 7% | 5% | 4% | 3% |

The three key pairs and six agreements are then 320 µs, and 180,000 visits a minute allow 333 for everything. The goal for four cores allows 400.

With handshakes on threads the loop keeps 36%. Its profile is flat: system calls 19%, sealing and opening 18%, `malloc` and `free` 17%, and no step of a visit over 11%.
So moving more pieces to threads would gain little, and one loop is full when three cores are busy.

## Options

| Option | Outcome |
|---|---|
| A deeper cache of free blocks (`glibc.malloc.tcache_count=2000`) | `malloc` fell from 7.3 to 5.5%, and the total did not move. Not built |
| One instance, with its sessions shared out among loops | Visitors could not count the loops. But room, health, resuming, revoking and draining would all cross threads for each hello. Not built |
| Several processes with copies of the file `guards` | Each would replace a lost pin with a different relay, so the host's pins would multiply |
| Loops that start when the load rises | A visitor could count a host's cores by loading it, without the operator having agreed |
| **Instances on threads, which draw no pins** | Built. No visit crosses a thread, and the rules for [several hosts](instances.md) apply unchanged |

It is not the default, since every instance has its own points, publishes, and checks on its siblings. A host that is not near a loop's limit would pay that for nothing.

## What keeps the guards

- A further loop has no state folder and never runs the code that draws pins. The first hands over each change once it is stored, with the roster, since the old guards may be gone.
- Its route allows those guards and nobody else. So after a long outage only the first loop asks outsiders for the roster, and a host with eight loops shows its address no more often than any other.
- Each loop finds a silent guard by itself, so for a moment they may use different ones of the same three.

The first loop waits for each order that it gives, and the others never wait for it. So when a reload that makes a service private has answered, no loop still serves strangers. With queued orders that would have needed its own protocol.
Private services stay on the first loop, which alone can store a revocation.

## What it gained

On an EPYC of family 25, with four cores, in three runs each:

| Offered a minute | One loop: its share of a core; p99, ms | Four loops: the first one's share; p99, ms |
|---|---|---|
| 260,000 | 0.94, 0.95, 0.86; 85, 81, 47 | 0.67, 0.67, 0.65; 26, 25, 31 |
| 320,000 | 0.96, 0.93, 0.97; 190, 92, 120 | 0.79, 0.79, 0.76; 47, 37, 38 |
| 400,000 | 0.95, 0.92, 0.96; infinite, 6,500, 6,100. It joined about 285,000 | 0.98, 0.91, 0.91; 180, 120, 200 |

**A wrong guess.** From its 262 µs a visit at a light load we put one loop's limit at 230,000. A full loop takes longer turns, and spent 245 µs at 200,000 and 180 at 320,000.
So loops gain less than we expected. They also cost the clients a fifth more CPU, which we have not traced.

## The next limits

At 400,000 a minute the busiest relay took 0.89 to 0.92 of a core, and all nodes together 27 of the machine's 32.
Six hosts, each with its own guards, passed 400,000 with 0.68 of a core each. Offered 500,000 they served 51, 91 and 89%, and the rest were told `overloaded`, while no host had over 0.85 of its core.
So the network was the limit there, and one machine cannot show whether it was one relay or all the cores. A million visits a minute would take about 65 such cores, and has not been tried.
We did not give a relay several loops: `serve --capacity` spreads a host over its guards, and hosts that share have their own.
