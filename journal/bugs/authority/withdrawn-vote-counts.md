# A withdrawn vote was counted later

**Found by** the model tester for operators.

**How it showed.** The roster stood, and two authorities voted to bar a relay. One was paused while the other withdrew its vote and stopped.
A third then voted, and the relay was barred in 4 of 5 runs, though no more than two of four had ever held the motion at once.

**Cause.** An authority kept each colleague's last report for as long as the height stood, and proposed it however long its author had been silent.

**Fix.** A report that holds a motion is forgotten once its author's channel is closed, or 8 s after it came. A running author renews it each second.
That changes only what an authority proposes as a new value. Validity, locks and backed values are as before, so it cannot cause a fork.
A quorum that can decide is running, and so renews its reports. The time runs from arrival, so neither a link's delay nor a wrong clock matters.

**Ruled out.** Going by the colleague's last status: one that has restarted sends that 3 s before a new report. Going by the time of arrival alone: an authority
that wakes from a pause reads old reports as new. Going by the report's clock: honest clocks may be a minute off.

**What no rule can prevent.** A withdrawal is made on one machine, and a signed report cannot be called back. Take three authorities that hold a motion, and one that withdraws just after the proposal.
The others cannot tell that from a run in which it only fell silent, where they must decide the entry without it. Once a quorum has prevoted, someone may hold
a certificate, and any other entry would be a fork. So a proposed entry can be decided after a withdrawal, as late as the roster goes on.
An authority that misses a withdrawal, and sees no channel close, can still propose the vote for 8 s after it read it. A lying proposer can use any report of the present height.

**The cure, in 0.4.0.** The fault was the reply, which claimed more than was known. A report is signed for one height, so the next entry settles it, whoever lies.
`--withdraw` now waits for that entry, and says `withdrawn`, `carried`, or after 25 s `unknown`. Repeating it waits again. "The next entry" alone was not enough:
reports are not stored, so after a crash an authority may have reported at heights above its stored roster. The entry must also be dated after this process started.
The wait is in memory only: after a restart, a repeated withdrawal says `carried` if the roster shows that, and otherwise that there is no such vote.

**Cost.** A withdrawal takes up to 8 s on a quiet network. An authority that holds a motion, and whose reports come over 8 s apart, is left out of proposals in between.

**Test.** `Voting.TheVoteOfAnAuthorityThatFellSilentIsNotCounted`, `Voting.TheVoteOfAnAuthorityWhoseLinkClosedIsNotCounted` and
`Voting.AMotionIsCarriedOverSlowLinksWithOneAuthorityDown`. The reply: the other `Voting.*`, and `test_votes.py::test_a_withdrawal_says_withdrawn_carried_or_unknown`.
