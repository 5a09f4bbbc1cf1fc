# `receive` into a ramfs refused every upload

**Found by** a model tester for clients.

**How it showed.** Each got 507.

**Cause.** ramfs counts no blocks, so none seemed free.

**Fix.** There the machine's available memory counts as the free room. With no limit at all, strangers could fill it.

**Cost.** A read of `/proc/meminfo` for each write there.

**Test.** `test_receive.py::test_a_file_system_that_reports_no_size_takes_uploads`.
