# `run` exits 1 if a service reads everything and resets at once

**Found by** the model that wrote [the rule of receipts](run-exits-0-after-greeting.md), with which it is new.

**How it showed.** A backend read a program's last bytes and closed with `SO_LINGER` 0. `run` exited 1.

**Cause.** The host sees the same reset as from a backend that closes with those bytes unread.

**Tried.** The kernel's notices of destroyed sockets, on plain sockets under Linux 7.3:

| The backend | Its notice |
|---|---|
| Closes with 4 bytes unread | 4 unread |
| Reads them, and closes with `SO_LINGER` 0 | Wiped, 0 unread |
| Closes its listener, and never accepts | Wiped, 0 unread |

So the last, a loss, looks like the second unless the backend has been seen to accept. And the reset often comes before any receipt is asked for, so every host would have to take
a notice for each TCP socket on its machine, all the time. It would still know nothing of a backend elsewhere.

**Considered.** Taking an answer ahead of the reset for a receipt exits 0 for an upload that a greeting crosses.

**Fix.** A host [follows every backend from the dial](../../confirmed-offsets.md), so it has the notice. The first row is a loss. So is the last, known by a listener that has gone
and a socket that was never seen accepted. The second is a doubt, and `run` exits 121. It is not "read", since `connect` to `AF_UNSPEC` wipes unread bytes in the same way.
A backend that answers before its reset has usually been seen to read, and then `run` exits 0.

**Left.** It is still called a loss if the backend is on another machine, or behind `run --publish` on a Unix socket, whose close can say only "all read" or "not".
From another machine, a close with bytes unread sends the same reset, so calling it a doubt would stop reporting that loss. A Unix socket passes a doubt on only by ending cleanly, which would hide the reset.
A capture on loopback, with 4 and with 20,000 bytes, shows the same flags, acknowledgement and window in every packet of both cases.
Each is an expected failure: `test_a_read_and_a_reset_are_no_loss_on_another_machine` and `test_a_read_and_a_reset_are_no_loss_behind_a_published_unix_socket`.

**Why the first passed twice.** The host reports "unseen" once it sees the bytes acknowledged, and a loss if it sees the reset first. The test raced the two. With 0.4.1, and a backend in another namespace, 8 runs each:

| The reset follows the bytes by | Read: exits with 1 | Unread: exits with 1 |
|---|---|---|
| Nothing | 2 | 1 |
| 2, 20 or 100 ms | 0 | 0 |

All others exited 121. So the false error needs a reset that comes before the acknowledgement is seen. That is usual in the middle of a conversation, where the kernel puts acknowledgements off, and the test now has it do so.
Such bytes are unconfirmed, like those sent to a server that had already closed. To call both a doubt would hide a real loss behind a status that scripts are told to accept, so it stays.

**Test.** `test_run_losses.py::test_run_is_in_doubt_if_a_service_reads_its_last_message_and_resets`, `SocketPipe.ReadingIsClaimedOnlyWhereItWasSeen`.
