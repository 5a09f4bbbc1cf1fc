# The store leaned on what LMDB and POSIX do not promise

**Found by** a model's reading of the code. None of it was seen to fail in a release.

| What it did | Now |
|---|---|
| It opened a cursor on table 0 to read the free pages, and took the unnamed table to be number 1 | A compacting copy to `/dev/null` reads that list, and `mdb_dbi_open` gives the number |
| The checker allocated after `fork` in a process with threads, which [can hang](sanitized-relay-never-started.md) | The child only sets limits, and runs the program afresh. The check begins ahead of `main`, since a test or tool that forgot to call it would run itself again instead |
| After jumping out of a call that faulted, it went on to abort the transaction and close the file, on whatever state was left | LMDB is never called on that file again. Its mapping and descriptor stay until the relay ends, once at most |

**What stays.** The jump itself. A read of a mapped file faults if the disk fails or the file is cut, and LMDB has no way to report that. The jump leaves only C frames, and with `MDB_NOLOCK` no lock is held.
These would remove it, and none was built:

- Letting the relay die breaks the promise that a damaged store ends no daemon, and takes every circuit along.
- Mapping zeros over the page and returning gives LMDB a page that it trusts. It then asserts, which needs the same jump, or denies a record.
- Keeping the store in a process of its own is exact. But the loop would wait for that process to be scheduled at every lookup, just when the machine is short of CPU.
- A store that reads with `pread`, such as SQLite, needs no guard and no checker. It is the real cure, at the price of a new stored format.

**What failed.** The checker first had an empty environment. A relay that finds its libraries by `LD_LIBRARY_PATH` could not load it, and so never opened its store after a restart.

**In 0.4.1.** Without `/proc` the checker could not be started, and the store stayed shut. It is now started by the path that the relay was, and `test_a_relay_without_proc_opens_its_store` fails without that.
The jump stays. Another engine would leave a store that 0.4.0 cannot read, and a node must be able to go back.

**Cost.** The check reads the records twice.

**Test.** `LmdbStoreTest.AfterAFaultLmdbIsNotEvenAskedToClose`, `test_node_health.py::test_the_store_is_checked_by_a_fresh_program` and `test_a_relay_that_needs_a_library_path_opens_its_store`. `LmdbStoreTest.AfterDamageHoldsAllOrNothing` is unchanged.
