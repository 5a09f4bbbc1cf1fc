# A flush never returned while writing went on

**Found by** a model tester for connectors.

**How it showed.** One thread flushed 1 MB while another wrote faster than the backend read. After 30 s the backend had read 11 MB, and `lh_delivered` was 0.

**Cause.** A host confirms only when it finds its backend's socket empty, and it kept that socket full.

**Fix.** While a question is open, later bytes wait in the stream's window. One write goes on after 8 s, and after each doubled wait, for a backend that only peeks until it has enough.

**Considered.** Confirming what was written less what is unread. `run --publish` takes all but the last byte from its socket before its program has read any, so that would be a false receipt.

**Cost.** Each flush in mid-stream lets the backend's socket run dry, for up to 250 ms.

**Test.** `Streams.AQuestionIsAnsweredThoughItsAskerGoesOnWritingFasterThanTheBackendReads`.
