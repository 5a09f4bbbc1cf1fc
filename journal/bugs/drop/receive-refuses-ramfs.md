# `receive` into a ramfs refused every upload

**Found by** a model tester for clients.

**How it showed.** Each got 507.

**Cause.** ramfs counts no blocks, so none seemed free.

**Fix.** There the machine's available memory counts as the free room. With no limit at all, strangers could fill it.

**Cost.** A read of `/proc/meminfo` for each write there. A FUSE file system that reports no size is treated alike, since it may be memory too.
A disk behind it can be filled to its last byte, and with under 256 MiB of memory available every upload gets 507. The guide states the rule.

**Test.** `test_receive.py::test_a_file_system_that_reports_no_size_takes_uploads`.
