# The soak

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

The [rig](../../docs/development.md)'s scenario `soak` runs a small network for an hour, and judges whether each daemon's memory, open files
and disk level off. It needs root and about one core, and runs in namespaces of its own.

```sh
sudo scripts/rig run soak --folder /tmp/soak    # exits 0 if all is level
scripts/rig report /tmp/soak --brief            # judges the log again, even while it grows
```

## The load

The network has 4 authorities, 24 relays, 2 hosts with 15 services each and 3 clients. Its period is a
minute.

| How often | What |
|---|---|
| 25 a second | A cold visit, whose page is read to its end |
| 5 a second | A visit to an address that nobody runs |
| 2.5 a second | A stream of up to 640 KiB each way, over up to 20 s. A third are reset halfway |
| Every 30 s | A host reloads with one new service, and without an old one |
| About every 30 s | A new host and a new client start, exchange visits with the others, and are killed |
| About every minute | One of 8 relays is killed or frozen, and a new one starts |

## The judge

Every 5 s it records each daemon's anonymous resident memory, its open files and the size of its state
folder without `keys/`, and the number of descriptors that all relays hold. For each daemon that ran
throughout, it compares the median of the run's last third with that of the middle third.

| Measure | May rise by the larger of |
|---|---|
| Memory | 0.25 MiB and 3% |
| Open files | 3 and 10% |
| Disk | 0.25 MiB and 10% |
| Descriptors | 10% |

So it misses a leak of under 0.75 MiB an hour. It also fails if a daemon ends by itself, or if under 99% of
any kind of work goes as it should. `tests/e2e/network/test_soak.py` plants each rise in a log. A run
of under half an hour may fail, since caches are still filling.

## The result

**The soak passed,** in one run of 30b45787 with one fix (`journal/bugs/network/links-to-frozen-relays-never-close.md`), on 2 AMD EPYC virtual CPUs.
All 90,062 visits, 8,923 streams and 17,997 misses went as they should, while 33 relays were killed and 27 frozen. No daemon ended by itself.

Each cell has the medians of the middle and last thirds, for the daemon of that role that rose most.

| Role | Memory, MiB | Open files | Disk, MiB |
|---|---|---|---|
| Authority | 2.51, 2.65 | 44.5, 42 | 0.08, 0.12 |
| Relay | 2.61, 2.81 | 41, 42 | 0.21, 0.23 |
| Client | 3.82, 3.96 | 20, 21 | 0.04, 0.04 |
| Host | 3.04, 3.14 | 34, 35 | 0.05, 0.05 |

## What takes longer to level off

| What | Stops growing after | At most |
|---|---|---|
| A host's [memory of hellos](../../docs/protocol/introduction.md#replays), 11 to 14 bytes each | A period and its allowance: 3 minutes here, and 4.5 hours by default | 640 KiB for each point |
| A host's sessions whose clients vanished | 15 minutes | [Its limits on sessions](../../docs/protocol/session.md#frames) |
| Unused links to frozen relays | The roster drops those relays: 10 minutes here, and 8 hours by default | Closed sooner if files run short |
| Every daemon's [kept entries](../../docs/protocol/roster.md) of the roster | About 12 minutes here, and hours at 3,000 relays | 512 KiB |

A daemon gives free heap back every 20 s, but only whole pages. A stall of a few seconds can leave a host
0.5 MiB larger, and the judge may fail that, so give the soak CPUs of its own.
