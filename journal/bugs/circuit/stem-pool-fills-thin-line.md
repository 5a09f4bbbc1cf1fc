# A host filled its own thin line with spare stems

**Found by** the model tester for the core, who asked why a script's set-up sometimes failed.

**How it showed.** A host started 300 services, and its line then fell to 1 Mbit/s. In about one run of five it built up to 1,300 spare stems, and told
up to 13 of 20 visitors `busy`, though they needed a seventh of the line.

**Cause.** The pool's size was the peak rate times the time to build a stem. The peak was the start's, and the time was today's. A queue raised the time,
and building the stems lengthened the queue.

**Fix.** Each rate is multiplied by the time of its own moment, and the pool goes by the peak of that product. 40 runs of 40 then served every visit.

**Wrong guess.** Counting the least time whenever the guard shows lag. Lag is that of the newest first hop, so it comes and goes while the mean stays
high, and the pool still grew in 2 runs of 26.

**Cost.** When builds slow down, the pool grows only with the next demand.

**Test.** `StemPool.DoesNotGrowWithTheQueueThatItsOwnStemsStandIn`.
