# A second reading: pins, forks, handshakes and `run`

The classes, trunks, hybrid keys and `run` were each tested by whoever wrote them. This is a reading of that code
by a model that wrote none of it, against the design's fixed rules and the libraries' manuals. It is no audit.

## Found and mended

Each test was seen to fail before its fix.

| Fault | How it showed | Now |
|---|---|---|
| **A guard could mark a circuit through an honest vanguard.** It passed a fork on, and said that it had refused it. The origin sent the same `Create` again, so a middle or a rendezvous point saw one ephemeral key twice, which never happens otherwise | `RefusalTest.AGuardThatRefusesAForkAndPassesItOn*`: the later hop got the same bytes twice | A hop beyond the refuser's neighbour gets a new handshake. A rendezvous circuit closes after the pause, since its cookie cannot change |
| **A pinned third hop could ask for the guard's subnet.** It was passed over when related to the guard, and a relay keeps its class when it moves | `PathTest.AThirdHopCannotTell*`: 103 stems of 800 elsewhere, 0 in the guard's subnet | Only the hop before counts, which it sees anyway |
| **Root could leave `run`** if `run` had inheritable capabilities. The bounding set does not limit those | `test_root_cannot_leave_by_capabilities_that_it_inherits`: `umount -l /run` worked | They are cleared |
| **One SOCKS identity could reach what another had resolved.** `RESOLVE` numbered services from 10.192.0.1 for a whole user, so a page could try those, and link two identities at its own service | `Socks.AResolvedAddressLeadsNowhere*` | A number is good only for the credentials that got it |
| A proxy on a Unix socket took every caller for its owner, so opening the file to others lent them the keys | `test_only_those_whom_the_owner_allows_use_its_keys` | It asks the kernel who called |
| ML-KEM's coins were given through `ikme`, which OpenSSL's manual allows only in tests. They were random, so nothing was exposed | `Kem.TheLibraryDrawsItsOwnCoins` | The library draws them |

The first has a price: a guard that honestly refuses a rendezvous circuit now costs a new fork to another relay, or an
attempt. Keeping the retry and changing only the handshake was rejected, since the cookie marks just the case that
matters, a guard with a service's rendezvous point. The second lets one declared operator be guard and third hop. One who
wanted that would not declare it. My first guess was that any relay could claim the guard's family, but that needs its
secret name. A subnet only needs a rented machine.

### Later pins named the guard by elimination

The classes made visible hops independent of the pins. But a middle sees the pin before it, and vanguards and third hops
avoided the guards, or fell back on any but the one in use. So the relay that never came was the guard, as on 0.1.0, only slower.
Relays still in doubt after 89 days of watching, as the mean of 20 hosts (`PathTest.MonthsOfWatching*`, equal weights):

| Pinnable relays | Vanguards, before | Now | Third hops, before | Now |
|---|---|---|---|---|
| 8, with which a network opens | 1.35 | 4.15 | **1** | 4.15 |
| 16 | 6.35 | 8.15 | **1** | 8.75 |
| 60 | 38 | 41 | 6.15 | 31 |

| Option | Verdict |
|---|---|
| Say so in the threat model | My first choice, until I worked out the small networks. The newsroom guide pins a third hop |
| Draw later pins with no regard to the guards | Worse. The guard in use cannot stand twice on a path, so it alone never shows |
| Let it stand twice, as Tor does | The path is then short, and one relay sees the address and the middle |
| Later pins from a secret half, and guards from anywhere | A new guard that was seen before is missed from then on |
| **A secret split: guards from one half, later pins from the other** | Chosen. A visitor gains one bit |

Each origin has its own split, so load still goes by weight, though less exactly among few relays. Guards from 0.1.0 may lie in
the shown half; they are passed over, and look like the hidden ones. In a network of 8, the four third hops are the vanguards.

## Found, and left in the threat model

