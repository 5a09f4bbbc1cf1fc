# A visitor held to a revision from a derived ring

**Found by** the model tester for histories.

**How it showed.** A host reached revision 3 on a derived ring, and was off when the authorities returned. It then
published revision 1 on the late ring. A returning visitor got `offline` at once.

**Cause.** That of [known-a34](../directory/known-a34.md). A second one was found in fixing it: for 30 minutes after a late ring,
every visitor also asks the derived ring, whose higher revision then outranked the acknowledged one.

**Fix.** A quorum's answer replaces the cache. Within a period, a hint from the announced ring outranks any from the
derived one.

**Cost.** None.

**Test.** `Lookup.ALateRingsDescriptorOutranks*`, and those of known-a34.
