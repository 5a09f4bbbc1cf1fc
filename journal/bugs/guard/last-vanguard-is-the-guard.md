# A host's last live vanguard was its guard

**Found by** the model tester for histories of requests.

**How it showed.** In a network of 16, three of a host's vanguards stopped, and the fourth was its guard. It built
no circuit of that colour.

**Cause.** A vanguard was added only when none was up, but no path may use the guard or its relative there. Third
hops had the same gap.

**Fix.** A pin is added, within the allowance, when fewer than two unrelated vanguards or three third hops are up.
Only the roster decides.

**Considered, and wrong guesses.** Leaving the guard would let whoever stops vanguards move it. Drawing according to
the guard in use would point at it.

**Cost.** Whoever can have three of the four vanguards marked down now gets a draw, where it took all four. The rate
is the same.

**Test.** `PathTest.APathIsLeftWhenTheLastLivePinsAreTheGuardAndItsVanguard`.
