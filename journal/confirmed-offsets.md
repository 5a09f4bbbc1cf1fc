# Confirmed offsets, and one way to end a stream

## The problem

Release 0.3.0 listed seven known issues in which `run` or `connect` misjudged delivery, and model testers then found three more: a backend in another network
namespace earned a receipt unread, a burst of closes was called a loss, and a stream outlived an unplugged peer. Three causes lay under most of them.

- A receipt was one bit, for "everything so far", and data had to wait behind the question. So nobody asked early, and any break cast doubt on bytes that were read long ago.
- There were two outcomes for three states of knowledge. Each unknown had been pushed into success or failure, by whichever a tester had last complained of.
- Five classes each had rules of their own for when an end or a reset may pass.

## What was built

`Splice` holds a `Receiving` and a `Sending` machine for each of its two sides, and makes every decision about ends, resets and receipts.
`Stream` and `Pump` move bytes and say how long they will wait. What is known of a direction is `Confirmed`: two offsets and a bit, which only grow.
So receipts can be merged, repeated or skipped at any splice. [The protocol](../docs/protocol/session.md#how-a-stream-ends) has the tables.

| | Boolean members before | After | Lines before | After |
|---|---|---|---|---|
| `Stream` | 14 | 5 | 340 | 349 |
| The door's `Splice`, now `Pump` | 7 | 1 | 254 | 160 |
| `DoorPipe` and its deframer | 6 | 2 | 259 | 244 |
| `HostPipe` | 8 | 0 | 239 | 159 |
| `ProgramStreams` and its pipe | 7 | 3 | 321 | 376 |
| `Pipe`; and now `Splice`, its states and `Confirmed` | 0 | 1 | 100 | 535 |
| All | 42 | 12 | 1,513 | 1,823 |

Constants are not counted. The code did not shrink, though that was the hope: doubt, offsets and retries are new work. The gain is that the rules stand once, and a model
can test them: `Splice.EveryHistoryEndsAndNothingFalseIsSaidOnTheWay` plays 20,000 histories of two programs.

## Choices

Those that were turned down were reasoned about, and not built.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where the offset travels | A Receipt frame in the same record, ahead of Data, Credit, Fin or Reset, only when there is news | A field in each of the last three. It costs bytes without news, and an answer on a connection that stays open would confirm nothing |
| Who gets them unasked | Every visitor | Only one who has asked. Early data has no room for the request, so it would come a round trip late, and cost cells of its own |
| What a host confirms | All that it wrote, whenever the backend's socket is empty | What it wrote less what is unread. A published port keeps just one byte back, so that would confirm bytes which its program never read |
| What a client confirms | Only the end, and always as unseen | The truth. A service could then tell a visitor whose browser is on another machine, and watch each read |
| A backend that cannot be seen, and answers | Doubt | Success. A greeting that crosses an upload looks like an answer |
| An unread TLS 1.3 alert | Doubt | The old rules of timing, which were [wrong](bugs/sandbox/two-byte-record-lost.md) in [both](bugs/sandbox/run-fails-after-unanswered-alert.md) directions |
| A break with bytes unconfirmed | Loss, as before | Doubt. It is one, strictly, but "in doubt" is of more use if it means that the bytes reached the backend's machine |

The fifth and sixth are dear. `run -- curl` to a service whose backend is in a container exits 121 every time, and so does `run -- psql` over TLS 1.3.

Confirming early opened one hole, which reading the design found. If every byte is confirmed and the host then dies before the end, a backend that commits at end of file
discards the upload. That used to exit 1, and would have become 0. So the end takes an offset, and a missing one is a doubt.

## A burst of closes

A program that closes with its answer unread resets, and only the kernel's notice tells `run` that it had sent all it wrote. With `rmem_max` at the usual 212,992, 900 notices
overflowed their socket, and each missing one was a loss. Now it is a doubt. But that alone would exit 121 where 0 is true, so `run` opens as many sockets as give it the room it
asked for, 21 at that setting, and a filter gives each a part of the ports. `SO_RCVBUFFORCE` needs root, and a reading thread does not help a process that is stopped.

## Peers that vanish

| Case | What notices | Trap |
|---|---|---|
| Idle | Keep-alive: 40 s, and nine probes 5 s apart | A backend that answered and closed a minute ago answers a probe with a reset, which would cut a paused visitor's download. A reset after the peer's end, with nothing owed and a probe outstanding, is therefore no reset |
| Bytes in flight | `TCP_INFO` every 10 s: something is unanswered, and nothing was acknowledged for 80 s | `TCP_USER_TIMEOUT` would also cut a reader that has only paused |
| A full window | The same, with two probes unanswered | Probes back off to two minutes apart. `TCP_RTO_MAX_MS` holds them to 30 s, since Linux 6.15 |

Loopback sockets are not probed: their peer cannot vanish unnoticed.

## What it costs

Twelve real relays with no delay, 0.3.0 and this change in turn, four times each. The machine had a load of 76 to 121 on 32 cores, so CPU time says more than speed.
CPU is the client's and the host's together.

| | 0.3.0 | After |
|---|---|---|
| One download of 200 MiB by SOCKS, MB/s | 108, 106, 125, 108 | 124, 107, 141, 97 |
| Its CPU, ms for each MB | 6.3, 6.2, 6.1, 5.9 | 6.2, 5.9, 5.6, 5.8 |
| One upload, MB/s | 102, 121, 145, 142 | 127, 131, 151, 120 |
| Its CPU | 6.3, 6.1, 5.9, 5.9 | 6.0, 5.8, 5.9, 5.6 |
| One download under `run`, MB/s | 104, 106, 111, 112 | 125, 121, 120, 141 |
| One upload to `run --publish`, MB/s | 168, 196, 227, 257 | 166, 257, 227, 162 |
| Requests a second on one stream to `run --publish` | 1,125, 932, 809, 697 | 2,384, 1,881, 1,100, 1,570 |
| CPU for a stream of 10 kB on an open session, ms: the median and range of eight | 0.72 (0.69 to 0.83) | 0.77 (0.71 to 0.91) |
| Sockets that another program makes and closes in a second, beside a host with a stream, thousands | 108, 127, 130, 120 | 148, 130, 111, 120 |

The last row was the old objection to following every backend: each close on the machine then makes a notice. The closing program does not feel it. The kernel's worker was not measured.
The 0.05 ms a stream is probably the host's two looks at the backend's socket and the notice of its close. A published port is quicker, probably because an answer now releases its kept byte, where a timer did.

Cells were counted between two sessions on a simulated clock, for a request of 100 bytes and each answer from 10,000 to 10,914 bytes. The mean went from 15.039 to 15.055, and with a receipt
for the end from 16.039 to 16.055. That is the Receipt's 14 bytes, which spill into a new cell for one answer in 65.

## What it does not cure

[A slow reader behind an ended server](bugs/sandbox/publish-cuts-steady-reader.md), and [a forward's closed caller](bugs/door/forward-drops-owner-unless-root.md).

## Smaller choices

`run` asks for a receipt before it passes on the alert that closes TLS, and keeps the alert back until the answer, since a server need not read it.
