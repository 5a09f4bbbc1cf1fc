# A process with no file left was aborted as its first MiB passed

**Found by** a model tester.

**How it showed.** An application whose own files filled its limit for a moment died of SIGABRT, as did relays with 24 files, and a client and a host whose control connections had taken them all.

**Cause.** libgcrypt was started when a cipher first needed it. Its start opens `/proc/sys/crypto/fips_enabled`, and aborts if that fails for want of a file.

**Fix.** It is started with the event loop, just after a file has been freed. Starting it as the shared library loads was rejected, since an application may set libgcrypt's modes first.

**Cost.** A node that moves no bulk data now has that part of the library resident.

**Test.** `NoFilesDeathTest.AStreamPassesItsFirstMebibyte`, which failed without the fix.
