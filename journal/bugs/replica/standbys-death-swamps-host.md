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

| 100 services, 2 Mbit/s up | Before | Now |
|---|---|---|
| Simulated, with lists, and a byte a minute on each: Mbit/s with the standby alive | 1.12 | 0.25 |
| The same in the two minutes after its death | 2.0, 2.0 | 0.64, 0.51 |
| The tester's script, which admits any key: Mbit/s with the standby alive | 1.3 | 0.3 |
| Its streams that were reset, and its visits of 45 that failed | 45 to 58, and 40 to 44 | 0 and 0 |

The script also passed with a standby that was stopped, and with public services. Those are single runs, and the earlier figures are the tester's.

**Cost.** On a host with more than about six private services in use, a request after six quiet seconds waits for one knock. A spare's entry says for up to 10 minutes that it is well.

**Where the rest goes.** The aim was 0.13 Mbit/s for a hundred quiet services, and the 0.3 above seemed to miss it. But that script sends an echo on each of 100 streams every 15 s, and we had never run it without the standby.

| 100 private services, Mbit/s sent | No standby | A standby |
|---|---|---|
| Real processes, any key, once each: no streams | 0.045 | 0.054 |
| 100 open streams that are quiet | 0.114 | 0.138 |
| An echo on each every 15 s | 0.254 | 0.277 |
| Simulated, with lists: 100 quiet streams | 0.10, on one seed | 0.11 to 0.14, on five |
| A byte a minute on each | 0.14 | 0.27, and now 0.21 |

So a standby costs quiet services 0.01 to 0.02 Mbit/s. Most of the rest answers the pings of open streams, which puts a hundred of those at about the aim, and at times a little over.
With lists and in use, half of the knocks renewed leases that ran out unused, since the pace can keep only three services of a colour fresh. When more ask, none now renews ahead for 2 minutes. That also took the two minutes after the standby's death to 0.53 and 0.39.

**What is left.** A lease still costs one knock, or one lookup, for each service that is in use. The script was also run with lists in place of any key. Its streams speak 50 at a time, and each then needs a lease.
No run reset a stream, but the line was often full for a minute or more. The runs shared three cores, on a machine with a load of 60 to 100, and there the host also left guards as late, so they are rough.

| With lists | Runs | Visits of 45 that failed or took over 10 s |
|---|---|---|
| As built | 5 | 0, 0, 2, 17. One stalled before the standby's death, and ended there |
| No absence is assumed while other services' checks are answered | 2 | 6, 0 |
| A serving host starts with 4 checks at once, and not 64 | 2 | 2. One stalled before, as above |
| Both | 2 | 7, 0 |

Neither could be told from the noise, and the first weakens a check against two hosts serving, so both are left in [a patch](standbys-death-swamps-host.patch) on 3992670f.
A real cure is one lease for all the services that two hosts have in common. An answer has no room for that, and it would not help once the other host is dead.

**Tests.** `StandbyCost.Is*`. `StandbyCost.CanHoldUpStreamsThatAllSpeakAtOnceAfterItsDeath` is expected to fail.
