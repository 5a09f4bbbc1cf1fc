# A standby that lacked a client said nothing

**Found by** a model tester.

**How it showed.** `allow` was forgotten on the standby. It was healthy until it took over, and then turned the client away.

**Cause.** Every knock has a mark of its sender's clients, but only hosts that share compared it.

**Fix.** Any host warns in `status`, and is unhealthy, while another has a different list that is no shorter. Its role does not change: a standby that serves some clients is better than none.

**Cost.** A host that is meant to have fewer clients is unhealthy too. A mark cannot show that a shorter list has a client which the longer lacks, so that shows only once the shorter has been mended.

**Test.** `MembershipTest.AHostThatDoesNotShareKnowsThatItLacksAClient`.
