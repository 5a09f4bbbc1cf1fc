# A drop could not take its tips back from a copy, or pin its address

**Found by** a model tester.

**How it showed.** A restore drill's copy took over when the real drop restarted, and kept the tips. The log advised `--take-over`, which `receive` refused. A drop that had lost its folder took a new address, and could not be told its own. A retired one printed its URL.

**Cause.** `receive` built its one service by hand, with none of `serve`'s settings or checks.

**Fix.** It reads `standby`, `take-over` and `address` through the code that `serve` uses, and shares its check for a retirement. The guide runs a drill's copy as a standby. A copy with no setting still takes over from a drop that stops, and keeps its place, as any host does: nothing tells it from a replacement.

**Test.** In `test_tips.py`, `test_a_drop_takes_its_tips_back_from_a_copy_and_keeps_them_from_a_standby`, `test_a_drop_that_is_told_its_address_takes_no_other` and `test_a_retired_drop_prints_no_url`. All failed without the fix.
