# `run` could not mount its `/proc`

**Found by** a model tester who tried the fixes.

**How it showed.** `run` did not start where `/proc` was mounted `noatime`, for the root of a user namespace, or
where a file of `/proc` was covered by a mount.

**Cause.** All came with [run-reaches-run-through-proc](run-reaches-run-through-proc.md). In a user namespace
the kernel mounts a new `/proc` only with the old one's rule for access times, only for whoever rules its
process ids, and only if nothing of the old one is hidden.

**Fix.** `/proc` and `/sys` copy the rule for access times. A root that does not rule the process ids gets its
own, as other users do.

Where a part is covered, as in some containers, the kernel gives no new one. `run` then hides the old one under an empty
folder, and shows only `cpuinfo`, `meminfo` and `sys`, or for `/sys` only `fs` and the CPUs.

**Considered.** Going on with the machine's `/proc` would show the machine's addresses to the program. Linux 7.3 refuses
one with `subset=pid` too.

**Cost.** There the program has no `/proc/self`, and so no `/dev/fd` or `/dev/stdin`. `run` warns of that.

**Test.** `test_enclosure_surroundings.py::test_run_works_however_proc_and_sys_keep_access_times`,
`test_run_works_for_the_root_of_a_user_namespace`, `test_run_works_where_a_part_of_proc_is_covered`.
