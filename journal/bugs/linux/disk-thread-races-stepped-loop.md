# The disk's thread raced with the end of a test's loop

**Found by** ThreadSanitizer, in `relay_test`.

**Cause.** That thread called the virtual `defer` while the destructor of `SteppedLoop` changed the loop's type. No daemon's loop is derived.

**Fix.** `defer` is final, and is called directly.

**Test.** The same suite under [ThreadSanitizer](../../../docs/development.md#threadsanitizer).
