# A roster that outlives its release

## The problem

Both upgrades so far needed one window. The roster was one cause in four ways. Three version bytes were tested for equality. Its digest covers the whole
state, so a node that dropped an unknown field got another digest. No parameter could change after founding. And a header of a later version failed
verification, so a node that was too old said that `network.toml` was wrong.

## Authorities of two releases

Each authority works the entry out from the reports, and signs only its own result. So any new rule can split the signatures, and two against two stop the roster.

| A new rule applies | Outcome |
|---|---|
| When the proposer uses it, and the others sign what they cannot check | One authority could then change the roster. Rejected |
| From a voted time | The first guess. A quorum has the rule when the vote is carried, but may go back before the time. Two of four that do so stop the roster, and so does one, if another crashes |
| From that time, if a quorum of the value's reports ask for it | Chosen. With fewer, every release makes the old entry. With a quorum, the old ones are not needed, and catch up as after any missed height |

The third is how wishes already work, so it needed only extensions in a report. Unknown kinds of wish were weighed instead. But wishes must be in ascending
order, field by field, and a release that sees only their bytes would order them differently and call the report invalid.

For the same reason an entry does not judge a parameter's bounds: a release that knows the key would leave out what an older one carried.
The voter checks them, and every reader clamps, so even a lying quorum cannot pass them.

## What can be voted

| Key | Bound | Why |
|---|---|---|
| `most_weight` | At least 1,000 kB/s | Where all relays weigh less, any is fast enough to be a guard |
| `probation` | At least the network file's | Users rely on that figure |
| `settling`, `period`, `k` | Not votable | A shorter delay shows a guard. The others change rings under stored descriptors |

A relay that declares no bandwidth weighed a fifth of the cap. Left so, a cap of 10 Gbit/s would have given each 250 MB/s, and the lowest cap would have
put them under a guard's least weight. It is now a fifth of the network file's cap.

A time must be `settling` after its entry, and is fixed once it is that near. Otherwise a guard that delayed the entry would choose when its users switch.
At first a time that was too early was raised. But a requirement that had been held back past its date would then have shut users out at five minutes' notice, so now the vote lapses.
"In ten minutes" cannot be voted, since each operator would compute another time. `soon` takes its place.

## A required set

It was first one mask, in force at once. But a client that stops when an entry reaches it shows the far side when that was. One time for each capability
avoids that, and gives users a date to upgrade by.

| A relay that lacks one is | Outcome |
|---|---|
| Marked down | Its users draw new guards after an hour, so the vote moves guards |
| Marked down only if it is not pinnable | Up to a tenth of the seats go at one moment |
| Listed with weight 0 | Chosen. Pins and seats do not go by weight, and every new draw does |

Such a guard keeps its users until their pins expire or it is barred. So a release may drop old code for talking to a pin only some months after the requirement.

A client that is too old refuses new visits, since it would stand out, and may be missing bars. A host goes on: an outage at a known time would tell its release
just as well, and cost its visitors.

### When the vote counts

A relay with weight 0 leaves its share to those that have upgraded, and an attacker upgrades first. The vote was at first held back until 90% of each class's
drawing weight had the capability. A review found three ways past that, each now a test in `Requiring.*`.

| Case, with 20 relays in each pool | The first rule saw | What was left behind |
|---|---|---|
| Two heavy blue guards are old | 91% of the pinnable weight | 17% of the weight from which blue pins are drawn |
| Eight light visible relays are old | 99% | 40% of the seats, which do not go by weight |
| Ten old amber guards are down for one entry | 100% | Half of that colour, and `soon` cannot be taken back |

So each colour counts apart, and by number as well as by weight, with the relays that are down. The cost is that an old relay which has left holds the vote until it is dropped.

### Found in the same review

- An authority could hold two values for one key. Operators who changed a held `soon` to a date, or to `never`, still had `soon` carried. Replacing the first vote
  silently would hide whether that was in time, so the second is refused until the first is withdrawn.
- An authority that went back a release went on casting a vote that its command could not name. Now any key can be withdrawn by its number.
- A restart turned a withdrawal's "unknown" into "no such vote", while the next entry could still count it. It now stays unknown until an entry is made.
- A client that had been off said "upgrade" by a stored date, which may since have been put off. A date now counts once the node has an entry after which it
  could not change. A feature's start does not wait so, or each origin would switch when its entry came after an outage.
- One guard that named a later version in three dials turned the next outage into "upgrade", however much later. Its word now ends when it is out of reach too.
  Asking three different peers was rejected, since a user with one bridge would never be told.
- Relays with weight 0 counted as enough for the vanguards' half, though none can be drawn, so a newcomer to a small network had too few.

## A head that cannot be read

The header keeps its old layout up to version 3, and has extensions from 4. So old handovers, `history/` and recovery files decode unchanged.
A guard that is too old has no newer entry to give, and its users would have concluded that the authorities are down. So it passes on the signed head.
A follower that gets such a head rests for 30 to 60 minutes, or each of the old clients would fetch a snapshot every few seconds.

## Cost

A relay's line grows by 6 bytes, and a header by 4, of which 3 are the reserved tag. A change of the cap rewrites the line of each relay whose weight changes,
at most 512 in an entry. That is up to one snapshot for each follower. These figures are counted from the layouts; none of this was timed at scale.

## Tests

`LaterRelease.*`, `VotedParameters.*`, `test_votes.py` and `test_too_old.py`.
