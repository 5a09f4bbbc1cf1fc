# A host would not pay the one seat that it needed

**Found by** a model tester for the core.

**How it showed.** With one seat two thirds full and two dead, 9 of 14 new services were not acknowledged in 41 s.

**Cause.** A toll above effort 10 was paid only if two directories asked it, so that one could not wear a host out.
Two seats vouched, which is too few to have the dead ones marked.

**Fix.** One seat's toll is also paid if there are not k seats without it.

**What is left.** With nothing dead, such a seat is marked behind and rejoins, ever less often. Each time, a publish
takes 3 to 4 s.

**Cost.** While k−1 of its seats fail, a hostile seat can make a host do effort 16 for each descriptor.

**Test.** `Paying.OneSeatsLargeToll*`.
