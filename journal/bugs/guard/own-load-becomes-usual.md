# A host's own downloads came to count as usual, and then moved a vanguard

**Found by** `OtherColoursLoad.DownloadsMoveNoVanguardOfAHost`, on 2 seeds of 6, once a change in timing put all downloads on one vanguard.

**Cause.** A guard's usual load was learned while the echoes through that guard were prompt. Downloads send none to their vanguard, so only the other colour's echoes were late. After 30 s the downloads were usual, and the vanguard that they filled was left.

**Fix.** No usual load is learned while an echo through any guard has lately been late.

**Cost.** A late pin of one colour can keep the other colour from moving after its load has doubled. It can cause no move.

**Test.** The same.
