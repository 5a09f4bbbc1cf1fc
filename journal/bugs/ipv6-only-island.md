# Open: a guard and a vanguard with only IPv6 keep a node offline

**Found by** the model tester for operators. No fix was tried.

**How it showed.** Two of 16 relays had only IPv6, and the rest only IPv4. In four runs 1 to 6 of 16 hosts built no circuit of one colour, and every relay said that it was healthy.

**Cause.** A node leaves its guard only if no vanguard answers behind it. One does, and that one reaches no middle.

**What a fix needs.** A stall beyond a vanguard must not count, since the far side can cause it. So the authorities would have to give no role to a relay that shares no
IP version with most others. They know only what it advertises, and not what it can dial.

**Test.** `PathTest.EveryStemCanGoThroughAVanguardThatSharesNoIpVersionWithItsMiddle` shows the choice of path.
