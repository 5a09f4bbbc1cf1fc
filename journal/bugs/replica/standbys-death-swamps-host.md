# A standby's death made its well host fill its own line

**Found by** a model tester.

**How it showed.** A host had 100 services and 2 Mbit/s up. For minutes after its standby ended, it filled that line, told nearly every visitor `busy`, and reset half of its streams. With the standby alive it used 1.3 Mbit/s.

**Cause.** Four costs each grew with the services:

- The first finding hurried every other service's check, though no visitor waited for any.
- Each check knocked at every point again each second.
- Each finding, and each notice that the standby was leaving, caused a new descriptor.
- Every service that had passed a byte in the last minute renewed its lease every 3 s, and by a quorum's lookup once the standby was silent.

**Fix.** An instance that stands by while this host serves is a [spare](../../../docs/protocol/instances.md#checks). It is checked only at the fixed pace, knocked at twice, and published again only when it is dropped.
A lease is renewed while it is in use, and otherwise at a fixed pace for the whole host. It counts from when its lookup began, and not from when that was queued. A service that admits any key needs none, since no revocation changes whom it admits.
