# Authorities blamed their right clocks for a roster in the future

**Found by** a model tester.

**How it showed.** All four ran for 20 s with clocks a day ahead, and were then set right. Each said that its clock was in doubt, and that the next entry would mend it. None came, and nothing named the recovery entry that does mend it.

**Cause.** An estimate ahead of the wall clock was always taken for a jump of the boot clock, even when the signed time itself was ahead.

**Fix.** An authority whose roster has stopped over a minute past its clock says that first, and names the recovery entry.

**Test.** `test_time_turned_back.py::test_an_authority_whose_clock_is_right_again_names_the_recovery_entry`, which failed without the fix.
