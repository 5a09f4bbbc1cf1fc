# Directory quorums: never an old revision

This is the design of release 0.1.0. [Complete seats](complete-seats.md) replaced its recovery, its second rounds
and its twins.

## The problem

The brief promises that an acknowledged descriptor survives k−1 crashed directories, and that a fetch
never goes below an acknowledged revision. Plain majority quorums give that only if the members are
fixed and their disks are honest. Ours are volunteers: 5% leave each hour, and some come back with an
empty disk or last week's backup. A consensus group for each of 3,000 arcs would cost far too much,
and is not needed, since each key has one writer and revisions only rise.

So each seat says whether it is *sure*, and only sure seats count. A model of one arc, written before
the code, showed that six rules are each needed. Runs that broke a promise, of 4,000,000 at k = 2:

| Rule switched off | Runs |
|---|---|
| None | 0 |
| Catch up after every restart | 12,900 |
| Catching up spreads the newer roster | 34,449 |
| A fetch counts only its own generation | 20,022 |
| A start after a wide outage needs once-sure disks | 60,487 |
| Publishing takes two rounds | 13 |
| Catching up takes two rounds | 3 |

## Where the code differs from the model

- **A seat does not adopt the asker's roster; it waits for its own.** Relays get each entry within
  moments, and a bare claim of a generation cannot be believed: one lying seat could put an arc out of
  action for the period. The seat refuses until its signed roster agrees, and the asker tries again.
- **The generation is saved beside the descriptors, not with the roster.** The roster file is large
  and written lazily. A few bytes in the same commit stream give the same fence, and the fence and the
  data can then only be rolled back together.
- **The first round is paged, and the second carries no data.** The model moves its one value in both
  rounds. Here a peer's word (sure, once sure) is taken from its *first* page, and the second round
  only checks that the peer is the same incarnation. Taking "sure" from a later reply would be wrong:
  the peer may have become sure after the early pages were read.
- **The asker lists what it has.** After an ordinary restart almost nothing is copied: 72 bytes a
  descriptor go out, against 832 coming back from each of four peers.
- **A client's floor is a descriptor, not a number.** A fetch may return a revision that one seat holds
  and that was never acknowledged. The next quorum may not include that seat. With a number as the
  floor, the choice would be to go back or to fail a fetch that is owed.

## Switching rules off without switches

The test must show that it would notice a missing rule. Flags in the state machines would ship in the
binary, and a second build with macros would test other code. Instead the simulated network forges
messages: it answers a second round with the first round's reply, or rewrites a generation. The code
under test is the shipped library, with real signatures, rings and roster views.

## The first simulation was nearly blind

It passed at once, which said little. With a rule switched off, schedules that broke a promise:

| Rule switched off | First generator, of 3,000 | Present one, of 3,000 |
|---|---|---|
| Catch up after every restart | 2 | 22 |
| Catching up spreads the newer roster | 0 | 3 |
| A fetch counts only its own generation | 0 | 55 |
| Once-sure disks | 0 | 8 |

The likely reason is that the real publisher goes on until all n seats hold a revision, and then
hardly any fault can lose it. Four things were added together: seats that no Put reaches for a long
time, nodes that hear of rosters late, whole arcs restarting, and a check after each step of *every*
quorum that could be formed, not just the one that a fetch happens to hear first. An earlier draft had
the opposite fault: it wrecked 85% of arcs beyond recovery, and averaged 1.6 acknowledgements a schedule.

Run again at `4bc4702`, the last column was 19, 3, 1 and 6. The third is no regression: it is
also 1 at `cfe5884`, the commit that recorded 55. That figure does not reproduce, and should not be trusted.

That rule needs a removed seat that never hears of it, and k−1 others that miss a revision. Judging every
generation's quorum, not only the client's, gave 1 in 1,000. Making half of all removals just that case
gave 10, 2, 10 and 3 in 1,000 for the four rules.

Each of the six rules also has a scripted schedule, which must pass with the rule and fail without.
Only those scripts cover the two two-round races.

## Results

| Seeds | Broken promises | Acknowledgements | Lookups that reached a quorum | Ended with recovery checked |
|---|---|---|---|---|
| 0 to 99,999, at 27e49fa | 0 | 340,485 | 1,920,878 | 86,263 |
| 100,000 to 109,999, after `Lookup` was reorganised | 0 | 33,788 | 188,597 | 8,599 |

Half have k = 2 and half k = 3. Where the storm left k good disks, every seat must become sure, a live
service must be acknowledged, and a fetch must succeed, again with k−1 seats and the service dead. A
schedule takes 25 to 50 ms, by the machine's load, and three quarters of that is Ed25519.

On 24 relay processes with 60 s periods, 63 rounds over two rollovers went: publish, SIGKILL two of the
seats that acknowledged, fetch, and restart them with an intact, deleted or truncated store. No fetch
failed or gave an old revision.

The schedules remove seats more freely than authorities do, so they do not test the pacing of
removals. They use one service. Derived rings, spare holders, paging and tolls have scripted tests.

## Known gaps

- A service that lost its state can reuse a revision with other bytes. Only one twin is acknowledged, but
  until it outbids both, a fetch that hears one of each [can give either](faults.md#a-revision-acknowledged-twice).
- If a revision that was never acknowledged is lost with its only holder, while the service also
  restarts, a client that saw it ignores lower ones until the service passes it or the period ends.
- k seats whose disks are full stay sure, and block new revisions until one recovers or the period
  ends. The host's status says so.
