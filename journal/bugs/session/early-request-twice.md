# An early request arrived twice

**Found by** a model tester.

**How it showed.** A client past half of its `--memory`, with over 1,100 sessions awaiting an acknowledgement, sent `pay 0;` to a service with `early-data`. The backend read `pay 0;pay 0;` and a clean end, for 95 to 98 of 100 requests.

**Cause.** Early data is safe because it is the session's record 0, which the host takes once by either way. But the client built that record by the path for any early bytes, which
[holds them back](early-bytes-kill-session.md) when the line has no room. With a sender's share under one record, record 0 then had only the Open, and the request came again as record 1.

**Fix.** `open_early` queues the request whatever the room. It shares the Open's record, so it takes no more memory.

**Cost.** None.

**Test.** `EarlySimulation.EveryRequestArrivesOnceThoughMemoryIsShort`. Without the fix, 115 of its 300 seeds fail. On real processes, none of 100 requests now arrives twice.
