# Instances: membership in place of an election

[The election](standby.md) kept one host's points in the descriptor. Everything that went wrong with it came from that:

- A standby had to find the first host's death by itself, set up points and publish, so it watched every service every 3 s, and visitors failed for 12 to 17 s. At SIGTERM 34 of 125 visits failed.
- Whoever outbid a host erased it. If the winner then died before telling the loser, the address was lost for half an hour. Contests, audits after quiet and "knock before you bid" each narrowed that, and none closed it.
- A client could not tell a restart from a take-over, and guessed it from a rank "just below". It reset streams when it guessed wrong.
- Two machines could not both work.

It had four roles, eight timers and 24 constants, and 19 files in [bugs/](bugs/) name its tests. [The protocol](../docs/protocol/instances.md) now lists every host in the descriptor.

## Decisions

Only the last row of each table was built. The others were weighed on paper.

### Who notices that the first host is gone

| Option | Why not |
|---|---|
| The standby knocks for each service every 3 s, as before | 0.4 of a core for 1,000 services, and visitors wait for it |
| A lower instance serves whoever comes | A visitor who hedges, or wants to, would reach a backend that keeps other state |
| It declines at once, checks, and the visitor asks again | One more attempt and pause for each visit that fails over |
| **It accepts the hello, holds it while it checks, and then joins or refuses** | Chosen |

It accepts first because a point takes a host that owes an answer for 1 s to be slow, and then narrows its window.

With visitors as the alarm, the watch is needed only for `status` and for a descriptor that sends visitors to the right host first. So a host's services share one knock a second for each colour. The old
objection to that, a host that dies with only one of the services, is now met by that service's first visitor. A silence lets four more services check at once. Waking all of them would let one flapping host cost a round of thousands.

### How an entry expires

The design said that a host edits only its own entry, and renews it before it expires.

| Option | Why not |
|---|---|
| A lease of minutes | Each renewal is a Put to seven seats. A standby with 3,000 services and a 15-minute lease would build 23 circuits a second |
| A lease to the period's end | Free, but visitors would try a dead host first for hours |
| The successor raises its own priority above the dead one | Among hosts that share, the first to notice would get all visitors until the rest had followed |
| The successor drops the dead one | That is the election's flaw again |
| **Whoever finds it silent sets its `expires`; the owner renews with a higher version** | Chosen. It is the suspicion of the SWIM protocol |

A healthy group then publishes nothing to stay listed. Visitors try a marked entry last, and so still find a host whose accuser has died.

### Who writes

All hosts at first. But a private descriptor opens only for the clients of the host that sealed it, so a restore drill from last month's backup would have locked this month's clients out.

| Option | Why not |
|---|---|
| Carry the clients' keys for the hosts | 192 clients need 9,984 bytes, and a descriptor has 7,749. A seized standby could also plant a client that outlives its keys |
| Make entries the same in each revision, and merge them unread | Anyone with the address sees when a client is added |
| Only the highest instance writes | Under a flood knocks are turned away, which is when a host is added |
| **Those that serve write, and list those that stand by** | Chosen |

So `allow` is still run on each host, as before. That was not enough for hosts that share: a model tester added one with an older list, and its descriptors shut a client out of both. A warning in `status` was built first, and cures nothing.
Now the host with fewer clients counts as unwell until it has them. While `allow` goes round, one host serves alone.

Writers that agree must stop outbidding each other, since a seat refuses any Put at the count that it holds. A publisher that is shown a descriptor which says all that its own would now keeps that one published.

Sixteen that started at once still had not all been listed after 120 s in the simulator, and 161 publications. The first bid after a pause is stale and always fails, so each failure only earned a longer pause. And a host told its siblings nothing
until it was listed, so each had to win alone. Now every other bid is prompt, and hosts that share send each other their entries at once.

### What a knock is

It was a hello that resumed no session, with a secret id. That has room for about 60 bytes, and costs a key encapsulation. It is now a box under a key of the period, of a hello's size, and carries the sender's whole
entry and 64 revocations. So no knock has to be followed by a lookup, and the five timers that audited after knocks are gone.

### Fitting in one cell

The small private descriptor was full. A client's entry had been a sealed pass of 32 bytes. It is now the pass under a pad, and four bytes to know it by, since the signature and the sealed list already protect it. That freed 72 bytes.
An instance takes 18 bytes where the old mark took 16, which is exactly what seven public points leave. A lone host that has revoked more than 10 clients has a large descriptor.
At first it stayed small and carried the newest. But a host whose standby is stopped is lone, and its descriptor is then the only carrier: a model tester got the eleventh back in.

