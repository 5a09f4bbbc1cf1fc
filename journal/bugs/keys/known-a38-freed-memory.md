# Secrets stayed in freed memory

**Found by** a model, by reading (a38).

**How it showed.** A buffer that grew left a copy of what it held, such as a session's secret, in the block that it freed.

**Cause.** Keys erased themselves, but not their copies in encoded messages and closures.

**Fix.** The program's `operator delete` erases every block. Erasing each buffer by hand would miss the next one that is
written. Sanitized builds keep their own `delete`.

**Cost.** One more pass over each freed block. Stacks are not erased, and only the systemd units forbid swap.

**Test.** `WipedHeap.ABufferThatGrowsLeavesNoCopyOfASecret`.
