# A retired founder that lost its disk never got the roster again

**Found by** a model tester of the operator's tools.

**How it showed.** The last founder had been voted out, and was restored from `keys/`. It stayed at height 0, so no
new node could join.

**Cause.** It knew only the other founders, which were gone, and relays check in only with sitting authorities.

**Fix.** Sitting authorities keep sending their cards to retired founders, which fetch the roster from there if they
lack a fresh one. It also tries the network file's fallbacks, which alone would help only a file that has some.

**Cost.** Each authority dials each retired founder every 10 s, for good.

**Test.** `test_council.py::test_a_retired_founder_with_only_its_key_lets_new_nodes_in`.