| What | Why it stays |
|---|---|
| Three rendezvous points do not hide a client's vanguards: each introduction has a new middle. On the mock network, a service that stalls or refuses got 45 to 48 circuits from a visit, and one that says *busy* 44 to 47 | The attempts are what carries a visit through dead relays. Reusing three middles would let one bad middle fail a third of them |
| A host has one limit on joins, and one on publications, for both colours, against rule 3 | They stand for the host's own processor and line, which both colours share |
| Inside `run`, `/proc/1/net` shows the machine's addresses | Hiding it takes a PID namespace, and files in `/etc` show them too. The guide says so |

Two more were reasoned, and are too slight for a rule. A middle with no class may become pinnable, and be drawn as a guard
while an old circuit still crosses it. And a guard that refuses over 256 forks in a row, under a flood, makes the next
one end the vanguard's trunk. That moves no pin.

## Read, with nothing found

- **Forks.** The schedule is the study's. Each key has its position, step and salt, and a retry takes new steps. A step is
  taken on arrival, and only from the trunk's own link or neighbour. Spent and skipped steps are overwritten, and hash
  states are wiped. Only a vanguard's trunk is in a client's stem, and it goes to one visit.
- **Hybrid handshakes.** The tokens are in the `hfs` draft's order, and the second field under one key has nonce 1. No message
  names a suite, and a position's suite is fixed. The modulus check runs before the payload is read, so the abort in `accept`
  cannot be reached. A guard's classical reply carries the hybrid link's transcript.
- **Dialling.** An origin dials in four places: a circuit's guard, two kinds of probe, and the roster's follower. Only the last
  can name another relay, before it has guards or after its seclusion.
- **Keys of a client.** A stranger cannot name another user in a door's request. A socket that is closed, or in another
  namespace, counts as an unknown user. Each user has sessions and descriptors of their own.
- **Ends in `run`.** A write that uses up a reset is remembered, and no empty write reaches the framing, where it would be an end.

## The hello that rides, and the diet

The ride was read before it reached the main line, and again after its author had mended these. They were found by reading, and not run.

| Fault | Now |
|---|---|
| **Early data could reach two backends.** A seat point's key is the period's, so two processes of one service can both read a hello. With a rendezvous point's help, one got the early request, while the client took the other's greeting and sent it again | The greeting names the process whose early key was used |
| One drawn leeway served both edges of a hello's life, so their mean was the host's exact time | Two are drawn |
| A question that crossed the seat's reply reached the seat without the middle's layer | None follows a ride until it is answered |

Its Noise is right: the ephemeral key goes into the cipher's key, as a pre-shared key requires, and no greeting is taken until a descriptor has named the static key.

The diet was read as far as notices in a frame's trailer, the vanguard's pulse, standing orders for the roster, and quicker starts. Notices stay on
one link, a channel's end cannot pass its last cells, and a pulse goes from a vanguard to the origin only. None of those touches a stream's end.

## Bridges, proxies and files

These came last: the ways in from a network that blocks, `share` and `receive`, and the HTTP parser's wrapper. Each test was seen to
fail before its fix.

| Fault | How it showed | Now |
|---|---|---|
| **A stranger could take the middle hops' turns.** Any identity may claim position 1 at a pinnable relay, and position picked the lane: 16 turns to a first hop's 2, and shared with visits that guards had let in | `SwitchboardTest.AStrangerGainsNoTurns*`: 40 of a stranger's 40 handshakes were served before a listed neighbour's 40 were done | 4 are. An unlisted neighbour waits as a first hop |
| **`share . --state state` offered its own guards** to every visitor | `test_a_share_does_not_offer_its_own_guards` | It does not start |
| **Part of a file was stored as the whole,** if it came with `Content-Range`, as from `curl -C 4 -T`. A body with no length became an empty file. Both were "Received" | `test_part_of_a_file_is_not_kept_as_the_whole` | 400 and 411 |
| Empty files could use up a disk's inodes, since only bytes were counted | `test_empty_files_cannot_use_up_the_disks_table` | 4,096 are spared |
| A form's boundary could have 64 KiB, which was copied and searched for each chunk of one byte | `test_a_forms_boundary_has_70_bytes_at_most` | 70, as in RFC 2046 |
| Pausing the process cut its transfers, since a socket with a time limit then gives `EINTR` | `test_an_upload_outlasts_a_pause` | The call is made again |

