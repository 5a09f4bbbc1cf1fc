# A cut `traffic` file was accepted

**Found by** a model tester.

**How it showed.** A relay started with a smaller count than it had saved.

**Cause.** Any prefix of the file after its heading was a valid file.

**Fix.** A blank line after the heading promises another at the end. A file with neither is still read, if it ends with a whole line.

**What failed.** A new format with a last line kept a relay from going back to 0.4.0, which skips blank lines.

**Test.** `QuotaTest.TheFirstFormatIsReadAndACountThatIsCutAnywhereIsRefused`.
