# Corner cases of the commands

These hold in 0.5.0. They were [moved out of the manual](manual.md), since few users meet them.

## All daemons

- A daemon raises its limit of open files to the hard one. A client or host keeps 32 files and an eighth of the rest from streams, so that it can still reach its guards, refuse with an error, and answer `status`.
  A host gives the last tenth only to sessions that have no other stream. One that runs out logs that once a minute. A client with no file left even to refuse with resets the connection.
- No daemon waits for a reader of its output or log: past 4 MiB unread, lines are dropped and counted.
- A name in an address is resolved at the start, to IPv4 if it has both. A relay's `--advertise` is looked up again every 10 s, and a backend's whenever none of its addresses answers.
  A name that does not resolve (except a backend's), or a `--source` that the machine lacks, exits 1 and not 2, so that systemd tries again.
- Rates are also written `10MBps`, `80Mb/s` and `80Mbps`. A bare port is on 127.0.0.1. In `vote set most_weight`, a bare number is kB/s, and a time with no zone is UTC.
- A daemon that root starts refuses a folder that another user's daemon has used. `--bridge` cannot go with `--source`. `browse` starts no client of its own in a folder that remembers a route.
- `status` without `--state` asks the one daemon that runs in a default folder, or else in `/var/lib/lanternhouse`. `network status` asks the first of an authority, relay, bridge, host and client.
- A host tries a write for each `status`, and is unwell if its disk refuses or has hung for 30 s. Daemons log each trouble that lasts 5 to 10 s, and its end.
- The commands repeat a request that gets `being_replaced` for 60 s. `rejoin` exits 1 if nobody answers in 50 s. On the control socket, `network changed` is `network-changed`.

## Hosts

- `addresses/NAME` is emptied when its service is removed. A second SIGTERM ends the drain at once. `--loops` is 8 at most.
- `--pin-third-hop` also makes vanguards last 30 to 60 days. Signing keys last 20,000 periods at most. `service add --key` refuses a key that the ledger beside it has retired or superseded.
- A service's `status` also has `private`, `clients`, `seat_points`, `generation`, `warning`, `trouble`, `acknowledged_by`, each period's last in `acknowledgements`, `toll` while it works for space, and `checking` until its backends have been looked at.
  Its `instance` is new at each start, unless it keeps its points. A standby is healthy while it hears the host that serves, and so is a retired service.
- Metrics leave ephemeral services out. While a try is told `busy` every 2 s or more often, `status` says that the service is overloaded.
- Sessions take turns at a backend that is behind. One on another machine gets five dials at a time, since its kernel may forget callers that arrive together at a nearly full backlog.
  A library's listener has room for 1,024 waiting streams and 65,536 open ones, whatever the limit on open files.

## Clients

- A `unix:` listener is refused if a file or a live socket is at its path. The client counts `RESOLVE`'s addresses in its state folder, and gives no new one if it cannot write there.
- A client key has 72 hexadecimal digits, of which the last 8 check the others. After `--forget`, new streams get no session that the key opened. Inside `run`, every caller's user is known.
- A connection to `connect --listen` waits up to 30 s for a client. `--quick-connect` applies only if the last connection to that port worked.
- An unconfined browser's profile is in `$XDG_RUNTIME_DIR` or `/dev/shm`, and if `browse` is killed the next one removes it. Its settings turn off DNS, WebRTC's direct routes, searching and WebGL. `--log-level debug` shows the browser's own messages.
- SOCKS `BIND` and `UDP ASSOCIATE` get `07`, and an unknown type of address `08`. Bytes sent before the reply are kept, and so is a half-close. The handshake must be complete within 30 s.
- A byte that is sent as urgent arrives in line.
- `not_found` takes 10 round trips, and not 5, in a period's first 30 minutes. A visit that is served in a surge may first have waited 7 s for its turn.
- `rendezvous_failed` also covers a request that was sent early and whose host was then lost, or whose client was put to sleep. A visit needs the word of two directories, and `fetch` that of a quorum.

## The HTTP proxy

- Anything but `CONNECT` and a request for an `http://` URL, or a head of over 64 KiB, gets 400.
- Each request has a stream of its own, and is marked `Connection: close`. Whatever a service sends after its response is dropped. The session stays open.
- The application's connection is kept for 5 minutes if it asks for `keep-alive`, in `Connection` or `Proxy-Connection`, and the response has one plain `Content-Length` or is chunked.
  Its next request may be for any address. Otherwise it is closed after the response, as it is if the next request comes before that has ended.
- A lost request gets `in_doubt`, and not a reset, since browsers and curl would answer a reset by sending it again. Only a `GET` or `HEAD` on a connection that never asked to be kept is reset instead.
- A service may answer first and read the body afterwards, for as long as it likes. While 4,096 such requests are open, further ones get a minute.
  If it breaks off while the application is still sending, a success is followed by a reset. After any other answer the rest is discarded.
- `Host` is taken from the URL. `Proxy-*`, `Connection`, `Keep-Alive`, `TE`, `Upgrade` and `Lanternhouse-Error` are removed both ways, and so is each header that `Connection` names, except
  `Content-Length` and `Transfer-Encoding`. A WebSocket upgrade passes if both sides ask for it.
- A response is marked HTTP/1.1, and a repeated `Content-Length` goes on as one number. `Max-Forwards` on `TRACE` and `OPTIONS` is counted down, and at 0 gets a 501 `not_forwarded`.
- A response that has both `Transfer-Encoding` and `Content-Length`, or `Lanternhouse-Error` as a trailer, is a `bad_response` too. If some of it has been passed on, the connection is reset. So it is for such a request.
- An application that half-closes before the stream is open is taken to have hung up.

## `run`

- What the program leaves running gets SIGTERM when `run` ends, and SIGKILL 5 s later. `TCP_DEFER_ACCEPT` has no effect inside.
- Only root's program has the same process ids inside as outside. Root keeps its power over files and users, and no other.
- Where a mount covers a part of `/proc`, as in some containers, the program's `/proc` has only `cpuinfo`, `meminfo` and `sys`.
- A signal ends the wait for delivery, unless `run` was started with that signal ignored. If the program has failed, `run` waits 60 s at most. Otherwise it exits 121 an hour after the client has taken the last byte.
- A published port has a backlog of half the server's, and at least 64. It is closed while the server has accepted nobody for a minute.
- If a visitor's host takes no more of an answer for 60 s, `run` leaves the rest for the client to send, and exits 121. The client keeps 256 MiB of such answers, and then drops first those whose visitors have stopped.
  If it cannot take one, as with `--until-unused`, the visitor is cut off and `run` exits 1. If a process inside still holds the connection, a reset follows what it has sent.
- If a service goes on sending to a program that has closed, `run` drops that. Past 1 MiB of it, `run` waits 30 s at most for the receipt.
- `--publish` to a Unix socket gives each connection its own address. It carries no reset from the program, and none to a program that has ended its own direction.

An answer is no receipt. These are all of `run`'s doubts:

- Bytes that are unconfirmed when a connection is reset while the program has it open, since it may have noticed and sent them again. They are a loss if the service had already ended its direction.
- What was lost before a SIGTERM ended the program, so that a server's stop is no failure.
- A last TLS 1.3 record that is not read within 5 s, and may be either the closing alert or two bytes of data.
- A request that met the service's close, if the same bytes then reach it on another connection, or under TLS a request of the same size or any new connection does.
- All bytes were read, but the stream broke before the program's end was confirmed, and the service had not ended.
- The program closed with `SO_LINGER` 0, and its kernel does not show that it had sent everything.
- The program closed with an answer unread, and the kernel dropped its notice of how much it had written. That takes thousands of closes while `run` stands still, or a kernel without `nf_conntrack_netlink` and two connections with one source port.
- The host cannot see the reading: its backend is in another network namespace or on another machine; or closes with `SO_LINGER` 0 before the host has looked;
  or starts to read over 2 s after the visitor's end, ends its own direction before the host has looked, and keeps its socket for 5 s more.

## Relays and authorities

- A visible relay keeps 1% of its `--quota` back, and 1% more for each later day of the 31. When it has used the rest, it closes its port until a day with room begins, in UTC.
  Any other relay stays, and warns with 99% used. The file `traffic` has the bytes of each day since 1970.
- A relay copies what its arcs have acknowledged while it holds under twice its `--storage`. `--contact` takes 100 ASCII characters. On a network with only IPv6, `[::]:PORT` stands for the learned address.
- `authority init` refuses a folder that has voted but lost its key: restore `keys/`, or delete `votes`. A real network also needs 8 unrelated relays in each class to open.
- `network fallbacks` takes pinnable relays that are up, the longest listed first, with half the places kept for those on port 443.
- `vote family` is refused if it would leave a colour with no guard, or too few unrelated directories for a ring. `admit approved` is refused until as many are approved and up as the network needed to open.
- Without `--force`, `recovery draft` refuses until over half of the relays have been heard and none claims a newer head; if relays are over 256 entries past the `--from` file, or on a branch without its last handover; and if the authority has no roster.
  `recovery sign` refuses a draft that would lose an entry, unless the roster has forked. If it cannot write the file after signing, sign again.
- With `--json`, `recovery draft` gives `epoch`, `height`, `head`, `needed`, `relays_heard` and `relays_up`. `recovery sign` gives the first four, `signatures`, `recovered`, and `written: false` if the file could not be written.
- In `network status --json`, a relay has `id`, `addresses`, `up`, `version`, `capabilities`, `class`, `colour`, `family`, `roles`, and in kB/s `weight`, `declared` and `measured`. A ring has `period`, `seed`, `members` and `removed`.
  `capabilities` gives shares of the weight. There are also `epoch`, `head`, `quorum`, `admits`, `barred`, `approved`, `cut_off`, and at an authority `capacity`, `load` and `relays_measured`.
- `testnet status --json` lists `nodes`, each with `name`, `role`, `id`, `pid`, `up`, `listen`, `state` and `log`. A period is at least a minute. Authorities make no test visits with `LANTERNHOUSE_MEASURE=0`.

## Names

- Subdomains may also have underscores and any hyphens. One word cannot be both a name and a label.
- If the disk refuses a change, the command fails, and the change holds while the client keeps trying to store it. Interrupting `name follow` before the list has come calls it off.
- With `--json`, `name add` gives `name` and `address`; `follow` gives `label`, `address`, `serial` and `count`; `remove` and `unfollow` give `removed` and `unfollowed`; `refresh` gives `lists`; and `list` gives `names` and `lists`, each with `trouble` if its last fetch failed.
- Inside `run`, if the client cannot tell whether it knows a name, the lookup fails as temporary: at once if it sleeps, and otherwise after 20 s.
- A list's names give `timeout` while the client cannot reach the network to confirm it. An outage or a sleep begins that fetch again. `name sign` notes its serial in `DIR/SERVICE.serial`.
- A window of `browse` opens the other names of its list by their addresses, since a browser would let them share cookies.

## Health checks, loops and units

- The probe has the service's address as `Host`, and comes after the port's PROXY and CLIENT lines. `/healthz` is 200 on a standby that is ready.
- A backend counts as serving if its program reads or sends for any port, service or loop that leads to its address. What its kernel acknowledges does not count.
- New streams wait after one bad answer, or 3 s without one. Idle connections are closed after a second bad answer, or those 3 s.
- Without `--health`, a backend whose workers all compute is unwell after 60 s, as is one on another machine whose backlog is full.
- A private host's first request after a quiet minute takes 8 link round trips longer.
- Further loops take up a service once it is reachable, and finish its streams when a reload unshares it. They never give way to each other. `status` adds up their counts, and health is that of the first.
- `systemd-analyze security` rates each daemon's unit under 2, and `lanternhouse-run@` under 6. `systemctl stop` waits for the host's `drain`, however long, and for any replaced process.
- Keys that a command makes for root in a daemon's folder are given to the daemon's user.

## `share`, `receive` and bridges

- Under a file's plain name, `curl -C -`, `wget -c`, `aria2c -c` and lftp's `get -c` get 412, as does any unknown program that asks for the rest or the last part. They say only how much they hold, so with other servers they join an older copy's part to the new file, and exit 0.
  `aria2c -c` over a copy of the full size checks it, so its first request waits while `share` reads the file twice, and it gets one connection. The version's ETag serves as its link does.
- On a file system other than ext4, XFS and Btrfs, a write through `mmap` may leave no time stamp, so each refresh makes `share` read again what it has sent.
- `receive` answers 400 to a part of a file, 411 with no length, 415 to a coded upload, a nested form or a message that is not UTF-8, 413 to a message over 1 MB, 501 to another method than `PUT` or `POST`, and 500 if it cannot write.
  A message's lines end in LF. Where the disk reports no size, free memory counts instead. A file from the form has the attribute `user.part`, by which a repeat is known.
- Both commands take 128 visitors, and 128 connections beyond each one's first. A visitor who has yet to ask for anything gives up its place. A session with as many connections as are still free waits its turn, and gets 503 after 5 s.
- A bridge's last line is in `keys/line`. A backup from 0.4.0 has none. A file that the transport program removes is kept in `keys/transport-removed/`.
- After a seizure with only one host left, stopping it and restoring `NAME.clients` and `NAME.revoked` from before undoes the thief's revocations too.
