# A roster that a fault does not swell

## The problem

Every client followed every entry through two guards, every 20 to 25 s. In `cut-3000-relays` (seed 1, c0823622) clients' roster cells rose from 13,000 a second
to 67,000 after the cut, and to 106,000 after the return, when the network collapsed: 84% were served. `cut-1000-relays` (seed 3) served 39%, and nothing in its last 50 s.
[Wider quorums](wider-quorums.md) had removed the seats' marks, so we first counted again what 90 lost relays cost. The entries are those of one simulated cut, and the bytes are worked out from them.

| For each guard | Entries | Changes | Bytes of changes, and of headers | Now |
|---|---|---|---|---|
| Down marks | 6 | 90 | 2,970 and 900 | 220 |
| Seats, a minute later | 10 | 20 removals, 28 single seats | 2,000 and 1,500 | 280 |
| The return | 20 | 90 | 3,690 and 3,000 | 340 |

Nearly all of that is ids that the client already has, and headers that it could work out. The news itself is two bytes a relay.
Two rules multiplied it. A lookup that met a dead or later seat followed every entry for 12 s. And a server that held four long answers gave the fifth follower a snapshot.

## The options

| | For | Against |
|---|---|---|
| **A part of the roster for clients,** with signed checkpoints, and one cell of liveness | An outage that heals costs nothing. This was the plan | A second chain, digest, stored format and proof of a fork. A fetch needs a proof for its arc. A cell of liveness every 20 s from two guards is 60 cells in ten minutes, where the goal for everything is 33. Fetched with a visit instead, it needs a settled roster for each colour |
| **The net difference** between two whole rosters | One signature check, no headers | Loses the entries' times, by which origins act, and the headers that prove a fork. The server needs each follower's old roster |
| **The same entries, without what the reader knows** | Every node still has the same chain, so forks, bars, recovery and stored files are untouched | A reader hashes its roster for each entry. It still grows with a fault, by two bytes a relay |

Only the last was built. A cell has 660 bytes to spare beside a signed head, and the table's last column fits in that. So the cut costs no cell that a calm network would not send.

**Steps must be known to be signed before they are applied.** The first idea was to apply them, work out the headers, and see whether the last was the head. That lets any guard make
a client draw rings from unsigned bytes. So a header's `changes` became a running digest of all entries' times and changes, which can be checked without applying any.

## What each change gained

Simulated, one run each. `cut-1000-relays` is seed 3. The cut's ratio is from a copy of it with a tenth of the users, which does not overload: cells from the cut until 50 s after the return, over the calm rate.

| | `idle-client`, cells in ten minutes | The cut's ratio | `cut-1000-relays`: clients' roster cells; served |
|---|---|---|---|
| Before | 93 | | 1,104,000; 39% |
| Steps, places, a rest of 45 s, no snapshot for a backlog, and visits that count later generations | | | 160,000; 76% |
| A lookup asks once, and a new guard gets a standing order at once | 27 | 1.6 | 147,000; 77% |
| Marks in one list, rings by index, and seats as bits | | 1.22 | |

The first five were not measured apart. The 23% that still failed were the first 20 s of the cut, and a collapse after the return, when clients went back to their guards and rebuilt their stems.
The roster was a twentieth of the packets then.

## With the rest of the network

