# Open: link handshakes pass a relay's bandwidth limit

**Found by** the model tester for the core.

**How it showed.** 100 greetings a second made a relay with a limit of 10 kB/s send 115 kB/s, and count 0.7.

**Cause.** A handshake writes straight to its socket. Only frames were counted, and spent the allowance.

**Fix.** They are counted now. A visible relay, which is nobody's guard, also charges its answers to strangers to its limit, gives them at most half of it, and hangs up on the rest.
A greeting shows a listed node before it is answered, so strangers cannot use up the turns of relays and authorities. Those answers keep to no limit, since whoever has seen a greeting can repeat it. Nor do a guard's.

**Considered, and wrong guesses.** Answers waited for a turn, within half of the limit, and that passed the
script. A second tester then sent 1,200 junk greetings a second to a guard with 1 MB/s. They used up the
turns, and its host went to a standby. Taking a turn only for a valid greeting would not help, since anyone
can make one. A stranger who can move a guard is worse than the bug, so the turns were taken out again. Turns
for each source address were weighed and not built. Without a total they bound nothing, and with one, about 1,700 addresses would keep a guard with 1 MB/s
from answering within a dial's 4 s. Its users are anonymous, so any total is one that strangers can use up.

[Counting both ways, on disk,](quota-passed-by-visitors.md) was to cure this too. It cures a visible relay's bill: each connection now counts against `--quota`. It cannot cure the rate.
A count acts by refusing or delaying answers, and over seconds that is the total which was tried above. Charging answers to the cells' allowance refuses nobody, but then the same 1,200 greetings a second leave
the guard's users no cells at all. What is missing is a way to tell a user's greeting from a stranger's, such as a price in work, and the greeting has no place for one yet.
Work would only raise the price. By arithmetic, 10 kB/s is nine answers a second, and a user has a dial's 4 s to pay, so 36 cores pass that limit at any price. It was not built.

**No cure for a guard.** A limit allows some number of answers a second, and a stranger can send more greetings than that, each made as a user makes it. The guard then either passes the limit or turns users away.

**Cost.** Whoever sends a visible relay greetings at over half its bandwidth can make it hang up on first starts and on searches for the roster, which then ask another.

**Test.** `CrowdTest.SuchANodeAnswersStrangersWithinItsBandwidthAndListedNodesAlways` and `LinksTest.AnswersToGreetingsAreCountedAndACrowdOfThemShutsNobodyOut`.
`test_slow_relays.py::test_answers_to_greetings_keep_to_the_bandwidth` is expected to fail.
