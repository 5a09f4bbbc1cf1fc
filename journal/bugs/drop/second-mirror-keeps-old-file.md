# A second mirror kept a file that had been corrected

**Found by** a model tester, in the journal. The test had passed the flags that hide it.

**How it showed.** After a shared file was rewritten at the same size, `rclone copy` and lftp's `mirror` kept the old one, and exited 0.

**Cause.** Both go by size and date, and `share` sends no date, since that would tell of its machine.

**Fix.** Those two get a date that is drawn from the version's tag, and rises with each version. Both copy a file whose date differs either way, so a new `share` is right too.

**Considered.** A date for everybody: `wget -m` keeps its copy unless the date is later, and a new `share` cannot promise that. The present time: it shows the host's clock.

**Cost.** Copies have dates before 2001. Told to take only newer files, a mirror can still keep one from an earlier `share`, at another address.

**Test.** `test_share_downloaders.py::test_a_second_mirror_gets_a_changed_file`.
Its cases for rclone and lftp fail on 0.4.0.
