# A standby whose own line blipped took the service from a host that was well

**Found by** the model tester for history.

**How it showed.** Only the standby's line dropped packets, for 11 to 14 s. In 14 of 53 cuts it then outbid the first host. New visits stalled for 4 s, and in two of
those the standby's backend served some.

**Cause.** Four silent rounds take 10 to 14 s, and a host needs about as long to notice that its own line is out. If the line came back first, the rounds counted against
the first host, which was then outbid without another knock.

**Fix.** Silence still makes the standby try to serve, but unless every point said gone, it knocks again when its publisher is shown the first host's descriptor. The line has
then just worked. If the first host answers, the standby gives way, having published nothing. Its log still says "taking over", and then "giving up".

In 24 such cuts it tried 10 times, and never outbid the first host or slowed a visit.

**What failed.** That alone cured only every other case. A publisher that had given way still knew the rival's revision, so at the next take-over it sealed one higher and met nobody.
It now steps back by one when it stops. We did not count only rounds in which a directory answered: a frozen host would then keep its service for as long as its arc was down.

**Cost.** A take-over from a frozen or cut-off host takes up to 3 s longer. One from a killed host does not, since its points say gone.

**Test.** `Successions.AStandbyThatDidNotNoticeItsOwnOutageAsksAgainBeforeItOutbids` and `Publisher.IsShownARivalAgainAfterGivingWayToIt`.
