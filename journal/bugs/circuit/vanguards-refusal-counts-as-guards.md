# A vanguard's refusal counted as the guard's

**Found by** a model's review of the code.

**How it showed.** It was read, and then shown in a test: behind a strained guard, a vanguard that refused its trunk made a client's whole pool rest. So a hop past the guard could delay one visit, and look for the delay in another.

**Cause.** `refusal_is_shared` took a circuit with no finished hop to have been refused by its guard. A stem that still waits for its vanguard's trunk has none either, and is handed that trunk's refusal.

**Fix.** `on_refused` carries the refuser's position, through any trunks that wait for each other. The pool and the vanguards' probe go by that.

**Test.** `RefusalTest.NorDoesAVanguardThatRefusesItsTrunk`, which failed without the fix.
