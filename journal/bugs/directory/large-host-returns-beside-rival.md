# A host with many services came back from a cut, and served beside its successor

**Found by** the model tester for overload.

**How it showed.** A host with 100 services was cut off, and another took over. On 80 real relays it still served 51 of them 30 s after its return, and 32 of
a returning visitor's 100 visits went to it. That could last 5 minutes. In the simulation, a standby likewise kept a third of the services a minute after
the first host had returned. A host that was only frozen gave way at once.

**Cause.** A cure for [the collapse](collapse-small.md) put off the audits of all but twenty services of a colour, and with them the only check for a rival.
The successor had by then stopped knocking, since the old points had said gone.

**Fix.** After 10 s with no point, each of the other services asks one holder for its descriptor at once. Only the audit of all holders is put off.

**Tried, or wrongly guessed.** Looking again, as the first twenty do, takes no visit meanwhile. But it costs three circuits more, which is most of the burst
that was cured, and alone it outbids no standby. A cut of 45 s hardly showed the bug, probably because the successor was still knocking.

**The first fix missed some.** Its tester flapped the host's line beforehand, which left copies at spares, and 4 to 9 of 100 services then kept two hosts. A rival overwrites
only seats, so a spare confirmed the old descriptor. A check of one holder, the routine one too, now draws among the seats unless too few of them work.

**Cost.** One circuit for each service that returns. Those services take visits until that answer and a knock have come, as they did before that cure.
From 45 s after the return, five seeds of `collapse-small` serve every visit as before, and seed 73 serves 98.6% in place of 98.8.

**Test.** `Each/LargeHostReturns.*` and `Publisher.AsksNoSpareWhetherThereIsARivalWhileTheSeatsWork`.
