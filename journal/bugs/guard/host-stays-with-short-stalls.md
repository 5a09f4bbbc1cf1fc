# A host stayed with a guard that kept stalling for a third of a second

**Found by** a model, on real processes. It is repeated and fixed in the simulation only.

**Cause.** Three things, each enough by itself.

- Lateness had to last 2 s without a break, and one prompt answer began the wait again.
- The next echo waited for the last one's answer, and so left just as a stall had ended.
- So did the first, since a host samples its guard as a hello arrives.

**Fix.** A `LateSpell` outlasts 0.75 s of prompt answers. Echoes leave every 250 ms during one, answered or not. Half of a host's samples are put off by up to 0.5 s, at random.

**Test.** `StarvedGuard.ThatKeepsStallingForAThirdOfASecondIsLeft`. Its third seed needs the last of those.
