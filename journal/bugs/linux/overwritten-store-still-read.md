# A store that was overwritten with a backup went on answering

**Found by** a model tester of the core.

**How it showed.** One holder's file was overwritten while its relay ran. The other two died, two seats that were behind copied it, and fetches gave an old revision.

**Cause.** [The earlier fix](../directory/farewell-on-restored-store.md) compared transaction numbers only at a commit, and a seat with nothing to write made none.

**Fix.** The check that follows every read, and surrounds every commit, compares them. It knows of a commit as soon as that has ended.

**What failed.** At first it refused only a lower number. A tester who tried the fix copied in the backup of a store that had since been lost and begun afresh.
Its number was higher, and 40 of 40 fetches were old. Now the number must be that of our last commit, or of the one under way.

A reading found two more holes, and tests confirmed both. Another store's copy with the very same number passed. And a store that was opened
again after a failed sync forgot its number. Now each process leaves a random mark in the file with its first commit, which every read and commit
checks. Opening again keeps both the mark and the number.

**Cost.** One read of the file's first pages and of the mark, which are in memory, for each lookup.

**Test.** `LmdbRollBack.*`, `LmdbStoreTest.NorWithAnOldCopy`, `LmdbStoreTest.OverwrittenWithAnotherStore*`.
