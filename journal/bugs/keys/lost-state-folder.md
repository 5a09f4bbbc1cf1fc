# A host that has lost its whole state folder serves a new address

**Found by** a model tester. It is open.

**How it shows.** The folder is deleted, or its disk is not mounted. The host makes a new key, and is healthy at an address that nobody knows. A service that names its `address` refuses to start.

**Cause.** Such a start has the same program, flags and files as a first one, which must make a key. So any cure needs a record outside the folder, or an end to keys that are made unasked.

**Tried.** [A patch](lost-state-folder.patch) to 978b29b6 leaves an empty file beside the state folder, and refuses a new key if that is there. One run each, on real processes:

| Loss | Outcome |
|---|---|
| The folder alone is deleted | It refuses to start |
| The folder above it goes, as with a lost or unmounted disk | A new address |
| The folder above is read-only, as under the packaged units | A new address |

So it misses the likeliest loss, and every host that follows the guide. It also leaves a trace of a service for whoever wipes its folder to leave none. It was not taken.

| Also weighed | Why not |
|---|---|
| A record in `/etc/lanternhouse`, which the guide backs up | A unit writes only to its state folder, and that is promised |
| Make a key only by `service key` | It ends the ambiguity, but every first `serve` and `receive --keep-address`, and each script that relies on one, would fail. That is a choice for a release that may break them |
| Ask the network | Without the key, the host does not know what to ask for |

**Test.** `test_key_limits.py::test_a_host_that_has_lost_its_state_folder_takes_no_new_address` is expected to fail.
