# Keeping introduction points

## The problem

With 5% of relays leaving each hour, a circuit of four relays breaks four times as often as the point
at its end dies. If each break meant a new point, it would also mean a new descriptor at five
directories, and stale copies in clients.

## A token is the hash of a secret

The descriptor lists `hash(relay, secret)`, and the host registers by showing the secret. It can
therefore come back to the same point on a new circuit and publish nothing. Tor signs the circuit's
handshake with a key for each point; that costs a signature, a verification, and 32 bytes in the
descriptor against our 16. All that the signature adds is that the point itself cannot reuse the
credential, and the relay's id in the hash already makes it useless anywhere else.

## How many new points can be forced

Whoever can break a service's circuits could walk it through relays until it picks theirs, and each
new circuit is another draw of the middle hop. So failures that the host sees for itself spend from
an allowance, and repeated breaks back off. A down mark is free, since the authorities make it and an
attacker cannot cheaply; without that exception a bad hour of real churn would use up the allowance.
Nothing is charged while the host itself has no circuits. A test that breaks every circuit each second
for an hour holds a service to at most 27 relays and 800 circuits.

## Starting many services

Dials are 3 ms apart across the host, whether services are starting or have lost a guard together. On
24 relays with no link delay, one host thread made 2,000 services reachable in 33 s with 17 s of CPU.
It held 39.6 MB against 7.9 MB with one service, or 16 KB each (one run, on a loaded machine).

## Replay memory

A hello must be remembered for as long as it would be accepted. It carries no time, which would show the
client's clock, but it names its descriptor's period ([why](soak.md#bounding-the-replay-memory)). A Bloom filter would be smaller, but its false positives are silent drops.
An open table of 64-bit keyed hashes is exact for all practical purposes, and 512 KiB holds 49,152.
At two thirds the host registers a new key at the *same* relay, because a flood must not be a way to
force new relays, and serves the old one until it is full. Keys are never stored, so losing the
memory loses the key.

The table was first eight times as large. With seven points and seven retired keys that is 56 MiB for
one service, reached after an hour of flood, so no test ever saw memory level off. Shorter marks would
drop one honest hello in 50,000 in silence. The price of the smaller table is a new descriptor about
every four minutes under 50,000 introductions a minute, and one more lookup for a visitor whose copy
is two such changes old.

An hour's soak showed hosts growing by about 20 bytes a visit, where the marks explain 12. In a model of
45 tables that grow in step, the holes that they left behind made it 16 to 20 bytes. In blocks of one size
it was 14, so the tables are now held that way.

## Watching a backend

The greeting tells the client whether the port is open, before the backend is dialled, so the host
must know without asking each time.

| Way | Why not |
|---|---|
| Connect every few seconds | Fills sshd's log, uses up one-shot servers, and costs a timer for each of thousands of idle services |
| Learn only from visitors' connections | The first visitor after a crash gets a reset and not "refused" |
| Try to bind the backend's port | Needs privilege below 1024, and can make the backend's own bind fail |

The host asks the kernel: `sock_diag` for a loopback port, and for a Unix socket a datagram connect,
which a live stream socket refuses with its own error. The backend notices neither. A backend that
the kernel cannot show (another machine, or address translation) gets one empty connection when it
is first found up, and is otherwise judged by visitors' connections.

## The constants of keeping points

This is the detail behind [protocol/introduction.md](../docs/protocol/introduction.md), as it stood shortly before 0.4.0.

| | |
|---|---|
| Number | 3, and up to 7 (4 for a private service). It grows at once to give each point under 300 introductions a second, and under one for each 16 kB/s of its relay's weight; and by one for each 5 s in which the host is full. 3 again after 30 calm minutes |
| Broken circuit | Registered again at once; after repeated breaks, with pauses that grow to 30 s, until the host's own network has been away and come back |
| Pace of a host's dials | For each colour, 8 new services are on the way to their first points at once, and 8 points between dial and registration. While others wait, each that ends adds a place, up to 1,024, or takes one away if the guard is strained: down to 8 for work that goes first, and to 1 for the rest. A dial gives up its place after 1 s behind a calm guard. A service with no working point goes first (one dial at a time), as does one with an introduction every 10 s or more often. The rest join the line one each 40 ms, after a burst of 64, where a new point counts as six, and then within two and a half [spreads](../docs/protocol/roster.md#following) at random. That last wait is not for a first dial to a seat, or while a client is being shut out. A service that goes first for its introductions mends a point at a seat within an eighth of a spread of its next review |
| Relay marked down | Replaced at once. A service that does not go first, and has another point to use, keeps it for five sixths of a [spread](../docs/protocol/roster.md#following) in case it comes back, or until it has had no registered point for 10 s |
