# Visitors' short messages make a host pass its cap

**Found by** a model tester.

**How it showed.** 30 visitors each sent 20 lines a second to a host capped at 50 kB/s, and it sent 640 kB/s. So does 0.5.0.

**Cause.** Each message is acknowledged in a cell of its own. `Metered::write` charges only its bytes, so no credit is withheld.

**Fix.** The messages cannot be held back, since a stream's window is a MiB. But one cell can acknowledge many. So an acknowledgement that would leave alone is paid for, and its session's next waits for the cap's clock, as a turn does.

A client takes 750 ms of silence for a broken path, and a resume costs seven cells. So the wait starts at 200 ms, and grows by a step at a time, which the client's estimate of the round trip follows. It stops at 4 s, or at 24 records, which leaves transfers alone.
The finder's script now gives 57 kB/s (one run, on a busy machine).

**Cost.** A visitor among many that chat with a capped host is slower to notice a broken path, by up to 4 s. The chats now count, so about 25 of them make a host at the least cap `busy`.

**What is left.** The 24 records make the least cost a 24th of a cell for each message, and the 4 s make it 250 B/s for each session. What the host receives cannot be held to the cap: each message arrives in a cell of 1 kB.

**Test.** `test_bandwidth_cap.py::test_visitors_short_messages_make_no_host_pass_its_cap` and `CappedChats.*`.
