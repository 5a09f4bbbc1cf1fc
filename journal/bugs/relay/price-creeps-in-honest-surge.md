# An honest surge raised the price until hardly anybody could pay

**Found by** a model tester, on real machines. Relays that could carry 475 visits a second served 150. In `stays-overloaded` it is 2 to 7 of 150, and over 300 owed fetches fail.

**Cause.** Each full sample raised the price a little, even while the lottery held the surge. At effort 9 slow clients' passes queued, the middles fell calm, the lottery opened, and every visit began and hedged.

**Fix.** The creep is gone. The least share is a fiftieth, and the price rises only once the lasting share is there, or the stated one has been for 8 s. [The entry](../../lasting-overload.md) has the forms that failed.

**Cost.** A flood that pays effort 6 and leaves a little room is never outbid. It used to need 10. `AdmissionControlTest.AFloodThatLeavesALittleRoomCanKeepTheFirstPrice` is an expected failure.

**Test.** `AdmissionControlTest.ASurgeThatTheLotteryHoldsNeverRaisesThePrice`

**Afterwards.** Starting later, the price no longer always reached its top within a minute of an overload that the lottery cannot hold: `ThePriceRisesWhereTheLotteryDoesNotHelp` failed 17 runs of 30, since polls are timed at random.
Its step went from 0.15 to 0.25. That test then failed none of 3,000 runs, and 18 with a step of 0.2. The scenarios were not run again with it.
