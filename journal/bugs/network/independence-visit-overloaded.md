# A visit in the test of independence once failed

**Found by** a run of CI at a load average of 87 on 32 cores.

**How it showed.** One of the 60 visits that warm up `test_independence.py` got SOCKS reply `01`. The daemons' logs were not kept.

**Cause.** Most likely a true `overloaded`. We ran those visits on one core beside a busy loop of growing priority, with extended errors, where
`01` is only that or `client_full`. They took 1 s with little load. All passed up to a median of 7.1 s, and at 8.7 s many got `01`, each after 8 s or more.

**Wrong guess.** That build still had the [window for forks](fork-window-far-relays.md). With it the first failure came at a median of 7.0 s, in one run, so it made little difference.

**Fix.** None. The test does need visits to be less than about seven times as slow as on an idle machine. Trying a visit again would hide real failures.

**Cost.** None.
