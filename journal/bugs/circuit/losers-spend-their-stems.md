# A visit that lost the lottery had spent a stem

**Found by** a model's trace of `stays-overloaded`.

**How it showed.** A surge used up the stock of every client, also of those that it never served, and the winners then had to build theirs in a full network.

**Cause.** A client that had not heard of rationing in the last two minutes began at once, and its guard closed the stem. In a large network most visits are such.

**Fix.** A guard warns the trunks that ask for it, each once and at a random time. A client that has been warned, or told by an echo, asks first until it hears of room. A calm network pays no round trip. [The numbers](../../lasting-overload.md#asking-first).

**Cost.** One cell for each client's trunk in a long overload, and one round trip for each client's first visit after it. Behind a bridge or an older guard there is no warning.

**Tests.** `VisitAdmission.ClientsThatWereIdleAsASurgeBeganAskFirstUntilTheyHearOfRoom`, and `PassesTest.OnlyATrunkThatAskedForItIsWarnedOfALottery`.
