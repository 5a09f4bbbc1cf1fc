# An idle host said busy after its clock jumped

**Found by** the model tester for busy services.

**How it showed.** After a jump of ten minutes, lone visits to an idle host were `busy`, for 30 s at each point.

**Cause.** The host compares its clock with a point's to learn how long an introduction was on its way. It took the
jump for the longest delay that it knows, 5 s, which fades slowly.

**Fix.** A gap of over 30 s is no delay that a registration survives, so the comparison starts again.

**Considered, and wrong guesses.** A bound just over 5 s would also catch small jumps. But real delays on a thin
line pass it, and the host would then take itself for calm.

**Smaller jumps.** The host cannot tell one of 4 to 30 s from a delay, but the point can. So a lone hello that seems old is *late*, not busy, and a point that
had the answer promptly steps its clock, which makes the host compare them anew. After a jump of 20 s, 0.3.0 told two visits of eight `busy`. Now the first takes 1 s, and all are served.

**Cost.** One lost attempt at each point.

**Test.** `DeskTest.AJumpOfTheHostsOwnClockMakesNobodyBusy` and `DeskTest.ASmallJumpOfTheHostsOwnClockCostsOneTryAndMakesNobodyBusy`.
