# What bounds each queue, and what ends it

## The problem

Several bugs were one mistake: work that had no limit, or that outlived whoever wanted it. So every container that a class keeps was listed, by a search of `src/`.
Those that a peer, an application or time can grow are below. The sessions, doors, proxies, control socket and backends were read whole. Elsewhere only the lines that add to a container or take from it were read, and its constants.
Containers that configuration or the roster sizes are left out. So is the retrying of circuits, lookups, publishing and standbys, which this check did not read.

## The table

| Where | What | Its bound | What ends it |
|---|---|---|---|
| Client | Connections in a handshake, kept, or reading a refusal | 8,192 a proxy, and the files. 32 KiB each | 30 s, 5 min or 5 s. The oldest gives way |
| | Connections that wait for a stream | 8,192 a proxy | 30 s, or a reset |
| | Streams | The files, of which [the last eighth is shared out](bugs/client/dead-uploads-fill-client.md). 256 a session | Their end, or a minute without a path |
| | Sessions | 8,192, shared out likewise, and 96 idle | 5 to 6 idle minutes |
| | Descriptors, offers, generations, floors | 1,024 or 65,536 | The least recently used goes |
| | Puzzles | One for each attempt | Its attempt |
| | Made-up addresses | 65,536 a user | The least recently used goes |
| | Answers of ended servers | 256 MiB, and the files | Delivery. Those that have stopped go first |
| | Waits for a list of names | What comes during one fetch | That fetch. A caller that leaves does not take its wait along |
| Session | Unread and unacknowledged bytes | 1 to 24 MiB a stream, and `--memory` in all | Reading, or eviction of the fullest |
| | Offered circuits, and streams that were reset | 8, and 256 | The oldest goes |
| | Asking for a new circuit | An allowance | 45 s |
| Host | Sessions | 65,536, and 4,096 idle a service | 15 idle minutes, or 50 s without a circuit |
| | Promised sessions, and reserved files | 65,536 each | About a minute, and 10 s |
| | Streams | The files, less a part for other services and sessions. 512 a session | Their end. One whose visitor has left, when its backend reads or closes |
| | Sessions of a removed service | Those that it had | The same, or the host's exit or replacement |
| | Dials, and their retries | One file each | 15 s, or a minute in which the backend takes nobody |
| | Introductions held by a standby | 1,024 a service | A decision, or their age |
| | A cap's debt for acknowledgements | 4 s | Time |
| | Probes | One a port | The port |
| Control socket | Connections | Half of the files, and at least 1,024 | A hang-up, which cancels their work |
| | Requests, and unread events | 64 of 64 KiB, and 1 MiB beyond one batch | The connection |
| `run`, forwards, `browse` | Passages | The files, shared out by service | Their end, or 30 s without a client |
| | Asking for a client, or for numbers | One question, with growing pauses | The command |
| | DNS questions | 1,024 for names, and 1,024 for numbers | An answer, or SERVFAIL |
| | Visitors of a published port | 16, and its backlog | A reset, or the server's end |
| | The wait after the program's end | | 60 s if it failed. Otherwise an hour after the client has the last byte |
| | Requests that may be repeated | 256 | The oldest goes |
| Relay | Trunks, meetings and errands | One for each channel, and 65,536 of those a link | Their channel. A trunk, an hour |
| | Registrations, and introductions for each | 20,000, and 4,096 waiting and 8,192 accepted | Their circuit, an answer, or their age |
| | Watchers of leases | 8,192 | A timer, or news |
| | Writes to the store, and exchanges with seats | 1,024, and 512 | The commit, and their channel |
| | Readers of the roster | One for each channel | 3 idle minutes |
| Authority | Relays that check in | Twice the most relays | 30 idle seconds |
| Drop | Visitors | 128 sessions, 128 further connections and 2,048 waiting | Their stream |

## What has no bound but its cause

None of these can be grown by the far side past what the operator has made, and each entry is under a few hundred bytes. They were left.

| What | It grows with |
|---|---|
| `Host::made_`, `HostControl::ending_` | The names of services whose keys were made, or that were ended while draining |
| `Keyring::changes_` | The services whose client key was changed |
| `Failover::histories_`, and the records of `PinHealth`, `PinLoad` and `PinChoice` | The pins that a process has had |

`drop::Versions::latest_` keeps an entry, which can be larger, for each path at which a shared file was fetched, even once the file has gone.

A request that a hung backend has not answered has no clock, since a reader may pause for any time. [One was tried](bugs/client/dead-uploads-fill-client.md), and lost messages. It counts against its own service.

## At ten times the load

Real processes on loopback, on three busy cores, one run each. One host and one client, with public services, one session for each, and three quiet streams a session. Traffic is both ways, by TCP's count, over 30 s.

| | 100 services | 1,000 services |
|---|---|---|
| Host, with no visitor | 20 MB, 16 files, 8.5 kB/s | 60 MB, 16 files, 9.5 kB/s |
| Host, with the streams open | 20 MB, 318 files, 29 kB/s | 69 MB, 3,018 files, 253 kB/s |
| Client, with the streams open | 15 MB, 316 files, 24 kB/s | 25 MB, 3,016 files, 522 kB/s |
| Host, 15 s after they closed | 20 MB, 16 files, 8.0 kB/s | 66 MB, 15 files, 25 kB/s |
| Client, 15 s after they closed | 15 MB, 16 files, 21 kB/s | 25 MB, 15 files, 7.9 kB/s |
| Host and client, with all opened a second time | 21 and 16 MB | 70 and 26 MB |

No stream was refused or reset. Files follow the streams, and all come back. Memory grows by about 45 kB a service, and by 10 kB for a session with its streams at either end.
A quiet session with a stream costs its host 250 B/s, which is a ping and its answer each 10 s.
The client's is 290 to 580 B/s, in six samples over five minutes, in which it made 3.3 further lookups for each session. Its memory levelled at 32 MB, and the host's at 75.
