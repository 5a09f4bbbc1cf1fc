# A flush never returned while writing went on

**Found by** a model tester for connectors.

**How it showed.** One thread flushed 1 MB while another wrote faster than the backend read. After 30 s the backend had read 11 MB, and `lh_delivered` was 0.

**Cause.** A host confirms only when it finds its backend's socket empty, and it kept that socket full.

**Fix.** While a question is open, later bytes wait in the stream's window. If the backend stands still, they flow again for 16 times as long as they waited for it.

**What failed.** At first only one write went on, after 8 s and after each doubled wait. A model tester's backend that read only whole records then all but stopped.

**Built, and removed.** Confirming what was written less what is unread. That cured `OpenQuestion.CanStayOpenBehindAWriterIfTheBackendReadsSeldom`.
But `run --publish` takes all but the last byte from its socket before its program has read any. On real processes, a flush to a published server that never read then succeeded, three times of three.
A host cannot tell such a port from any other, and a false receipt is worse than a late one.

**Why no count can cure it.** The test's backend takes all but one byte each minute. So does `run --publish` of any release so far, in front of a program that reads nothing.
The host sees the same in both, and one must get no receipt. A new `run` could keep unread bytes in its socket, but a host cannot know which release listens.

**Cost.** Each flush in mid-stream lets the backend's socket run dry, for up to 250 ms. Behind a steady writer, a flush can still take minutes if the backend reads seldom or is behind `run --publish`, and does not return if no progress shows within 32 s.

**Test.** `Streams.AQuestionIsAnsweredThoughItsAskerGoesOnWritingFasterThanTheBackendReads`, and `OpenQuestion.*`.
