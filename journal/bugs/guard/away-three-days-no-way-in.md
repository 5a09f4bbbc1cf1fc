# A node whose guards left while it was off is slow to get back

**Found by** the model tester for use in the field.

**How it showed.** After three days away a client took 327 s, and `share` would have taken hours. Each restart began
the wait again, and `status` blamed the connection.

**Cause.** A node keeps to its stored guards for a random time before it asks anyone else. `share` and `receive` had
a host's time.

**The first fix,** in 0.3.0. The file `seclusion` keeps what is left of the wait over a restart, and `status` says what it waits for
and how long. `share` and `receive` wait as a client does until they first hear from the network. That narrows the
rule for hosts, whose reason is that an outsider could see a known address come back just as this machine calls.
Their address is new at each start, and is printed only later. **They and a client still wait 3 to 6 minutes, and
`serve` 2 to 4 hours.**

**Considered, and wrong guesses.** Counting the stored roster's age would let a wrong clock or stalled authorities
cancel the wait. A node cannot tell guards that have left from guards that are blocked, without asking someone.
A reset or a stranger's answer at the old address is no proof, since whoever runs the line can forge either. The signed word that they left can come only from
an outsider, and a vanguard must not see the address either. So any shorter wait is also how soon that attacker can have the node show itself.

Its operator can bring that word: with another node's `roster` file in its folder, a host draws new guards at once and asks no outsider.

**Cost.** A new file in the state folder, written only in an outage.

**Fix.** A client now [asks within seconds](../../roster-search.md). The reasoning above was right that an attacker gains the same speed, but never asked what it gains by the request.
`serve` keeps its wait, and `rejoin` skips it.

**Test.** `SeclusionTest.*`, and in `test_without_pins.py`: `test_a_client_whose_guards_have_left_starts_as_soon_as_a_new_one`, `test_a_share_whose_guards_have_left_is_back_in_seconds` and
`test_a_host_whose_guards_have_left_is_back_at_once_with_a_roster_from_elsewhere`.
