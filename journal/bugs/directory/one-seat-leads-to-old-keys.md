# One seat led a first visit to superseded keys

**Found by** a model reviewer of 0.4.0, where it was a known issue.

**How it showed.** A sure seat that lied, or had not had the owner's Put, showed the thief's descriptor to one first visit in seven. The session ended at its first check, after 60 to 90 s, but a tip had been sent by then.

**Cause.** A hint was both the way to the host and the permission to send. One seat gave both.

**Fix.** The two are apart. The visit still starts on the first hint, but the application's bytes wait until the descriptor is *seconded*, by a second sure seat's answer. A first lookup asks two seats at once.

| Option | Why not |
|---|---|
| Ask the second after the first has answered | Its answer would race the point's, and early data would often be lost |
| Ask a visit's quorum, of four or five | Sound against every seat that a write quorum leaves out, but four handshakes for each visit of the network |
| Count any two directories at once | A thief can put its descriptor on the spares, which are asked when seats are slow |

**Cost.** One more handshake and descriptor for each first visit. In simulation (`KeysThatStand`, seed 1, medians of nine) a first byte took 1.27 s before and after.
If the second seat is silent, the client asks a quorum once it has met the host, which is 4 more round trips. A ride's stem ends at its seat, so a ride is followed by a quorum lookup beside the rendezvous, and carries no early data.
A ride then saved 0.08 s of a small simulation's median of 0.63 s, where it had saved over 0.15 s. Its test now asks only for a shorter wait, and counts circuits to points.
An arc with one directory left that has the descriptor now gives `no_quorum`, until the host has turned to the spares.

**What failed.** At first the keys were judged when the hello was sealed, on the first seat's answer, so no first visit sent early data. They are now judged when that data is sealed.

**Left.** Two bad seats mislead one first visit in 21, until its first check.

**Tests.** `LaterKeys.ASureSeatThatLacksThemCannotMisleadAFirstVisit`, `StolenKeys.ASeatThatKeepsTheThiefsDescriptorGetsItNoByte`.
