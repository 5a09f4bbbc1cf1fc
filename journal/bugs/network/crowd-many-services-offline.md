# A crowd over many services was told `offline`

**Found by** the model tester for overload.

**How it showed.** 80 visits a second over one host's 100 services, at 2 Mbit/s: half were told `offline`. At one service all were served or busy.

**Cause.** Three, found in this order in the simulation, where 351 of 1,641 were `offline`. Answers waited on the link behind joins.
Joins were started whether or not they could leave. With both mended 130 were left: each point's answers need a cell of their own,
and 300 points that each hear "busy" once a second fill the line by themselves.

**Fix.** Circuits to points go first on their link. No join starts while that link is backed up. The more points wait, the longer a busy
answer waits for company, within the silence that a point allows; meanwhile the point turns visitors away by itself. Dials are
[bounded](many-services-never-return.md), so a point that is lost costs little.

**Not done.** Sharing credit, or telling idle points of the load: a flood at one address would then show at the host's others.

**Cost.** Under such a crowd a busy answer comes up to 2.5 s later. A line must still carry one cell in 4 s for each point that is visited.

**Test.** `test_past_capacity.py::test_a_crowd_over_many_services_is_served_or_told_busy`.
