# Unexplained: a sanitized relay once never came up

**Found by** `test_a_minute_of_faults`, once, under AddressSanitizer on a loaded machine.

**How it showed.** All 20 relays and authorities were killed and started. One relay, which held no seat, logged nothing, did not end, and did not answer its
control socket for 45 s.

**Cause.** Not found. Our guess was the child that checks the store: it is forked just after the disk's thread starts, and GCC 12's sanitizer may leave it a
locked allocator. But 3,995 starts of that build, 24 at a time on 12 and on 3 cores, all came up. A stalled disk is the other guess.

**Fix.** None, and the test is unchanged. If it shows again, see whether the relay has a child.
