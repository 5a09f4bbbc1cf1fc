# A host with many services never came back on a thin line

**Found by** the model tester for overload.

**How it showed.** 300 services behind 1 Mbit/s, and the line down for 20 s. Minutes later at most two were reachable, and the line
was full of the host's own dials. A plain start stuck in the same way.

**Cause.** Urgent dials were spaced by time, one each 3 ms, with no limit on those under way. They queued past their own time limits,
and each failure was excused and tried again within 2 s. A dial older than 1 s also made the service's next point urgent. At a start,
128 services and up to 512 descriptors set out together, on the word of a guard that had not yet been loaded.

**Fix.** A dial holds a place in a turnstile until it is registered. Every turnstile now starts small and grows only as jobs end behind a
calm guard, so starts and publishing follow the same rule. Excused failures back off. Behind a strained guard a slow dial no longer
starts a second. A dial that is slow behind a calm guard gives up its place, so stalling points neither shrink nor fill the window.

Two things were shared between the colours, and are now kept for each: the turnstiles with their signal of strain, and whether the
host is online, which had let one colour's outage stop, and then wake, the other's repairs.

With at least 8 places for all work, every service was back in 30 s, but second points and audits then kept the line full for
another minute, and 9 visits of 20 were told busy. Work that nobody waits for now goes down to one place.

**Considered.** "Small unless calm, and then large" was the plan. But a guard is calm until the burst has been let in. The wait for a
scarce stem stays, since it is what lets joins go first; only those that hold a place now poll for it.

**Cost.** A large host on a fast line needs a few more rounds to start: 8, 16, 32 services and so on, where 128 went at once.
When the line was made thin 3 s after a start on a fast one, two runs of six had an early visit that was not served; in the one that we looked at it was `busy`. We did not trace it. Our guess is that
the pool of stems, still sized by the start's demand, backs the link up.

**Test.** `test_past_capacity.py::test_300_services_on_a_thin_line_come_back_after_an_outage`, `test_300_services_start_on_a_thin_line`,
`test_slow_relays.py::test_one_colours_outage_does_not_stop_the_other_colours_repairs`.
