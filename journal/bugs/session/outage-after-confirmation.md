# A pause of 18 s reset a visit that had just been confirmed

**Found by** the model tester for streams.

**How it showed.** Older streams outlived pauses of 40 s, and this one did not.

**Cause.** The host waited 15 s for a first word, though the client tries to resume for 45 s.

**Fix.** [It keeps the session for 60 s](goodbye-after-refusal.md).

**Cost.** The same.

**Test.** `Resume.AFirstStreamOutlivesAnOutageAsOthersDo`.
