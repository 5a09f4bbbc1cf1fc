# A lapsed lease dropped a stream's last bytes

**Found by** a model tester.

**How it showed.** A private service had a standby. After 70 quiet seconds a visitor sent a line and closed with the greeting unread. The backend got a reset and no line, and nobody was told.

**Cause.** The [lease](../../revocation-leases.md) lapses while nothing asks for it, so the gate held the line for a round trip to the standby. The visitor's Reset came meanwhile, and a host
wrote only what its backend took at once. The other way, a read that the gate held up looked like an empty socket, which after a reset means that nothing is left.

**Fix.** The lease is as it was. A [reset waits behind the bytes](../../resets-behind-bytes.md) at a host too, as does the session's end, and a gate says when it is what holds up a read.
Held bytes still pass only through the gate, and a revocation destroys the session that holds them.

**Left.** A gate that stayed shut for a minute cut off the streams that were still open, with what they held. That was [fixed later](../session/ending-drops-held-bytes.md).

**Test.** `HeldStream.*`.
