# A drop's log had the time of a source's visit

**Found by** a model tester.

**How it showed.** A cut upload, a 507 and a 500 each left a line with its time to the millisecond, which outlasted the tip.

**Cause.** The inbox logged each failed upload.

**Fix.** The inbox has no log. It hands those words to the command, which shows them only on a terminal, as it does its progress. What an operator must know comes from [a check of the folder](healthy-while-refusing-tips.md).

**Cost.** If a tip is what fills the disk, the check's warning follows it by up to half an hour, or at the next `status`. That dates one tip roughly.

**Test.** `test_tips.py::test_the_log_has_nothing_of_a_visit`, which failed without the fix.
