# A full seat that came first kept a dead one from being repaired

**Found by** a model tester, on real processes. The script was lost, so the tests are built from the report, and may not be the very case.

**How it showed.** With a full directory of a lower id than a dead one, the dead one's arcs got no working seat in its place.

**Cause.** Each failed member's wish was made alone, and an entry grants them in order of id. The full one took the spare that could store, and left the dead one none, or a full one.

**Fix.** The [plan for the whole ring](../directory/full-seats-swapped-for-unsure-ones.md) takes dead members first. A full seat that is sure leaves the heirs to seats that are not.

**What is left.** An arc with fewer than k seats that can store replaces none. Two full members that are next in line, and cannot be removed, keep a dead seat from a third that could store.

**Test.** `FullDirectories.OneWithALowerId*` and `FullDirectories.ThoseThatMustStay*`, on the authorities' rules. There is none on real processes.
