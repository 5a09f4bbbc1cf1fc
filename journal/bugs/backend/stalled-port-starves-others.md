# A stalled backend made visits to the service's other ports `busy`

**Found by** the model tester for leads in the core.

**How it showed.** With 60 visitors a second, 400 ms from the guards, up to 47% of those to the healthy port
were turned away.

**Cause.** The stalled port's visitors got the verdict busy, which means that the host is shedding load, and
so cut every point's credit.

**Fix.** They get a sealed refusal as busy, with a pause of a second. If every port is stalled they still get the verdict.

**Wrong at first.** The first form refused every such visitor under seal, so a service whose only backend was full
asked a flood for no work. `test_a_full_service_is_busy_until_it_freezes` caught it.

**Cost.** Each costs the host a sealed reply, and counts in `refused` as well as `busy`. It asks for no work.

**Test.** `test_backends.py::test_a_stalled_port_turns_away_its_own_visitors_alone`.
