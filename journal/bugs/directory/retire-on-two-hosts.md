# An address that was retired on two hosts became `not_found`

**Found by** a model tester.

**How it showed.** `service retire` and `reload` were run on each of two hosts, and the first was later switched off. The second was `superseded`, and published nothing.

**Cause.** Each ledger draws its own keys for a new generation, and a host takes other keys of its own generation for later ones.

**Fix.** A retiring host that is shown the same notice takes it as its own for that period, whichever keys sealed it, and goes on publishing. Any other descriptor still supersedes it, and `status` then names a command that works for a retired key.

**Left.** Two notices with different `--moved-to` are rivals. One host gives way, and says so.

**Test.** `KeysThatStandInShortPeriods.EitherOfTwoHostsThatWereRetiredApartKeepsTheNoticeUp`.
