# A guard took distance for congestion, and an idle network said `overloaded`

**Found by** a model tester who tried the fixes. No release had it.

**How it showed.** Every link had a round trip of 170 ms, and nothing was short of bandwidth. A host with a pinned third hop got 25 visits a second,
and 214 of 625 were `overloaded`. With links of 310 ms, default settings failed too.

**Cause.** To [hold back floods](../relay/known-a15-a18-saturated-relays.md), a guard limited how many forks from one link could await their answer. It cut that window
when most answers came 300 ms later than the round trip to the vanguard. On a long path all do, so the window fell to 8 and stayed there.

**Fix.** The window is removed. A guard sees neither how many links a fork crosses nor which, so an answer's time cannot tell it distance from queues.

**Tried, or wrongly guessed.** We counted only refusals as late. Then we also counted slow answers, but only while the guard's own pings were late, to the vanguard or to any relay.
Each left 4 to 7 of the flood's introductions silent on seed 1, and no window at all left 4, by a tool that [counted too few](../relay/known-a15-a18-saturated-relays.md). Weighed on paper: judging by the quickest fork on the link
still cuts the window where a few paths are short and most are long.

**Cost.** A flood from a few clients that fills the relays is a known issue again. At 4 Mbit/s, 16 of 1,050 honest visits on nine seeds were `busy`, beside that tool's flood. With the window none was.

**Test.** `test_past_capacity.py::test_an_idle_network_with_long_links_serves_every_visit`. With the window, 61 of its 824 visits were `busy`.
