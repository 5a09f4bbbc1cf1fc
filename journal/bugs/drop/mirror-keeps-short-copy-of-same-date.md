# lftp's `mirror` keeps a cut copy that has kept its date

**Found by** a model tester. It is new with [the fix for `mirror -c`](mirror-keeps-old-file.md), and still open.

**How it showed.** A mirrored file was cut to 100 bytes and given its date back. The next `mirror` kept it, and exited 0. A cut transfer or a full disk does not cause that.

**Cause.** `share` gives lftp no size, so it goes by the date alone.

**Considered,** from the earlier runs and a 2001 version of lftp's `MirrorJob.cc`.

| `share` gives | What is wrongly kept |
|---|---|
| No size, as now | A copy that was changed and given its date back. Any copy under `--ignore-time` |
| The exact size | Under `-c`, an old copy of the same size with a later date, as one from an earlier `share` or from elsewhere may have |
| The size, and a date in the future | The same, after an earlier `share` that drew a later date. Dates that always rise need the host's clock, which they would show, or a stored counter |

The network's time would rise, and hides the host's clock. But it must be exact to seconds to order two runs, and so would tell every visitor when `share` started.

The first stays. It takes a deliberate step, while the second takes only a common flag.

**Tried later,** with lftp 4.9.2: the third row, as [a patch](mirror-keeps-short-copy-of-same-date.patch) to 978b29b6. Both expected failures then passed, and so did `mirror -c` over a copy from elsewhere.
But over 12 runs of `share` in a row, each with new bytes of the same size, `mirror -c` kept 4 old copies and exited 0. Today it keeps none. So it only moves the fault to a commoner case, and was not taken.

lftp decides from one size and one date, which it must be given before the server can learn anything of its copy or its flags. Without the size it keeps a cut copy. With it, `-c` keeps any whole copy with a later date, so dates must rise across runs and machines, and only a clock does that.

**Test.** `test_a_mirror_replaces_a_cut_copy_that_has_kept_its_date` is expected to fail.
