# A reset waits behind the bytes

## The problem

Timers guessed whether a reader had stalled, and then let a reset overtake the bytes before it.

| Where | Limit in 0.4.1 |
|---|---|
| Client, for an answer | 10 s without seen progress |
| Host, for credit | 10 s |
| Client, for credit; host, for a visitor's bytes | None at all: they were dropped at once |
| A door, for a program's last bytes | 5 s, or 30 s after 1 MiB in vain |
| A pump, for the other direction | 2 s after one byte in vain |
| A published port | At once after 256 KiB in vain |

Progress shows only in steps of 128 KiB or more, so no limit is right. A reader who paused for 15 s got 127 of 300 kB, and one who read 5 kB/s lost the tail of 2 MB.
The same overtaking lost [a message that a lapsed lease held up](bugs/acl/lapsed-lease-drops-last-bytes.md).

## The decision

`Splice` has one rule for every place and both directions. A reset is passed on when the bytes before it have been, with no limit but the memory budget. A session's end counts as a reset.

What cannot wait is an application that is blocked in a write: it will not read until the write returns, and only the reset makes it return. So one clock is left, and it runs only for a side that has
written 64 KiB in vain. That side has 10 s for each step. Over TCP its first write would have failed.

| Option for such a writer | Why not |
|---|---|
| No limit | It hangs for good. An earlier trial showed that |
| Reset at its first write | SSH and HTTP/2 readers send keep-alives and window updates, and would lose the tail |
| Drop all that it writes, and reset after some megabytes, with no clock | A local writer passes 8 MiB in about 10 ms, so one that also reads promptly loses the tail whenever its reading thread is late. And a slow writer that never reads loses 8 MiB untold |
| Reset when it has no credit left | A transfer both ways is out of credit for a moment in every round trip |

The last three were reasoned, and not built.

## What each part mends

| Change | Test that needs it |
|---|---|
| No clock for a reader | `SlowReader.GetsAllThatCameBeforeAReset`, from a backend |
| A host holds a Reset, and a client waits for credit | The same, from a visitor |
| A session's end waits too | `SlowReader.GetsWhatHadComeWhenThePathIsLost`, `HeldStream.KeepsAVisitorsLastBytesThoughItsClientLeaves` |
| Word of the loss goes ahead of a reset that waits | `HeldReset.DoesNotKeepAFlushWaiting` |
| The library's reset needs no credit | `HeldReset.NeedsNoCreditIfNothingIsLeftToSend` |
| Python's reader empties its buffer before it raises | `test_a_python_reader_gets_all_that_came_before_a_reset` |

## Costs

- A reader that never reads keeps a dead stream's file and buffer, as it would a live one's. At a host that now outlasts the visitor, until the backend reads or closes, or the budget drops the buffer.
- An application that leaves more unread than its socket holds, and writes slowly, hears of the reset after 64 KiB and not after 10 s. Each splice that holds bytes counts for itself.
- A flush through `run --publish` waits for as long as its visitor leaves the last answer of a reset connection unread, if that is more than the path holds.
- A door still limits its wait for a *receipt*, but only once its bytes have left.
- A host of 0.4.1 still drops what its backend has not taken when a Reset comes.
- It did not leave less code: `src/` grew by 87 lines, with the lease's cure and the published port's. Four limits went, but a visitor's direction had had no such handling at all, and a blocked writer and a flush each need a way out.
