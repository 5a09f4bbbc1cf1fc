# Later keys, or a new name, moved every visit to the idle host

**Found by** a model tester.

**How it showed.** Superseding keys were given to the idle host first, and the serving one never got the service back. A new name did the same.

**Cause.** Either starts a service afresh, and it then ranked as a newcomer.

**Fix.** A reload hands the rank over. It holds among the hosts that the former instance knew, so one that began under the later keys keeps the service.

**Test.** `test_later_keys_that_reach_the_idle_host_first_change_no_role`, which failed without the fix.
