# An idle host said busy after its clock jumped

**Found by** the model tester for busy services.

**How it showed.** After a jump of ten minutes, lone visits to an idle host were `busy`, for 30 s at each point.

**Cause.** The host compares its clock with a point's to learn how long an introduction was on its way. It took the
jump for the longest delay that it knows, 5 s, which fades slowly.

**Fix.** A gap of over 30 s is no delay that a registration survives, so the comparison starts again.

**Considered, and wrong guesses.** A bound just over 5 s would also catch small jumps. But real delays on a thin
line pass it, and the host would then take itself for calm.

**Cost.** A jump of 4 to 30 s can still make a point busy for up to 30 s, if a visit comes within ten minutes.

**Test.** `DeskTest.AJumpOfTheHostsOwnClockMakesNobodyBusy`. Expected to fail: `DeskTest.ASmallJumpOfTheHostsOwnClockCanMakeAVisitorBusy`.
