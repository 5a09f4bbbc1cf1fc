# A client that started went to an address that its list had withdrawn

**Found by** a model tester.

**How it showed.** A visit by name in the first seconds after a start, such as a browser's restored tab, went to the old address. If the machine was offline at the start, that lasted for minutes.

**Cause.** Names were resolved from the stored list while its fetch was under way. Only `browse` waited, and it took a failure of the client's own line for a try.

**Fix.** Every way in asks `KnownNames` whether a name must wait. A list is unchecked until a try has ended while the client was on the network. Until then it is tried each second, which sends nothing, and its names fail as any visit would.

**Cost.** A name's first visit waits for the list. A publisher that delays its answer can time such a visit, as it could already by giving each fetch another list.

**Left.** If the publisher failed, [the stored list was still used](stale-list-leads-to-withdrawn-address.md).

**Test.** `test_a_client_that_starts_does_not_go_to_an_address_withdrawn_meanwhile`, `ListFollower.AStoredListStaysUncheckedUntilATryHasLeftTheClient`.

**What failed.** A model tester found two faults of this fix. Each test was an expected failure first.

- A fetch began again at each change of network, so a visit could wait for ever. It now does so three times at most: `ListFollower.ChangesOfNetworkKeepNoNameWaiting`. To repeat it only if it failed doubled the wait for a dead publisher.
- Under `run`, the C library gave up on a name after 10 s. Its `resolv.conf` now allows for the wait: `test_a_lookup_under_run_waits_for_a_slow_list`. A resolver with limits of its own can still give up. That fix [had two faults itself](../sandbox/run-lookups-wait-too-long.md).
