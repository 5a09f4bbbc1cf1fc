# A cut of about 19 s during a take-over left two hosts serving

**Found by** a model tester of the fix for [large hosts](large-host-returns-beside-rival.md).

**How it showed.** A host was cut off, another took over at once, and the line returned after 17 to 20 s. In five runs of five, both still served half or all of the services
30 to 45 s later, and in four a returning visitor reached the old host. A cut of 30 s did no harm, and 0.2.0 passed.

**Cause.** Two rules were meant to meet. The successor believed "gone" from its knock at 15 s on, and a host checked for a rival at once after 10 s with no point. But a host takes 10 s
to notice a cut, so nothing covered cuts of 15 to 20 s. That came to matter when the audit after a short absence was put off.

**Fix.** The successor believes "gone" only from its knock at 35 s.

**Considered.** Asking a seat after every absence would cost a circuit for each service of every host that loses a guard, which is the kind of burst behind [the collapse](collapse-small.md).

**Cost.** Three more knocks for each service after a restart, or a take-over from a dead host. The test that counts a restart's knocks expects six in place of three.

**Test.** `Successions.AHostWhoseOutageWasTooShortToMakeItCheckIsStillContested`.
