# A visitor could have others' paused downloads reset

**Found by** a model, by reading, while it looked for [room for more visitors](many-sessions-take-all.md).

**How it showed.** While `share` was full, a download that took no byte for two minutes was reset. Any visitor can make it full, and a reader may pause for any time.

**Cause.** Sending had the same time limit as receiving, to make room. That stopped no attacker, who opens 128 new sessions in under a second.

**Fix.** Only receiving has the limit. A download whose visitor has gone still ends with its session.

**Test.** `Exchange.APausedReaderIsWaitedForThoughTheServerIsFull`. It replaces `APausedReaderMakesRoomWhenTheServerIsFull`, which asserted the reset.
