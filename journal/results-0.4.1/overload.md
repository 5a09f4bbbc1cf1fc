# Overload

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

A network that is offered more visits than its CPU can serve finishes fewer, more slowly, and turns the rest away as
[`overloaded` or `busy`](../../docs/errors.md). In this benchmark it recovers by itself when the load falls. The
[protocol page](../../docs/protocol/overload.md) has the rules.

## Results

Each run offers a burst of 14 s to a network in which one role is held to one core. These are the ranges of three runs (`journal/overload.md`)
on 12 AMD EPYC cores, of a build before 0.2.0 whose guards did not yet admit visits. Every visit that was not served got `overloaded` or `busy`, but for one reset.

| Starved | Offered a second | Served, however late | p99 of those served, s | Back to normal after, s |
|---|---|---|---|---|
| Relays | 400 | 255 to 276 | 19 to 20 | 10 to 12 |
| Hosts | 400 | 280 to 335 | 7.9 to 8.6 | 6 to 8 |
| Clients | 600 | 395 to 453 | 8.0 to 8.5 | At once |

## Surges

While most middles are full, guards [turn visits away](../../docs/protocol/overload.md#admission) before they cost anything. CI holds `surge-small`, at five times its capacity,
to 80% of that capacity, and to 99% served from 20 s after the surge.

These are seeds 6101 to 6103 at 30b45787, or only the first where there is one figure. The rows of `cut-relay-cpu` and `restart-packets` are of 0.5.0 (`journal/upkeep-that-yields.md`), on other seeds. Nothing was tuned on any. *Afterwards* is the share served from the first slice that is 45 s or more after the fault, and should be 99%.
For relays that stay silent, that counts from when they fell silent. The last two columns are [the checks](../../docs/development.md) `fetchable` and `errors`, and should be 0.

| `scripts/simulate` | Served | Afterwards, % | Owed fetches failed | False errors |
|---|---|---|---|---|
| `steady120-starting-relay-cpu` | 100, 100, 100% | | 0, 0, 0 | 0, 0, 0 |
| `steady192-warm-relay-cpu` | 100, 100, 100% | | 0, 0, 0 | 0, 0, 0 |
| `surge-small`, of a capacity of 70 | 87, 89, 85 a second | | Has none | 0, 0, 0 |
| `surge5-packets`, of 180 | 187, 177, 180 a second | 100, 100, 100 | 0, 0, 0 | 1 `timeout`, 0, 0 |
| `surge2-relay-cpu`, of 220 | 219, 171, 201 a second | 100, 100, 100 | 0, 0, 0 | 0, 5 `busy`, 1 `busy` |
| `cut-packets` | 100, 100, 100% | 100, 100, 100 | 0, 0, 0 | 0, 0, 0 |
| `cut-relay-cpu` | 99, 95% | 100, 99.5 | 0, 0 | 0, 1 `busy` |
| `cut-1000-relays` | 99.97% | The run ends sooner | Has none | 0 |
| `restart-relays-packets` | 89, 89, 89% | 100, 99.99, 100 | 0, 0, 0 | 2 `busy`, 2 `timeout`, 4 `busy` |
| `restart-packets` | 98% | 100 | 0 | 0 |
| `silent10-packets` | 99.93, 99.95, 99.99% | 99.93, 99.99, 99.99 | 0, 0, 0 | 0, 0, 0 |
| `silent30-packets` | 94, 95, 94% | 98.9, 99.0, 99.3 | 1, 3, 1 | 0, 4 `busy`, 0 |

The failed fetches and each kind of false error are [known issues](../../README.md#known-issues), and the fetches have four causes (`journal/bugs/network/owed-fetches-in-a-full-network.md`). `restart-relays-packets` also reset 12 to 17 streams, and `silent30-packets` up to 3.
The journal has earlier runs of more scenarios (`journal/passes.md`).

- A visit that is served in a surge may first have waited 7 s for its turn.
- The lottery binds only clients that obey it. Others pay in work, and a few cores can outbid the users of a small network.
- A flood that fills guards and vanguards, and no middle, meets no price, and waits at its guards: see [floods](flood.md#when-the-network-is-what-is-overloaded).

## Limits

- The benchmark has only 24 relays, on one machine. A network that is short of packets, and not of CPU, [does worse](scale.md#the-next-bottleneck).
- Starved clients refuse visits that they might have served (`journal/overload.md`) 20 s late.
- Starved relays serve visits slowly, and about half of their work goes to visits that fail.
- `busy` does not always mean that the service is popular. A host also says it when relays refuse its circuits. Only a visitor whose own guard is turning visits away reports that as `overloaded`.
- One overloaded guard is an overload for all who use it, since [a refusal never moves them](../../docs/protocol/overload.md#at-an-origin).

## Method

```sh
sudo scripts/rig run overload:relays     # or hosts, or clients
sudo scripts/rig run overload:long       # 90 s of the burst
sudo scripts/rig run overload:freeze
```

The [rig](../../docs/development.md) reports each step of 2 s. The network has 24 relays, 200 services on 8 hosts, 1,000 clients and 50 ms links.
Traffic is open-loop: 50 visits a second around the burst, and half as many lookups of dead addresses on top.
One core is enough for the hosts, so they share it with 24 busy loops, which leaves them a quarter.
