# A live host was marked as dying while its points could not be reached

**Found by** the simulation's check `entries`, in `hosts-chaos` on seed 1, once [another fix](../network/hedges-tip-a-full-network.md) had changed its timing. Seeds 2 to 13 passed before and after that fix.

**Cause.** A tenth of the relays froze for 10 s. A sibling's knocks never reached two of the host's points, and the third said gone. The check was urgent, and so gave its verdict after 6 s, though no visitor waits for a host that shares.

**Fix.** If most points have not been reached, a serving host gives one that shares a public service 20 s. A dead host's points still answer, so it is found as soon as before.

**Test.** `test_simulation.py::test_several_hosts_meet_their_goals_and_keep_their_promises[hosts-chaos]` failed without it.
