# A cut tip looked whole, and one that was sent again arrived twice

**Found by** a model tester.

**How it showed.** A source closed the tab during the second file, and the inbox had a tip that looked complete. Pressing Send again, as the page advises, made a second tip with nothing to link the two. So did reloading the receipt, or a double click, with scripts off. A message with exactly 1,000 files was refused.

**Cause.** Each request drew its own tag, and nothing recorded how it ended. The message counted as a file.

**Fix.** Each copy of the form has a ticket, from which the tag follows. `KeptParts` remembers a keyed hash of each part that was stored under a ticket, and stores none twice while its file is still there. A tip that ends early gets `TAG-INCOMPLETE.txt`, which a whole try removes. Comparing with every file in the inbox was rejected, since its time would show what the inbox holds.

**What failed.** At first a part was not stored again even if it had left the inbox. Another model tester deleted a cut tip's fragment, and the source was then told "Received" for a message that was nowhere. A repeat after collecting is now a second copy, under the same tag.

**Cost.** Uploads from the form are hashed. The memory of parts ends with the process, so after a restart a part is compared with the one file that has its tag and name. Files with no message [were then stored again](files-alone-doubled-after-restart.md). Files with no message have no tag, and so no note.

**Test.** The first three tests of `test_tip_endings.py`, which failed without the fix. [A crash's note](unfinished-files-in-inbox.md) came later.
