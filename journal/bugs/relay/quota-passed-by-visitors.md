# A busy seat passed its monthly quota

**Found by** the model tester for the core.

**How it showed.** A relay with `--quota 60GB` was a seat of a service with 40 first visits a second. It sent 10 kB/s and received 52 to 74,
which is about three times its quota.

**Cause,** by reading. The quota becomes a limit on sending, on the premise that a relay receives as much as it sends. A seat is sent requests
faster than it may answer them, and nothing paces what comes in.

**Tried.** Charging the limit on sending with whatever is received beyond what is sent. In two runs of the test the seat carried 30 and 46 kB/s, in place of 77 and 155,
where the quota allows 22. That is still too much, and a stranger could so silence a guard, so it was not kept.

**Reading more slowly** fails too:
pings wait behind requests, so that neighbours close its links.

Nor would it hold in a large network, where each of thousands of middles has room in its own socket for a request. Only the senders can stop those bytes.
So a relay must count both directions against the month, and leave the roster when they are spent.

**Fix.** A visible relay now does. It keeps a count for each day, and stops when today and the 31 days before reach 99% of the quota. A sliding window needs no setting for the day on which
the provider's month begins. It comes and goes once a day at most.

**Built and taken out: every relay stops.** That gave anybody a switch for a chosen guard. The figures are arithmetic, for the least guard, of 1 MB/s.

| | Bytes to keep it away | Away for |
|---|---|---|
| 0.3.0: fill its line, say of 100 Mbit/s | 33 TB a month, without a pause | As long as the flood lasts |
| Every relay stops, with a fifth of 8 TB kept back | 1.3 TB once if it is always full, at most 6.6 TB, at any pace | Up to 32 days |
| Only visible relays stop | As in 0.3.0 | As in 0.3.0 |

The attacker also chose the second, by holding back the last bytes, and could watch which service blinked. Ordinary circuits spent most of it, so it looked like use.
A larger reserve only raises the price, and that fifth cost every relay 27% of its rate. Shutting out only strangers needs a way to tell them from users, who are anonymous.
So a relay leaves only if its roster says that it is visible. One with no class yet stays, since the next entry may make it a guard.
The bug was a seat's, and no pinnable relay is a seat. It only forwards, and gives credit only for what it has sent on, so the steady rate bounds honest load both ways.

**The rate** is 41% of the quota in 32 days: 98.4% with as much received and a fifth for headers. Two fifths in 31 days stopped an honest relay, since the window has today too. 0.3.0 allowed a tenth for them, and sent 14% more. The fifth is the worst case, one cell in each packet, and is not measured.

The rate used to be raised to the least `--bandwidth`, 10 kB/s, which passed a quota under 67 GB. It no longer is: `test_the_least_quota_gives_a_rate_that_keeps_within_it`, which fails on 0.4.0.

**Clocks.** The first count took each day from the wall clock. A jump ahead wiped the month, and what was counted under the false date then stayed until that date came. The clock is now read at the start alone,
and never taken for earlier than the file's last day. A start under a clock that is ahead is [corrected by network time](fast-clock-wipes-quota.md).

**Still open.** Junk and greetings can take a guard past its quota. It warns, and stays healthy, lest a supervisor stop it. A provider that cuts the line is beyond us.
No cure exists: a guard is charged for a greeting before it can know whose it is, so only a closed port bounds the count, and that moves its users.
A stranger can take a visible relay off the network [for the rest of a day](burst-spends-a-months-quota.md), which moves seats and points but no pin. Packets to a closed port are not counted.

**Test.** `QuotaTest.*` checks every window of 70 days. In `test_slow_relays.py`, `test_a_busy_seat_keeps_to_its_quota` used to scale ten seconds up to a month, which no cure but pacing could pass. It now starts
a seat near the end of its quota, under the same load, and requires that not a byte more is carried, even after a crash. `test_a_visitor_who_spends_a_guards_quota_does_not_move_the_host` is its opposite,
and `test_a_guard_takes_nothing_from_strangers_past_its_quota` is expected to fail.
