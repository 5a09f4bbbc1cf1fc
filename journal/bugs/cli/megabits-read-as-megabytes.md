# `8Mb/s` was read as 8 MB/s

**Found by** the model tester for operators.

**How it showed.** A relay declared eight times its owner's limit.

**Cause.** Units were put in lower case.

**Fix.** `kb`, `Kb`, `Mb`, `Gb` and `Kib` to `Gib` are bits in a rate, and `Bps` is bytes. Other units all in one case keep their meaning.
Sizes take `TB` and `TiB`.

**Cost.** A file that meant bytes by `Mb/s`, or bits by `MBps`, must be corrected.

**Test.** `tests/unit/cli/setting_test.cpp`.
