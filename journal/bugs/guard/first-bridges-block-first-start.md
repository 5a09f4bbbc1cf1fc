# Two bridges with no roster kept a first start from using the others

**Found by** a model tester.

**How it showed.** The first bridge of each colour answered, but could not reach the network. A new client or host never started, though its second bridges were well.

**Cause.** Only the bridge in use was asked for the roster. It was left only if it reached no vanguard, which takes a roster to find out.

**Fix.** Until there is a roster, each bridge is asked in turn.

**Test.** `test_a_first_start_gets_past_bridges_that_have_no_roster`.
