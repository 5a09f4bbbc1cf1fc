# A kept ring can stop the roster during an upgrade from 0.5.0

**Found by** a model tester.

**How it showed.** Three authorities were upgraded, and the fourth was down as a ring expired. One of the three was killed in the middle of a vote, and the fourth came back. No entry came until that was upgraded too. This came with [keeping rings](../../revocation-notes.md).

**Cause, as read.** `drop_rings` keeps a ring if all the reports in the value ask for that, and three are a quorum. The two survivors must propose that value for ever, and 0.5.0 works out another entry from it.

**Open.** No attempt has been made yet.

**Test.** `Rules.AQuorumCanKeepARingThatAnAuthorityOfRelease050Drops` is expected to fail. It tests the rule, and runs no old program.
