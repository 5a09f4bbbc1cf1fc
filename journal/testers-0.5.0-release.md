# 0.5.0, tried as a user before its release

A model tester who wrote none of the code ran real processes in network namespaces, mostly with 50 ms on each link, and checked every byte.
The machine was busy throughout. *The start* is 35b04fb5, and *the final code* is 807072a3.

## Faults found

| Fault | At the start | On the final code |
|---|---|---|
| [One user's transfers failed another's visits](bugs/link/paced-transfer-starves-forks.md) at a guard limited to 160 kB/s | 99 of 722 were `overloaded`, in 5 runs of 6. With origins of 0.4.1, 101 of 456 failed | **Mostly fixed:** 22 of 1,535, in 3 runs of 13. A network of 0.4.1 fails 5 of 2,461, in 1 run of 20 |
| A host with `--loops 4` and `--bandwidth 100kB/s` was `busy` at one small visit a second | 49 of 50 | Fixed: none of 220, at one and four a second. With three loops and its cap full it sent 121 kB/s with TCP's headers, where one loop sent 104 at the start |
| [A longer route slows a transfer beside a chat](bugs/session/longer-route-beside-a-chat.md) | A quarter of 0.4.1's rate | Open |
| The guide said that a capped host takes 16 transfers | It takes about 6 at the least cap | The guide is corrected |

What is left of the first is untraced, and has no test: it comes in a minority of runs, and was measured only after the code was final.
To see it, limit 24 relays to 160 kB/s, and give two clients the same `guards` file. One runs three downloads and an upload, and the other makes a visit of 5 kB each second for two minutes.

## The upgrade

Four authorities, 20 relays, three hosts and four clients start on 0.4.1, with periods of 90 s. Two of the hosts, one a standby, have a public and a private service. One client is revoked, and one is never upgraded.
Each node in turn gets the new program, hosts by `--replace`. The authorities then vote `steady` in, and two more periods pass. The load is 11 visits a second and nine lasting streams.
A client's load pauses for its own restart, and a stream is opened again when either end's process is replaced.

| Code | Order | Failed visits | Broken streams | Slowest visit, s | Rollovers |
|---|---|---|---|---|---|
| Final | By role | 0 of 4,676 | 0 of 39 | 2.9 | 5 |
| Final | Random | 0 of 4,785 | 0 of 39 | 3.2 | 5 |
| Start | By role; random; random, with 8 relays left on 0.4.1 | 0 of 13,321 | 0 of 117 | 3.2 | 4; 5; 4 |

The revoked client was never served, no request arrived twice, and at the end the standby admitted the right clients. No relay had a bandwidth limit, so these runs could not show the first fault.
`test_upgrade.py` does not cover this: it goes from today's program to a mock of the next.

**Stored state.** `test_releases.py` passes on the final code for all five releases. Its archives hold no ledger, names or list of revocations, so 0.4.1 also wrote those live, with superseded keys and an added service's key.
All were the same after a start on the final code. That was not tried for the four earlier releases. An upgrade from 0.2.0 in the middle of a vote on a change remains a known issue.

**0.4.1's guides.** Its own tests of its guides, monitoring and recovery pass unchanged with the final programs, units and Python package: 67 of 67.
Its two chat programs, the one in C built with its header, talk through the new library. The steps that build against the installed package were not run.

## Earlier bugs' scripts

On the final code, each script for the losses and wrong answers of 0.4.1 exits 0, and so does each script for pages, with its control. Two had expected the old rules of revocation, and were rewritten:

- After a restored list, the first host serves on. The other's `reload` exits 1 and its `status` is unhealthy, each naming `revoke` and `allow`, until one is run.
- An `allow` after a `revoke` holds, or has warned that it could not ask, and then holds once it is repeated.

| Input | Its test | On real processes |
|---|---|---|
| A line falls from 50 to 2 Mbit/s: the next page in 3 s | `AVideoThatIsClosedOnASlowedLineHoldsNothingUp`, which allows 6 s | **2.4 to 3.2 s in ten runs, four of them over 3.** If the video goes on, an open stream waits 9.3 to 9.6 s |
| 16 downloads on 16 and 1 Mbit/s, and a connection in 10 s | It had none. Now `SixteenToAClientOnAThinLineLeaveRoomForAConnection`, which takes 16 s with 0.4.1's window | 4.1 and 3.0 s at most |
| A call beside a download grows by under 0.15 s | `ACall.*` | A chat's median grew by about 0.1 s at 8 Mbit/s, and **its p95 by 0.2 to 0.8** |
| A new address: streams go on in 2 s | `test_roaming.py`, which times nothing | 1.2 to 1.4 s, in 30 changes |
| The three that concern browsers | `test_browse_https_sites.py` | As expected |

## What held

All of this ran at the start, once each.

| Tried | Result |
|---|---|
| Three relays learn their addresses: a change, two in 8 s, one while stopped, one with an authority dead, one after 70 s offline | Listed again in 1 to 25 s, and no visit failed |
| 30% of all relays move, under origins of either release; half exchange addresses | No visit failed, and no pin was drawn |
| Every relay moves at once | The host stays offline, as when all its guards have left, and its `status` names `rejoin` |
| Caps of 50, 200 and 2,000 kB/s | It sent 53, 210 and 2,089 with TCP's headers. Uploads came at the cap, but with framing and visits it received 97 at 50, and 267 at 200 |
| A cap with a standby, a restart, sleep, a private service or bridges | No transfer was cut |
| `browse` with 80 pictures: both browsers, a backlog of 5, one worker, caps, a private service, a host that returns after the early meeting has failed | All were shown, and none was asked for twice |
| The packet savings beside 0.4.1: messages of 1 byte to 40 kB, with 2% loss, and behind a proxy that keeps Nagle's rule | Level, but that with no delay such a proxy held over a tenth of lone bytes for 40 ms |
| Late signals and marks, with half of 48 relays and of the origins on 0.4.1 | Only the two that stalled were marked, the one of 0.4.1 after over two minutes. None of 1,493 visits failed |
| A second guard and sleep: the first stalls, the second freezes, the address changes | No link while asleep, three relays dialled by each origin, and no visit failed |
| Stored points and a standby, in 12 states; and with rollovers, dead relays and changed settings, in 15 | The right host served |
| The window and a resume: guards die or freeze, and the address and line change | No byte was lost. This led to the third fault |
| Bridges of both releases are upgraded, killed and frozen, and the origins roam and sleep | None of 305 visits failed, the lines stayed, and nobody else was dialled |
| Full disks at an authority, three relays, two hosts and a client, over restarts and rollovers | None of 1,373 visits failed. `revoke` exited 1 and said why |
| A quota of 1 TB on every relay, filled by transfers | At most 322 kB/s of the 373 allowed. This led to the first fault |

Not tried: a relay that learns an IPv6 address or is behind address translation, a quota that runs out, Windows, forged descriptors, and a period of four hours.

From `docs/architecture.md` alone, the tester named `PinHealth`, `ClientRecord` and `Splice` as where a guard is judged, a client is revoked and a stream's end is decided. All three were right.
