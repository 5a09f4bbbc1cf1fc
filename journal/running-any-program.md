# A network with nothing but Lanternhouse in it

## The problem

Debian's Postfix behind `25 = "127.0.0.1:25"` took every visitor for a local user, relayed a stranger's
mail to a server outside, and so showed the host's real address. It and Prosody also sent each peer's
address to DNS. A forward for each peer worked, but needed a list of peers.

## Catching a connection to any port

A name resolves to a made-up IPv4 address, and a connection to any port of it must reach our process.

| Option | Why not, or why |
|---|---|
| A preloaded library, as torsocks has | Static programs pass it by |
| A TUN device and a TCP stack of our own, or a rewriter of packets | Every packet crosses user space twice, and it is much code for plumbing |
| Trapping `connect` with seccomp, and listening on that port just in time | Postfix listens on `0.0.0.0:25` and dials port 25, so the two clash. It also needs `no_new_privs`, which breaks `postdrop` |
| **nftables' `redirect`, and `SO_ORIGINAL_DST`** | Four lines, which work in a user namespace. The kernel's own TCP carries it all |

Only the last was built. It runs `ip` and `nft`, since libnftnl's licence would bind the whole program.

Its price is that `connect` succeeds before the visit has. Holding the SYN in a netfilter queue would
cure that, but the program could then not send its request until the service had answered. As it is,
the request follows the destination into the client at once.

A first version had a default route, and a filter that rejected the rest. A connection to a foreign
address then hung until its time limit, instead of failing. Now there is no such route, and a policy
rule gives one to DNS alone. Any name server's address works, because Postfix keeps its own copy of
`resolv.conf` in its chroot.

## Names

The first resolver used ldns. Its static archive pulls in DNSSEC code that calls OpenSSL's deprecated
interfaces, which our build of OpenSSL leaves out. The C library's `ns_initparse` reads the question,
and the reply is that question and one fixed record.

An address is not given to another service while a cache might hold it, or mail would go to the wrong
one. So they are counted off from four million, and the table forgets without reusing.

A network namespace does not hide Unix sockets that have a path. nscd, systemd-resolved, Avahi and D-Bus
would each look a name up outside. A list of sockets to hide misses the next such daemon, and one that
starts later, so `/run` is emptied and the operator lists what to keep.

The function that mounted those was named `bind`, and its arguments were in `std`. So the call went to
`std::bind`, which compiled and did nothing. Names still resolved, through the redirect, and only the test
of `--keep` noticed. The tests now read the mounted files too.

## Visitors

A Unix socket cannot carry a reset, or say which session a connection belongs to. So `--publish` also
takes a loopback port, and the guide uses that. The host dials each session from its own `127.x.y.z`,
which `run` maps into `100.64.0.0/10`. That range is routed as local, but is on no interface: Postfix can
trust its interfaces' subnets. A public range would have looked more foreign, but would blame real
addresses in logs and ban lists.

`run` listens outside only while the program does inside. Otherwise the host would tell visitors that
the port is open, and then reset them.

## Whose keys

A client asks the kernel who holds the other end of each connection. A socket that is already closed may
be reported as root's, so one with no inode counts as a stranger's. `connect --listen` passes on who
called it, or it would lend its owner's keys to every user.

## Figures

`scripts/rig yardstick lanternhouse inside`, once, on 32 cores under a load of over 100. Medians, with
curl in turns.

| | SOCKS | `run` |
|---|---|---|
| Cold first byte at 50 ms | 0.959 s | 0.808 s |
| The same with no delay | 20.4 ms | 22.5 ms |
| One stream | 105 MB/s | 104 MB/s |

`run` was quicker on real links, which we put down to its request not waiting for a reply. That lead was gone in
[later runs](earlier-figures.md#from-inside-run) on a quiet machine, with the hello in the lookup.
