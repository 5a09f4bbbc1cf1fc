# A host went on paying a toll that nobody asked any more

**Found by** a model tester, before any release had it.

**How it showed.** Directories asked 18, and were restarted with more storage. After 75 s, 14 and 16 of a host's 40 services were still unpublished, while a new host took 0.5 s.

**Cause.** To end a storm of unpaid Puts, a seat that had named its price was left alone for 15 to 30 minutes, even by a descriptor without a quorum. `APriceThatHasFallenIsFoundOut` allowed that long.

**Fix.** `TollWatch` has one descriptor at each arc ask again often, and the rest when the price of its quorum has fallen. [The options, and what this reveals](../../toll.md#a-price-that-falls).

**Cost.** One unpaid Put to each seat of such an arc, every 8 to 16 s. A toll that only wins more seats, or is for a period that has yet to begin, is still asked about only after 15 to 30 minutes.

**Tests,** in `Paying`: `EveryServiceThatLacksAQuorumSoonLearnsThatItsPriceHasFallen`, `OneServiceAsksAgainForAllAndNoSeatAloneCanCallUpTheRest`, and `APriceThatHasFallenIsFoundOut`, which now allows 45 s.
It replaces an expected failure that had the same steps. On real processes, once, the tester's 40 services were all acknowledged 17 s after the directories were healthy.