### Telling a restart

A random id in the state folder, hashed with the service's key, gives four bytes of each instance's id. A run that finds its own folder's last run silent drops it, and a client then knows that its sessions are lost. `--replace` uses the same bytes to find whose place to take.

A copy of the folder had the same bytes at first. A model tester stalled the original for 4 s: the copy dropped it as its own last run, never knocked again, and both served. The id now takes in the file's inode, and an instance that has been heard beside
another run of its host is never dropped at once. What is left is a clone of a whole disk that starts while the original is cut off. The original's streams are then reset, and [the clone must look for it](bugs/replica/clone-passes-for-restart.md).

## What the random schedules found

The state machine has no clock or network, and `MembershipSchedules` runs five of them. All 29 end-to-end tests of standbys passed on the first build, and these were all still in it:

| Seed | What happened | Cure |
|---|---|---|
| 0 | A host that had found nobody began to serve, was shown another's descriptor, and went on serving until its knock was answered | One that is not yet listed goes back to looking |
| 3 | A standby stood by for another standby, and the host that served never heard of it | It looks again whenever its leader says that it does not serve |
| 146 | The same, when it had once found the real leader silent | It checks that one again too |
| 1,434 | Each of two hosts left a third's news to the other | News stays marked until this host has published it, or its sender does |
| 1,108 | Two hosts that had dropped each other ignored each other's entries for good | Dropped entries are not remembered, but for a host's own last run until it has published |

The last was a wrong guess: tombstones seemed needed, or an old descriptor would bring the dead back. It does, and one check drops them again.

The simulator's older test of a host that takes over and dies at once then failed, since the new host published before it knocked, so that visitors never lack a host. The first was found, but second. A host now announces itself before it publishes, and claims after.

A standby whose own line is out finds the first host silent, as one of the election's bugs had shown, so a routine check ends only on a point's word.

The model tester found three more. A crowd at a starved host held the standby's knocks in the queue for longer than a visitor's check, so visitors could move the service: `crowded` now counts as life. A host whose signing keys had run out could not open
knocks, and served its returning visitors for good: it now yields 30 s before. And the `clients` setting was compared only at a reload, so a key that was put back at a restart stayed out.

## Figures

Real processes, 24 relays on loopback, on six cores that other tests were using. One run each, with `python3 -m bench.standby`:

| 1,000 services | Election | Membership |
|---|---|---|
| Cores of the idle standby | 0.42 | 0.013 |
| Cores of the idle first host | 0.090 | 0.020 |
| From killing the first host until the standby has all, with no visitor | 27 s | 16 s |

What is left grows with the services, as on any host: three points each, and their probes. The knocks do not. In the simulator the first host answered 249 in two minutes for 20 services, and 240 for 150.
The two changes were not measured apart. Keeping points is what the new standby pays, and the shared pace is what it saves.

Sixteen hosts that start at once, in the simulator with 50 ms to each, all served after 3.3 s, or 4.1 s if private. A revocation reached all in 0.4 s.

A first host that was held to 2 to 7% of a core, under 120 to 200 visitors at once, lost its service to the standby in two runs of four before `crowded` counted, and in none of four after.

Eight overloaded hosts that shared sent 46 knocks a second between them in the simulator, since a knock that met busy was repeated at every point. One point's word now does for a host that shares.

[Several hosts](../docs/several-hosts.md) has what visitors see.

## Deleted

`Succession`, `Contest`, `OriginRivals`, the 64-bit rank and its bands, the audits after a contest, after quiet and after a short absence, the publisher's step back after giving way, and the client's guess from a rank.

Two later changes have their own entries: [a lease on the list of clients](revocation-leases.md), and [publishing for a host that cannot](bugs/replica/standby-idle-beside-unpublished-host.md).

## Not done

- A certificate's generation. It would change the signing seed, so knocks and private entries of a lower one already fail to open. `Siblings::read` and the lookup must then refuse a lower one's public entries, and `Siblings` must drop its cached keys.
- Cores as instances. They would share, with one `host` and several `start`s. A core that is found silent is dropped at once, as a last run is.
- A public descriptor with three hosts is large. Two points each would fit in one cell, and was not measured.
