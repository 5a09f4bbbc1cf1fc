# A download from `share` never finished if the last check outlasted its timeout

**Found by** a model tester for clients.

**How it showed.** With a timeout of 1.5 s, wget got all but the last 256 KiB of 4 GiB, and failed after eight resumes.

**Cause.** [The check before the last block](share-mapped-write-unseen.md) ended with its connection, and each resume began it anew.

**Fix.** A pass keeps its place, and the next download goes on with it. A finished pass serves every later download too: it shows that the file
held all those blocks at one moment, and each block is still compared as it is sent.

**Considered.** Sending the last block a byte at a time would keep a downloader waiting, but not through the pass after a rename, which comes before the head.

**Cost.** None. Only the first whole download of a file pauses.

**Test.** `Versions.ADownloadThatGivesUpDuringTheCheckGetsFurtherEachTime`.
