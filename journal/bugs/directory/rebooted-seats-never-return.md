# A relay that rebooted for over a minute never got a seat again

**Found by** the model tester who followed leads in the core.

**How it showed.** Three seats were rebooted in turn, and their three successors then crashed in turn. The fetch
failed, with all five acknowledgers up.

**Cause.** A removal was final, so each slow reboot used up a successor.

**Fix.** A [top-up](../roster/ring-runs-dry.md) takes every directory that the ring lacks, and so also those that were removed
and are back. They come as new members, and catch up before they count.

**Cost.** That of ring-runs-dry.

**Test.** `test_seats.py::test_seats_that_were_replaced_during_a_reboot_succeed_others`,
`Rules.AMemberThatWasRemovedAndIsBack*`.
