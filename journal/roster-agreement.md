# How the authorities agree

**The problem.** Whoever controls the roster chooses everyone's paths, and the authorities do not
trust each other. A store that survives only crashes will not do. Tendermint is the smallest
published Byzantine algorithm, so the question was what to put around it.

## What a proposal is

Authorities see the network differently: one reaches a relay and another does not. Three ways to judge
a proposal were considered. Only the last was built.

1. *Each voter checks the changes against what it sees.* One disputed relay then sinks a whole
   proposal, and the proposer has to guess which one it was.
2. *Voters accept whatever they cannot refute.* That stays live, but a liar can then list or mark any
   relay that the others have not looked at yet.
3. *The proposal is a quorum of signed reports, and the entry is a function of them.* Validity no
   longer depends on the judge, which is what Tendermint's proof assumes. Each observation still
   counts, through the report.

A wish needs a whole quorum, 3 of 4. With 2 of 4 an even split would flip a relay up and down for
ever, and a liar plus one bad route could mark it down. The price is that with one authority dead, the
other three must all reach a relay to list it. Time is the median clock, so a wrong one costs nothing.

Entries hold results (a relay's whole line), not requests. Followers apply them without any policy, so
the rules for colours, weights and probation can change by upgrading authorities alone.

## Lost disks

Tendermint treats forgetting as a Byzantine fault, so one wipe would use up all that four authorities
tolerate. "Catch up, then vote" does not fix that: the forgotten vote is at the height that is still
open, which is exactly where catching up ends.

- The first idea was to wait for an entry that contains a fresh nonce of one's own. It is safe, but it
  never ends if two are wiped, or if there is one authority.
- The second was to ask everyone for their lock and adopt the highest. Working it through gave a race:
  a colleague answers "no lock", and then a late prevote lets it precommit in the same old round.
- What was built: votes *against* are always safe, so a wiped authority keeps casting them and rounds
  keep turning. It votes for entries once every colleague has freshly reported a lower height, or has
  left the rounds in which it could have voted.

A rolled-back disk cannot be told from a good one. Treating every restart as a wipe would stop the
network whenever one authority restarts while another is away, so an old disk counts as the one fault.
One wiped and another gone for good is two faults, and stops the chain until an operator vouches.

Relays hold the chain too, so a restarted authority listens for 3 s and takes a newer roster from any
of them. The end-to-end tests wipe one of one and four of four, and the same chain goes on.

## The simulation

It runs the production `Council`. A liar is two processes with one key, and also tells each honest
authority that it votes the same way. A fork is counted as soon as two entries *could* be certified
with the liars' help, whether or not anyone adopts them.

The first version passed, and was nearly worthless: with the lock dropped from the disk it found no
fork in 100 s, about 1,700 schedules. Heights ended too soon for locks to matter, and the liars
politely proposed the backed value. Now half of the schedules cut one authority off from precommits,
and liars ignore what is backed. The first seed that shows each planted bug:

| Bug | Seed |
|---|---|
| No lock at all (source changed) | 6 |
| Any earlier prevotes release a lock (source changed) | 353 |
| A wiped authority votes at the open height (source changed) | 364 |
| It waits, but takes no lock (source changed) | 654 |
| The lock is not stored (kept as a test) | 54 |
| An empty disk is trusted (kept as a test) | 122 |
| Two liars of four (kept as a test) | 11 |
| A later round does not count as having voted (source changed) | Not caught in 3,000 |

The last is a rule for liveness. Either repeats hide it or the schedules lack the case.

Seeds 0 to 99,999 (`LH_SCHEDULES`, `LH_FIRST_SEED`) showed no fork and none got stuck: 347,622 entries,
2,849,182 votes for an entry after round 0, and 262,978 by authorities that had been wiped. It is a random
search and no proof. It does not change the set of authorities, which is tested on real sockets.

It found one real bug. A changed nonce made an authority repeat its messages, status included, so two
processes with one key set off a storm that never ended. Prompted repeats are now paced.

With real Ed25519 a schedule took about 80 ms, and with a hash in its place 14 ms, so the simulation
links a stand-in. Signatures are tested apart, by changing every byte of an update.