These are of 07cf88ba with visits on the settled ring. That has admission, nine seats, and guards that [tell of a large loss early](../docs/protocol/roster.md#following).

- `collapse-small` met its goal on 11 of 12 seeds (1 to 8, 11 to 13, and 73), and served 98.7% on seed 7. In the cut's worst 10 s it served under 10%.
- **`cut-1000-relays` got worse: seed 3 served 18%, and nothing from 10 s after the cut.** The early telling is a suspect, and was not isolated. Clients' roster took 98,000 and 121,000 packets in the cut's first
  two slices, where it had taken 20,000 and 24,000, and the longest queue was 1.8 s and not 0.3. Its cells from the cut on were 1.7 times the calm rate, in the collapse.
- `cut-3000-relays` and real processes were not run. The large one takes 96 CPU-minutes and 25 GiB.

## Wrong guesses

- **That marks would be the bulk.** Once they had places, the seats were: 770 bytes, mostly a period of eight bytes on each of 42 small changes. Every answer for a minute then took two cells.
- **That a slower feed only costs freshness.** It also widens the window in which a guard can be first with an entry, from 25 s to 48. Lookups went by the newest ring, so a seat that was new
  could see who came early. Visits now go by the settled ring. A review found the other half: the margin under the settling delay fell from 35 s to 12, and one authority could hold a relay for minutes with a trickle of parts.
- **That hosts could have the same feed.** [The patch](short-roster-hosts.patch), which applies to b79b19de, does that, with a copy of the roster for each colour when a seat is ahead. It passes the unit tests, and its gain was not measured.
  But a host puts its descriptor to a new seat a random time after the entry *arrives*. With a rest, a hostile guard of either colour chooses that moment, and the seat sees it. Hosts can rest
  once their repairs, and their retries of a seat that is back, go by the entry's signed time.

## What is left

- A restart of every relay costs 11 bytes each, for an incarnation that no client uses: 33 cells from each guard at 3,000 relays.
- A follower over 256 entries behind gets headers again, since each step costs it a hash of the roster. A digest over buckets of relays would lift that, and nodes that sleep will want it.
- 27 cells in ten minutes is 120 MB a month. The count follows the settling delay, since either guard alone must beat it. With a delay of 5 minutes there would be 5 answers, and the bytes of churn, twice, would be the floor.
  Below that, one guard must send only its head.

## The timings of following

This is the detail behind [protocol/roster.md](../docs/protocol/roster.md), as it stood shortly before 0.4.0.

A follower whose answer is cut short names the update's height and the parts that it has, when it next asks the same source. It does so only if that head is signed.
The server goes on from there if it still has the update, and otherwise starts at part 0. It keeps one for at least 3 minutes after its last use, but at most 8 snapshots and 64 others.
On its link, a long answer [yields](../docs/protocol/link.md) to quiet channels as any bulk does.

An `Ask` with a `rest`, in milliseconds, is a *standing order*. After each answer the server waits that long, or up to a
sixteenth more, and then acts as if asked again from its own head. News that comes after that waits a random part of the rest. Entries that change nothing but the time wait until 20 s
after the order's last answer. A client or host gives one once its time is confirmed, and opens a new channel to change it.
Its pace never depends on visits, which the guard of the other colour would see. One fault changes it: when at least three relays with a role, and from a hundredth to a twentieth of such relays' weight, have been marked
down within 10 s, the server ends each rest after 1 to 6 s, or up to 70 ms for each follower if that is more, and draws the next from half its length up. It does so once a minute at most, and not while it has 40 ms of [lag](../docs/protocol/link.md#lag).

The longest rest leaves either guard alone time to bring an entry before it is [settled](../docs/protocol/circuit.md#the-settled-roster). An answer is one cell, with four authorities,
while a rest's entries take under 660 bytes. Two bytes a relay then fit a loss of some hundreds in the cells that a calm network sends anyway.

A follower moves to its next source after a bad update, after 4 s without a first answer or 14 s
without news that is due, or when the newest entry is *stale*: over 45 s old, and over 25 s more than its rest. A relay also moves 2 s after a
third party has said that there is news, and while its time is confirmed, 4 s after an answer's first part. A client or host never leaves one colour for the other.

When all its sources have failed it pauses for 0.1 s, doubling to 2 s. A client's goes on to 1.5 ms times the square of the number of relays, up to 2 minutes, and is at least an eighth of that. A client's *spread* is
1 s with 24 relays, 7.5 s with 40, and 2 minutes from 80 on. A visit ends the pause if no source has answered since the start, and a client's ends when a guard of the same colour answers a circuit.
