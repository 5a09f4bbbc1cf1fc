# Sleep, and what an idle node costs

**Problem.** A node could not be silenced, and an idle host sent gigabytes a month.

## Sleep

| Option | |
|---|---|
| Destroy the role, and build it again | Not built. A client would let go of its proxy port, which another user could take, and added services would be lost |
| A flag that each timer's owner consults | Not built. There are over 150 timers |
| A second loop for the role, around the first | Not built. It is on every timer's path |
| **Stop the loop's clock, and cut the route** | The control socket uses only timers with no delay, so it goes on. The roles see a suspended machine, which they knew how to handle |

Links learn of the cut only at the wake, so nothing retries meanwhile. Merely letting timers run late would not do: someone who polled `status` would run down a host's
two-hour wait before it asks strangers for the roster.

We guessed that this blames no guard. It did, if the cut came during a guard's probe: two changes of network 1 ms apart moved a host to a standby in 3 of 9 tries.
The node now drops its probes when it cuts its own links, and the same nine tries moved none.

A stream's 16th resume within half a minute waits about 9 s, by the session's limit on resumes. That limit also bounds what a peer can force, so it stays.

From `wake` to a first byte at 50 ms a link, five of each:

| Relays; asleep for | A client's visit, s | A visit to a host, s |
|---|---|---|
| 24; 2 min | 1.38 to 1.43 | 1.68 to 1.69 |
| 96; 8 min | 1.42 to 1.64 | 1.61 to 2.60 |
| 24; 60 min | 1.44 to 1.58 | 1.62 to 2.40 |

## Idle

`idle-host`, seed 1, with 3,000 relays: cells in ten minutes on one node's own links. The report counts each link that a cell crosses, so all but the roster's are divided by
the path's length. A cell and its acknowledgement every ten minutes come to 4.75 MB a month.

| | Pulse | Roster | Points, and the rest | A month |
|---|---|---|---|---|
| A host, before | 300 | 158 | About 28 | 2.3 GB |
| A quiet host | 0 | 158 | About 30 | 0.9 GB |
| A client | | 28 | 1 | 135 MB |

A quiet host needs no pulse, since the guard sends it the time every 20 s anyway. On five seeds it left a silent guard after 16 to 26 s, and after a visit in 3 to 4 s.
A host that knows of another with its key never goes quiet: a standby may take over within seconds, and the first host must know that it was away.

| Wake-ups a second, on 24 relays | Client | Host |
|---|---|---|
| Before | 2.3 | 6.6 |
| Events are looked for only while somebody listens (on 96 relays) | 0.35 | 4.9 |
| And no pulse | 0.33 | 1.7 |

[The next entry](idle.md) has the floors, and what came of them.
