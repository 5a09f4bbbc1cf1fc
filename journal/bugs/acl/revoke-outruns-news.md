# `revoke` succeeded before a replaced process had the news that ends its streams

**Found by** a model tester who tried [thawed-process-serves-revoked](thawed-process-serves-revoked.md). 0.4.0 passes such bytes for the whole drain.

**How it showed.** After later keys or a turn to private, `revoke` exited 0, and an old process then passed the client's later bytes, in three ways:
- `revoke` came between steps 4 and 5 of a replacement that held other services back. That took no fault, in 8 runs of 8.
- The old process paused for under 2 s, so that its gate was still open.
- It was frozen, and over about 280 requests filled its socket. The rest were lost when the successor ended.

**Cause.** Such a process is no sibling, so only the news reaches it, and `revoke` did not wait for that.

**Fix.** A host owes news from step 4 until each predecessor has answered, or has had all of it in its socket for as long as its gate stays open. Meanwhile it confirms no revocation, to its own command or to another host.

**Cost.** Beside a frozen process `revoke` can take 2.5 s longer. It exits 1 while that process's socket is full, as with 200 services, or if reloads follow each other within 2 s. A second host's message then does not name the cause.

**A fourth way.** With about 800 requests and a paused successor, the old process's own answers filled the socket. It stopped reading, and passed for caught up. That socket is now read on while answers wait: `Control.OneThatHearsOutReadsOnWhileItsAnswersAreUnread`.

**Tests.** `test_revoke_outwaits_a_short_pause_of_a_process_that_is_no_sibling`, `test_revoke_fails_while_news_does_not_fit_a_frozen_processs_socket`. Only the tester's script shows the first way.
