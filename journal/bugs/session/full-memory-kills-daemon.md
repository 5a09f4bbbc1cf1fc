# A full memory killed a host or client

**Found by** a model tester.

**How it showed.** Visitors filled a default host's 512 MiB, and one opened a connection: the host aborted, with all its services. A client did the same at its own limit.

A second way in needed no full memory. A client that acknowledges nothing, and opens and resets about 3,300 streams, aborted the host. The tester had only read that, and a scripted peer confirmed it.

**Cause.** Adding to any buffer could evict any other, or itself, inside that call. `attach` queued Opened, which discarded its own outbox, and then asked that outbox for room. The limit of 2,048 records past the window discarded it in the same way.
A discarded outbox also kept its record numbers, by which it took itself to have a last record.

**Fix.** Holding memory only counts. Eviction is the last step of a session's turn, when no buffer is in use. An outbox that is too far past its window takes no more, and the next turn ends its session.
A discarded outbox is a valid empty one, since its owner may ask before that turn. Streams lost their state for "evicted, but not yet reset".

Guarding the one read would have stopped this crash, but left every caller of `send` to expect that its own buffers may vanish.

**Cost.** What one turn of the loop takes in can pass the budget until the end of that turn.

**Tests.** `Hostile.NorDoConfirmations` and `Simulation.RightBytesOrAResetWithHardlyAnyMemory` both abort without the fix. The `session` fuzzer now also runs two honest sessions in 0 to 64 KiB, and checks every byte. 146,000 runs of that fuzzer under ASan and UBSan found nothing.
