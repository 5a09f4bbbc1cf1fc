# A cut `traffic` file was accepted

**Found by** a model tester.

**How it showed.** A relay started with a smaller count than it had saved.

**Cause.** Any prefix of the file after its heading was a valid file.

**Fix.** Format 2 ends in the line `end`. Format 1 is still read, if it ends with a whole line, and the next save converts it.

**Test.** `QuotaTest.TheFirstFormatIsReadAndACountThatIsCutAnywhereIsRefused`.
