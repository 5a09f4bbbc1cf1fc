# Visits fail on an idle network with long links

**Found by** a model developer, and measured again by a model tester, in the simulation.

**How it shows.** 24 relays carry 10 visits a second, with a round trip of 500 ms on every link. At 9007253c, with 20 clients, 4 runs of 12 failed up to 1.6% of their visits. With 200 clients, 7 of 8 failed 1.7 to 8.3%, nearly all as `overloaded`. At 250 ms, ten runs with 20 clients failed none.
After the [spared packets](../../delayed-acknowledgements.md) and the changes beside them, 1 run of 10 with 200 clients failed any: 2%. Which change did that is not known.

**Open.** The cause was not traced. [An earlier look](../../pin-health.md#what-is-left) suspected the echoes to vanguards.

**Test.** None. An expected failure that searched eight seeds had become too likely to pass.
