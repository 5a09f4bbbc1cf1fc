# A frozen host's introductions were once not all told gone

**Found by** a run of the tests under ThreadSanitizer, at low priority beside two fault storms (d3).

**How it showed.** In `test_a_full_service_is_busy_until_it_freezes`, 48 of 115 were told gone, where all must be. The rest of the ledger was not recorded.

**Cause.** Most likely starved relays. We ran the test's floods with every relay stopped between turns of 50 ms. Today's reply for a frozen host is *unheard*.

| Stopped for | Of 119: unheard | Overloaded | Lost | Silent | Served, busy or gone |
|---|---|---|---|---|---|
| Never | 119 | 0 | 0 | 0 | 0 |
| 0.5 s | 35 | 76 | 8 | 0 | 0 |
| 1.5 s | 1 | 55 | 0 | 63 | 0 |
| 3 s | 0 | 1 | 0 | 118 | 0 |

That is one run of each, on a loaded machine, with a tool that then ended a try as overloaded at 8.5 s. So starvation gives the symptom and no false answer, but this cannot prove what happened then.
The tool lets a try run for 12 s, where a visit ends it 9 s after the point's first reply.

**Fix.** None. The test is unchanged, and needs relays that get their CPU.

**Cost.** None.
