# With 16 loops in all, one host's crash makes the other unhealthy

**Found by** a model tester.

**How it shows.** Two hosts have eight loops each, and one is killed and started again. After about one crash in three, by the random ids, the other says "16 other hosts have its key" for 70 to 74 s, where 45 s are promised.
A supervisor may restart it for that. All 109 visits worked. 0.4.0 does the same. With four loops each it showed in none of eight crashes.

The dead process's streams are also reset only after 44.5 s, against 2 to 4 s with four loops, since `has_restarted` ignores a full descriptor.

**Cause,** by reading. `Membership::contents` keeps the first 16 instances. The well host counts the eight dead runs beside their eight successors, until its routine check.

**Fix.** When it knows of more instances than fit, it knocks at once at each run that has a later one.

**What is left.** The dead process's streams are still reset late, though within the promised 45 s.

**Test.** `MembershipTest.ACrashedRunKeepsNoWellHostOutOfAFullDescriptor` failed without the fix.
