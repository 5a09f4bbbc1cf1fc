# A roster that stops rather than forks

**The problem.** The directory leans on the roster for safety, and at 90543dc the roster could fork,
lose its time or stop for good with nobody lying. Each of these is now a test on real processes, and
this is what it saw there:

| Input | At 90543dc |
|---|---|
| One authority is behind, three keep only their keys, and no relay reaches them | A second entry at a signed height |
| Three authorities are restored from old folders | No node noticed the two branches in 60 s |
| Two authorities' clocks are two years ahead | Network time went 730 days ahead of a right clock |
| Every clock of a node jumps a day | It did not say so in 60 s |
| With one dead, the rest vote to add one that is not running and to remove one that is | No entry in 45 s |

## The second format

Nodes store different heads, and a signature covers the first format's bytes. Three ways were weighed,
and only the last was built.

- *Migrate the file on disk.* The result has no signature, so it can neither be checked at the next
  start nor be served to a node that is behind.
- *Begin a new epoch at the upgrade.* Simple, but it can lose a certified entry, and it drops the rings
  with their descriptors.
- *Keep the signed snapshot, and migrate in memory.* The head stays in format 1 until the next entry,
  whose parent it is. Headers and certificates keep their layout, so old handovers verify.

The record of votes is kept as it is. A lock on a format 1 entry cannot be met by any format 2 entry, so
authorities that were stopped between their precommits and the decision stall, and need a recovery entry.
Dropping the lock could fork instead. That stall was not reproduced. One rolling upgrade was run by hand,
with 4 authorities and 16 relays: the first authority, upgraded 20 s before the second, took the newer
format 1 snapshot from it, and all went on from entry 10 on one chain.

## The epoch is part of the height

A separate field would have had to join every comparison of heights: asks, beats, ballots, records of
votes, namings and generations. With the epoch in the leading digits, as in ZooKeeper, none changed. A
proof of a fork ranks as its epoch's last height, and so spreads by the code that spreads entries.

A recovery entry always has its epoch's *first* height. Had it gone on counting from its parent, two
recoveries of one epoch would usually differ in height, and the higher would silently win.

## Recovery

Signing is a vote, stored like any other. That one fact gives an empty disk a record for the new epoch,
keeps a signer from voting in the old one, and refuses a second draft. It replaces `authority vouch`,
which wrote a record that nothing backed.

The first version drafted only on the drafter's own head. The test on real processes then lost a ruling:
after the fork *no* authority was on the branch that the relays had followed, and a forked node adopts
nothing. Hence `--from`.

Rings are dropped, since another branch may have marked seats differently. Keeping them as hint-only
until their periods end would keep every promise, but allow no acknowledgement for up to 6 hours. So new
ones are drawn at once, and "not found" is an error on them. What remains: someone who replays an old
descriptor to a new ring, before its host publishes there, can have it fetched.

**Signed time can go back, once.** "Wrong clocks can only stall the roster" holds below a quorum. Three
of four can sign a time two years ahead, after which no right clock may vote, for two years. So a
recovery entry may be earlier than a parent that is itself in the future, and only then. A node's own
time still never falls past its wall clock, and it adopts each epoch once, so a replay gains nothing.

## What the simulation found

It has eight ordeals now. 5,000 schedules of each (`LH_SCHEDULES=5000 build/tests/authority_test
--gtest_filter='Ordeals*'`) broke no rule. They hold about 635,000 entries and 11,500 recoveries, and
667 forks, all where more than f authorities run twice.

- **Entries do not always show a fork.** The plan was to answer an unknown head with the entries from its
  height. But a server that has restarted, or caught up by a snapshot, has none, and restarts are when
  forks happen. With too many copies, seed 4 had an authority change branch unawares at height 3. A
  snapshot now carries its last 256 headers, on disk too. That is up to 37 KB, or 5% at 3,000 relays.
- **Copies past f can stop the roster without forking it.** In seed 4838, two authorities were locked on one
  entry and two on another, in one round. The checker at first called operators only after a fork that it
  had already seen, and so also reported forks that surfaced late as stuck. Now they may always come there.
- **"Has a vote record" needs care.** A record beside a lost roster is no witness, since its holder
  reports a low height. A witness counts from where it first had its record, and only while it has it.

The real processes found one more. An authority killed just before a vote still counted as in touch for
8 s, and a removal was carried that left no quorum. Its channel must now be open too.

**The first schedules were too kind.** With random wipes, needing one record too few passed all 40
schedules of the short form. With one authority that hears nothing, while the rest lose their disks just
after they sign, it forked at seed 559. With relays that bring the newest head 20 s late, at seed 11: a
prompt head had hidden nearly every fork. Each rule was then switched off in the source:

| Switched off | Caught by | First seed |
|---|---|---|
| Any witness counts; f records are enough | Lost disks | 0; 11 |
| A record beside a lost roster is a witness | Lost disks | 732 |
| The limit on time | Wrong clocks | 0 |
| A report gives network time, if that is later | Wrong clocks | 6 |
| The estimate never falls | Wrong clocks | 0 |
| A recovery keeps a future time | Too many wrong clocks | 0 |
| The wait for a newcomer; for a running quorum | Newcomer | 0; 1 |
| A failed store is ignored, in either of two places | Liars | 0 |
| No proof is kept; none is passed on | Too many copies | 28; 18 |
| A forked node adopts; votes | Too many copies | 103; 18 |
| It signs two drafts; one that loses an entry | Rash operators | 22; 2 |
| A signer votes in the old epoch | Rash operators | 99 |
| A signature need not be stored | Rash operators, as an abort in the checker | Under 40 |
| A snapshot has no headers | Not in 1,000, with one header kept. With none and no proofs, a test | 18 |
| Hearing every other; the two finer rules on witnesses | Not in 1,000. `Rejoining.*` has each schedule by hand | |

On real processes, `strace` fails one authority's sync of `votes` while another is dead. A build that never
syncs, and one that ignores the failure, each fail that test.

## What is left

Two empty disks beside one liar can still fork, since the liar is then one of the f+1 witnesses. Needing
2f+1 would close that, but a second lost disk of four would then need operators.
