# Keeping a revocation for four hours with no host running

## The problem

The newsroom guide says that a stopped host learns of a revocation when it starts, if the other has run in the last four hours, which is one period. [That held for 37.5 minutes](bugs/replica/standby-misses-revocation-after-rollover.md).

Only the directories can keep it. All that lies on a period's ring is gone 30 minutes after that period, and the next ring is not announced until its middle. So a host that stops just before the middle has no announced ring that lasts over 2.5 hours.

## Options

All but the last were weighed on paper.

| Option | Holds for | Why not |
|---|---|---|
| Publish the next descriptor as soon as its ring is announced | 2.5 h | Not enough |
| A host that finds no descriptor does not serve | | A standby is for just that case |
| Announce each ring 3.5 h ahead | 4 h | The cleanest for hosts. But every ring's members would be older, and every node's timing would change, for a few services' sake |
| Directories hand a descriptor on to the next ring | 4 h | A new exchange between relays, which multiplies a flood by the seats and has no toll |
| Publish the service's own next descriptor on the derived ring | 4 h | Those seats could tell that the service is private, which is promised against |
| **A note under another key, on the derived ring** | 4 h | Built. [The protocol](../docs/protocol/instances.md#notes) has the rules |

A derived ring can be worked out a whole period ahead, and relays of 0.5.0 already store and serve what is put there. The first guess was that this needed no change outside the host.
It does: a derived ring needs the ring before it, which the authorities dropped at its expiry. They now keep it until a period after its successor was announced.

A quorum of reports would be allowed to call for that. It takes all of them, since an authority of 0.5.0 would otherwise work out another entry for hours at a time, and the rest would have none to spare.
That was [not enough](bugs/authority/kept-ring-locks-mixed-roster.md), since a value need not hold the old one's report. It now waits for the voted start of `fixes2`, and stops while any report knows of an authority that lacks it.

## What it costs

These are counted, and not measured.

- The roster has two rings at all times, where it had one for three eighths of the time. The most is about the same.
- A private service with other hosts and a revocation publishes twice more in each period: on the derived ring, and again on the announced one.
- Such a service's start, with or without revocations, makes two more lookups, side by side, before its first. With no quorum they take up to 12 s.
- A directory can tell a note by its ring. It cannot tell whose it is, but a `revoke` changes note and descriptor at one moment.

## Limits

- Both hosts, and every authority, need this release, and `fixes2` must have started. Until then the note lasts as long as its ring is listed, which gives 2.5 hours.
- A derived ring has no catching up, so a note there is lost if the seats that a lookup asks have all lost it.
- If too few seats answer, the host serves, and goes on asking.
