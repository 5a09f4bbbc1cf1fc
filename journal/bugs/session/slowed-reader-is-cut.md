# A visitor who read fast and then steadily was cut off by nginx

**Found by** a model tester.

**How it showed.** A player filled its buffer, and then read at 50 or 150 kB/s. nginx gave up after a minute, and the download ended at 31 to 70 MB of 100, in 12 runs of 12.

**Cause.** Fast reading grew the window to 24 MiB, all of which then lay in the client. The window shrank at once, so no credit was given until the reader had taken 23 MB, and the host read nothing meanwhile.

**Fix.** A receiver gives back at least half of what is read, so a window shrinks by degrees. One that is short of memory still shrinks it at once, and so does a session from before `steady`, which must look like 0.4.1's.

**Open.** With the reader's buffer fixed at 200 kB, downloads at 16, 50 and 150 kB/s now arrive. Where its kernel may grow that to 32 MB, it takes from the client only in steps of megabytes: 16 kB/s was cut, and 50 in one run of two. That buffer is another program's, and dialling nginx directly at 16 kB/s also failed once in three.

**Cost.** Such a reader's buffer takes twice as long to shrink.

**Test.** `FastLine.AReaderThatSlowsDownKeepsItsWriterGoing`, in both directions. It failed without the fix.
