# A first challenge after the expiry gets only 20 s

**Open.** A model tester saw one stream of three reset, with periods of 60 s, when its host was frozen for 30 s. A stream should outlive an outage of 45 s.

**Cause.** A client asks about its host's keys 60 to 90 s after it last did, and challenges the host then. If the old key has expired by that time, the host has 20 s, so that a session with keys that have run out still ends within 2 minutes.
With the default period, that takes a session which comes into use in the last 90 s of the half hour after a rollover, or later, and an outage just as it is challenged.

These were reasoned, and none was built:

| Option | Why not |
|---|---|
| Wait 45 s, or for as long as the host is silent | A thief whose keys have run out could go on receiving for more than 2 minutes |
| Challenge at 60 s, ahead of the lookup | A quick proof would replace the key before the directories were asked about the old one, and so escape later keys in that period |
| Ask at 60 s, with no random wait | A seat could match the lookup to the session's start |

The second could be made safe by keeping the old key until that lookup has ended.

**Test.** `KeyWatchTest.AFirstChallengeAfterTheExpiryCanEndASessionInAnOutage` is expected to fail.
