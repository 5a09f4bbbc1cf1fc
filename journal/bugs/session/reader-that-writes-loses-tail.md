# A steady reader that also writes loses the bytes before a reset

**Found by** a model tester.

**How it showed.** One end sent 400 kB and reset. The other read at 8 or 16 kB/s, and wrote 4 or 16 kB/s. It got 21 to 80% of the bytes, and then the reset, in 10 streams of 10. The manual says "however slowly they are read".

**Cause.** A side that has written 64 KiB in vain has [10 s for each step](../../resets-behind-bytes.md#the-decision), and a kernel shows its reading only in steps of about 128 kB.

**Open.** Between two steps it looks just like a writer that will never read, which only the reset can stop. Any longer wait moves the least rate, and keeps that writer writing in vain for as long. No change was tried.

**Test.** `SlowReader.ThatAlsoWritesCanLoseTheLastBytes` is expected to fail.
