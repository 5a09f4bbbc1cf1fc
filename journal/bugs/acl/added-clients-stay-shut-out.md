# The `clients` of `add` stayed shut out

**Found by** a model tester.

**How it showed.** A service with its own key was added again with a client that it had once revoked. The client got `key_rejected`, and `status` was healthy.

**Cause.** Only a stored service lifted revocations for its setting.

**Fix.** For a service that is given its key, each of its `clients` counts as [an `allow`](allow-undone-after-restart.md). A host that refuses a key of its setting is unhealthy.

**Test.** `ClientModel.TheLastConfirmedWordForEachClientStands` checks both rules for the setting. `test_a_service_that_is_added_again_admits_its_clients` fails with 0.4.0.
