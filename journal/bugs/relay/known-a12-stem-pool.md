# A client said that it could build no circuit while its visits worked

**Found by** a model, by reading (a12). The model tester for streams reproduced it.

**How it showed.** After an outage of 2 s under 40 visits a second, `status` went on saying "no circuit could be
built yet".

**Cause.** Only a stem that was finished in the pool cleared its failures, and demand took every stem before that.

**Fix.** Any middle's answer clears them, wherever its stem is by then.

**Cost.** None.

**Test.** `VanguardsTest.DemandThatTakesEveryStemUnfinishedStillShowsThatTheyGetBuilt`.
