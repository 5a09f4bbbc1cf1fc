# Standing by hides that a host's signing keys have run out

**Found by** a model tester.

**How it showed.** Keys were renewed only on the standby. Once that served, the first host said only that another host had the same key.

**Cause.** `Service::trouble` tests for standing by before the keys, and a trouble hides the warning.

**Fix.** `status` says every trouble, through one function, `add_trouble`. A disk's or a transport's trouble had also overwritten the others, and a relay's first had hidden its directory's. Troubles that follow from one another, such as no roster and no guard, still give only the cause. A host names five services at most.

**Test.** `test_expired_keys.py` and `test_every_trouble.py`, which failed without the fix.