The first has a price, which was not measured: in an overload a bridge's users are refused as first hops twice, at the bridge and at the
vanguard. A lane of their own would be open to the same strangers.

Left in the threat model and the guide: a bridge asks any relay for the roster while the authorities fail, the settings are not stored,
one visitor can hold all 128 connections, a 507 tells how much of the disk is free, and a resumed download does not notice a changed file.
Too slight for those: a transport that is started again has no time limit for getting ready, and the time that an upload takes
to be named grows with the copies of that name.

Nothing was found in these:

- **Dialling.** A link is dialled in one place, which takes the route, and a route with a proxy or bridges has no direct branch. The one name
  that the settings resolve is the proxy's. A transport that does not confirm the proxy is refused at each start.
- **Paths.** A bridge takes only position 0 and passes on only to pinnable relays. Its colour is checked against its key, and a path is as long as without it.
- **Bounds.** A SOCKS reply has 262 bytes at most, an HTTP reply 64 KiB, a transport's line 32 KiB, a bridge's arguments 510 bytes, and a file 256 fallbacks.
- **Files.** Each part of a shared path is checked without following links, and no upload replaces a file. Threads share only the progress
  counts, the log, the output and the loop's queue, each under a lock.
- **The HTTP proxy.** It goes on past one response only if both sides asked for a WebSocket and the status is 101.

## The replaced fault tests

| Test | As strict as on 0.1.0? | Done |
|---|---|---|
| Tampering on every new circuit | No. No byte came before the reset, and a backend that was never told would have passed | 10 kB arrive first each way, and the backend must see the reset. A second test tampers late on every circuit |
| Six circuits in ten minutes | No. It bounded a total, so an allowance that grew while idle would have passed. The bound itself is looser on purpose: 12, then one in 10 s | It holds in every span, after an idle hour, with the figures written out |
| `ResumesAreLimitedAtTheHostToo` | It may go. A resume costs an introduction, as a new session does, so its limit bounded nothing. But the real bound had no test | `ReceptionTest.AHelloForcesThreeCircuitsAtMost*` |
| `StreamsLeaveTheHostSomeDescriptors` | Yes, in `test_a_host_out_of_files_is_busy`, on real processes. That now waits for reserved room to lapse, but still allows only *served* or *busy*, and must end with all busy | |
| The authorities' simulation | The old ordeal calls no operators, as before. With too many copies they always came, and so would have hidden any stall | They come only after quorums have precommitted two entries at a height, or prevoted two in a round. 6,000 schedules pass, with 799 forks |
| Guards after an upgrade | Nearly. A guard that became visible must go, but the check was empty if all did | One that was in use must stay |
| The directory's rules in the rig | Stricter. The allowances for a new client's time are gone, and seats that stay unsure no longer excuse a fetch | |

I first asked the late tampering to deliver every byte. An upload was reset after 45 s instead, with no wrong byte. That is
allowed, so the test now takes a download, which must be whole or reset. The likely cause is that a client which resumes sends
from its last acknowledgement at once, so a circuit that dies at its 60th cell brings the host nothing new.

**A publish in one round is sound.** The second round was to catch a seat that answered, lost its disk, and copied others that
did not yet have the descriptor. Such a seat now copies at a later generation. Its source answers only at its own generation,
which never falls while it is sure. So the source's word for the acknowledgement came before the copy, and after its write
was on the disk. A source that was behind has had to rejoin, which is the same case again. A forwarded word is of the
forwarder's generation too. What this leaves is the relay that runs twice, which the promises state.
