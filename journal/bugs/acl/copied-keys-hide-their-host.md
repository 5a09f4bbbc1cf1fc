# A copy of `keys/` does not know the host that it came from

**Found by** a model tester.

**How it shows.** A host is off, and its backup is started on a spare machine after its descriptor has expired. `revoke` there exits 0.
If the first host returns after the spare's descriptor has expired too, it serves the client: two runs of two, with periods of a minute. If the two have met, `revoke` says `unconfirmed`.

**Cause.** `NAME.hosts`, which `ClientKeeper::store` writes, leaves out its writer.

**Fix.** A host writes its own number there too. `--forget-silent` names the hosts that it gives up.

**What failed.** Those numbers depend on the address, so a model tester's host waited for itself after it got another. The record now knows whose they are: `test_a_host_with_a_new_address_does_not_wait_for_itself`.

**Cost.** Each restore needs `--forget-silent` once.

**Left.** Hosts whose keys were copied before either served privately, and which have never met, have no way to know of each other.

**Test.** `test_key_limits.py::test_a_revocation_at_a_copy_of_keys_holds_at_the_host_that_they_came_from` was an expected failure before the fix. It puts the spare on a second network, in place of waiting for two descriptors to expire.

**In 0.5.0** what is left is a known limit, `RevocationLimits.AHostThatIsNeverHeardOfIsNotWaitedFor`. No fix can work: a copy of `keys/` changes nothing in the original, and a vault records no host, so a lone host and one with an unmet copy have the same disk and see the same network.
