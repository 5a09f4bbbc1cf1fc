# A host refused a list of clients that 0.1.0 had stored

**Found by** a model's comparison of the documents (X10).

**How it showed.** 0.1.0's `allow` took any 64 digits. If one key was mistyped, later releases refused the whole list.

**Cause.** The check for what a person types was applied to what was stored.

**Fix.** A list with no checksum is read as 0.1.0 read it. A mistyped key lets nobody in.

**Considered.** The other two refusals are not of stored state. No release writes an empty list, and `framed` is a setting.

**Cost.** A key that is mistyped into such a list by hand is not noticed.

**Test.** `GuestListFile.WhatTheFirstReleaseWroteStillOpens`.
