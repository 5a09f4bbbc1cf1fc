# A sleep replaced a guard

**Found by** the model tester for privacy.

**How it showed.** A guard was marked down for some seconds, just as a client's machine went to sleep for two hours.
On waking the client dropped it.

**Cause.** Pins were judged by network time, which is an estimate that runs on by the boot clock. The same estimate
expired pins, and dated the allowance's debt.

**Fix.** `Pins::update` has no clock: it reads the time that the roster is signed with. A debt that an older release
stored from a clock ahead is cut to an empty allowance. The file also records the height of its last change, and an
older roster is ignored. Without that, a crash (the roster is stored only every five minutes) or a guard that served
an old snapshot could make a new pin look unlisted. The wait before asking an outsider counted sleep as well, and
now counts only time awake.

**Considered, and wrong guesses.** Waiting until a source has answered was proposed too. It proves nothing, since
the answer may be an old roster, and it would keep a node from drawing a guard that new `reachable-ports` allow. The
height does the job.

**Cost.** `guards` has format 3, which 0.2.0 cannot read. No pin expires while the authorities are down, so third
hops then stand still.

**Test.** `SeclusionTest.ASleepOfMonthsChangesNoPinAndEndsNoSeclusion`,
`PathTest.ARosterFromBeforeAPinWasListedDoesNotReplaceIt`,
`PathTest.ADebtFromAClockThatWasAheadBlocksNothingForLong`.
