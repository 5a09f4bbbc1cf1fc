# Resuming a session: number the cells, not each stream's bytes

## The problem

With 5% of relays leaving each hour, about 30% of hour-long paths through seven relays break. When a tenth
of its relays die, Tor ends each cut download with a clean end of file. We promise the right bytes or an
error, and a tip of 500 MB should not need an error. So a session must move to a new circuit, and neither
end knows how much of what it sent had arrived.

## Options

- **Offsets for each stream, as in QUIC.** Each stream keeps a send buffer, and on a resume the two ends
  exchange an offset for each. But Open, Fin, Reset and Credit can be lost too, and each needs its own rule
  for being repeated. A repeated Open that dials the backend twice would break a promise. Not built.
- **One numbered log under all the streams.** Frames are packed into records, one to a cell. Records are kept
  until acknowledged, and sent again unchanged under the new keys. Nothing above that layer knows that
  circuits break, so there is one exactly-once rule, in `Line::accept`. Chosen.

QUIC needs offsets because packets are lost one by one and streams should not wait for each other's losses.
A circuit is ordered and loses everything or nothing, so that gain does not exist here. The cost of the log
is that a reset stream's data is still sent again, and that a chat line takes 1 KiB until it is acknowledged.

Streams have no send buffer as a result. A socket is read straight into the log, and only when the circuit
can take cells, so the choice of which stream goes next is made as late as it can be.

## Details that matter

- **No extra round trip.** The client sends from its oldest unacknowledged record at once, and the host skips
  what it has. Waiting for the host's count first would save those repeats, and cost every cut visit 350 ms.
- **The epoch.** Hedged attempts leave the host with several circuits, and the first authentic cell picks
  one. That alone is not enough: the client may pick A, give up on it and pick B, and A's first cell may then
  arrive. The epoch makes the host refuse it.
- **The proof** is a MAC over the handshake's ephemeral key, so it is of no use in another handshake. The
  session's secret travels in the greeting, which is forward secret; the hello is not.
- **Refusals are salted.** An introduction point can replay a hello, and two different refusals under the
  same early secret and nonce would give away GCM's authentication key.
- **A goodbye cell.** The host cannot tell a client that left from a path that broke, and must keep a broken
  session for 50 s. At 100,000 visits a minute that would be 80,000 dead sessions, so a client that leaves says so.
- **A small visit is four cells:** Open with the request; Opened with the response and Fin; Fin; and one
  acknowledgement. Open waits 1 ms for the request of an application that was answered at once, and Opened
  waits up to 25 ms for the response if no application is waiting for it.
- **Early data** is left to a later version byte. The hello can be replayed and is not forward secret, so a
  request may ride in it only under a one-time key.

## How it was checked

`tests/unit/session` runs two production sessions on a simulated clock. Circuits are cut at one or both ends,
frozen and thawed, and have cells flipped, dropped, repeated, swapped and forged; resumes race; readers stall.
The applications are the checker: each compares every byte, and accepts a clean end only if its peer closed and
everything arrived. With `LH_SEEDS`:

| Run | Seeds | Resumes | Streams whole | Not whole | Faults found |
|---|---|---|---|---|---|
| Up to four circuit faults; every stream must finish | 3,000 | 7,670 | 17,799 | 0 | 0 |
| Also crashes, outages, drains and a tiny budget | 6,000 | 12,911 | 8,813 | 18,064 | 0 |

Finding nothing at the first attempt proves little, so nine bugs were planted in the production code, one at a
time, against the default 120 runs:

| Planted bug | Runs that failed | A scripted test failed |
|---|---|---|
| No rewind on a new circuit | 58 | yes |
| Repeated records are taken again | 70 | yes |
| A sent record may still grow | 103 | yes |
| End of file is trusted after a failed write | 4 | no |
| Fin is passed on before the buffer is written | 39 | yes |
| An evicted stream goes on | 2 | yes |
| The host follows any first payload | 1 | yes |
| No pings | 0 | yes |
| Credit does not wake the writer | 65 | yes |

The random runs at first missed the evicted stream too, because their budget was rarely reached; it is smaller
now. They miss the lack of pings because every run ends with both sides writing.
