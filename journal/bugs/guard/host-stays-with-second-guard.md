# A host stays with a starved second guard, though its first is well again

**Open.**

**Found by** the whole target's run on real machines, at e876bb07.

**How it showed.** A host with about 8 visits a second left its first blue guard at about 45 s. Why is unknown: that guard was well before and after. Its second guard's machine had 60 to 69% of its CPU taken, so packets queued for seconds, on and off. The host stayed for the remaining 300 s. It told 544 visits `busy` between 50 and 160 s, which was over half of the run's failures.

**Cause,** in the simulation. `PinLoad::may_explain` blames the host's own load unless that is light, or under twice what *this* guard lately carried while it was prompt. A guard that is starved from the move on has carried nothing promptly, and what the first carried counts only if the first is absent. So the host makes no trial of the first, and waits until that is no longer passed over, which takes 1 to 2 minutes.

With 10 visits and 100 kB a second, and a second guard with 150 packets a second and 35% of its CPU, 4 of 8 seeds stayed for all of 50 s. Three of those failed 11 to 32 visits. In the two that were traced, `is_as_carried` was false in all 38 calls after the move, and no trial began.

**Not shown.**

- That the real host had this cause. The end of its failures at 160 s fits, but a stay of 300 s does not: every simulated host that ran long enough went back within 2 minutes.
- That the simulated failures are `busy`. They were only counted.
- A second guard that rations, which `Failover::is_excused` would excuse. With 12 or 30 more clients on it, it was never seen to ration. With a bandwidth limit too, the host never moved to it.
- Why a host with 2 visits a second can stay too, even if its second guard has been well for 15 s. Its load was not blamed, so the spells of lateness may have been too short.

**Proposed cure,** untried. While the first guard is passed over, count what it carried promptly for the second too, as for an absent one, and still demand a trial. Visitors who fill a weak second guard could then send a host back early, so this needs the privacy tests.

**Test.** `StarvedGuard.CanKeepAHostThatHasJustMovedToIt`, an expected failure.
