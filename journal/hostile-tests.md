# Testing against hostile relays and bad bytes

This is a model-written check, made apart from the writing of the code. Today's figures are in
`journal/results-0.4.1/hostile-tests.md`.

## How to make a relay misbehave

A hook in the shipped binary was out of the question. Replacing `bridge.cpp` or `side.cpp` at link
time would have meant that the *honest* relays of a test ran a copy of the code, which could drift.
So `rogue` uses the linker's `--wrap`: the real functions run, and five calls pass through the test's
code first. The price is five mangled names in a CMake file. A changed signature fails at link time,
which is the right place.

Each check has a control that must trip it, since a test that sees nothing may just be blind.

- The forger holds the service's real key, so a forgery has one flaw only. With no flaw it is accepted.
- Relays told to pass padding on let a mark travel three links.
- Clients that toss a coin for their guard's colour are caught at the lookup, the introduction and
  the rendezvous.

My first order said "the 40th cell of a channel". After a few dozen visits that was a host's
introduction circuit, and not the download. Cells are now counted from when the order was given.

For "next to both ends" I first meant to match by time and source address. That fails because every
origin keeps idle stems through guards of both colours. Naming each hop by its handshake's ephemeral
key, which the hop before also sees, traces every circuit exactly, errands included.

None of these tests found a fault in the product. One limit is real: a relay can send extra cells
*back*, and honest relays seal and pass them until the origin closes the circuit. Their number is a
signal to an accomplice, as timing is.

## What reading found

Five faults, each now with a test.

| Fault | Why it mattered | Fix |
|---|---|---|
| A closing link freed its last words, then told its channels, whose owners queued more | A circuit that came and went by one link left up to 64 KiB counted for good. Repeated, that uses up the budget, and the relay closes every queue until it is restarted. | A closed link takes no last words |
| Unfinished messages were not counted | 8 to 16 KiB for each channel that the budget took for 1 KiB, with no handshake needed | They count, and age |
| Any read made a link's unsent bytes look new | A peer that pinged and never read filled the budget, and honest queues were closed first | A blocked link ages, and notices are capped |
| Each link could take half the free channels | Twenty links held them all, for good and for free | The fullest link gives way |
| Any self-made identity counted as a relay | Directories and introduction points were one handshake away, not four | Only listed relays count |

The fourth fix has a cost: when the table is full, an honest link that is the fullest loses circuits.
That seemed better than refusing everyone.

I also looked for an oracle in doubts. A visitor who names a slow rendezvous point makes the host
avoid that path's middle for 20 s. But ruling out one middle costs one circuit, which is what waiting
to be drawn costs anyway, and guards are never doubted. I left it.

## What fuzzing found

Two faults in toml++ 3.3, both within two minutes: an assertion on a table header such as `[=]`, which
aborted the shipped binary, and undefined behaviour on a key with an accented letter. They prompted a
try by hand at a key of 200,000 dotted parts, which overflowed the stack. `roster/toml.cpp` works
round all three. Fuzzing found nothing in our own parsers or state machines.

That is weaker evidence than it sounds. The `relay` target checks that no counted byte outlives the
links, and yet in ten minutes (621,099 runs) on the old code it did **not** find the first fault
above. It needs a stalled reader and over 64 queued cells, and coverage rewards neither. A seed with
a stall finds it at once, and is now among the seeds.

To see each target fail, I removed one check for each:

| Target | Removed | Found after |
|---|---|---|
| `parsers` | A fragment's padding must be zero | 1 s |
| `session` | A data frame must fit its record | 1 s |
| `relay` | A link forgets its cached channel | 1 s |
| `proxies` | A SOCKS string must have arrived | 1 s |
| `directory` | A descriptor's signature | 1 s |
| `roster` | A vote's authority must exist | 23 s |

All targets are one program, built with Clang 16 from a list of about 100 files: 7 CPU-minutes.
Linking the layers would be easier to keep up, but would compile much that no target reaches.

## Runs with stalled readers

This is the detail behind [hostile-tests.md](results-0.4.1/hostile-tests.md), as it stood shortly before 0.4.0.

`scripts/rig run stalled-readers` times one-byte chat on 12 relays with no added delay. One client
and one host carry both the chat and 100 stalled downloads. These three runs at 7458654, side by side, were timed through
SOCKS, whereas the scenario's chat is inside the client's process:

| | Calm | Stalled, first sample | Stalled, last sample | Calm again |
|---|---|---|---|---|
| Chat's p99, ms | 3.3, 3.4, 3.3 | 2.8, 2.7, 2.5 | 2.9, 2.8, 2.8 | 2.6, 2.7, 2.7 |
| Client, MiB | 8 | 146 to 151 | 147 to 151 | 10 |

The host stays under 13 MiB, and each relay under 10. In four runs of an earlier build on a busy
machine, the stalled p99 was 0.6 to 1.44 times the calm one, and 2.2 times in the one run where the
load was two to three times the cores.
