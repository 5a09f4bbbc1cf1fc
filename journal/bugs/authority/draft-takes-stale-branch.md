# After a fork, a draft took the branch that no relay was on

**Found by** two model testers, of the core and of the operator's tools, once each.

**How it showed.** Authorities that were restored from old disks signed a second branch, and `recovery draft` went on from it. That dropped the rulings and
replacements of the relays' branch, and left an arc with too few seats. With `--from` a relay's file it took an entry from before a handover, and no relay followed.

**Cause.** A node with the proof adopts nothing more, and ranks above every height, so the test for a newer head passed whatever the relays had. And a relay stores
its roster only every five minutes.

**Fix.** A beat names the relay's head. A forked authority fetches each, and drafts from the newest head of the branch with the most listed relays. It refuses while one is
unread. `--from` only names a branch.

The test found more: authorities on the longer branch never saw one that had a handover, since a server left out the handovers below the asker's height.
It now sends them to a peer that is ahead or has another head, and an authority asks a relay whose head contradicts its own.

**Cost.** 32 bytes in a beat.

**Test.** `test_recovery.py::test_a_recovery_from_a_fork_keeps_the_branch_that_the_relays_are_on`, `Fork.ALongerBranchSeesOneThatHasHandedOver`,
`Feed.ShowsAForkToANodeWhoseBranch*`.
