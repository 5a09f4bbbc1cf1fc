# A lease on a private service's list of clients

## The problem

A revocation travels by knocks and in the descriptor. A host whose line stalls hears neither, and when the line is back, the revoked client's request is already in its socket. A model tester got one served that way, three times of three.

The first mend called a check that reached no point an absence, and closed the sessions. It took about 6 s to notice, so shorter stalls stayed open. Reading it again showed three more ways past it:

- Closing a session stops new streams. Bytes on an open one, such as the next request on a kept-alive connection, still reached the backend.
- A closing session serves a promised stream for 4 s more.
- A host with hundreds of services checks each only every few minutes.

The simulator's checker passed all this, since it bound a host only once it had been in touch with the revoking one for 15 s.

## Options

| Option | Why not |
|---|---|
| Notice stalls sooner, by the guard's heartbeat | Any limit leaves a shorter stall, and a line can work while the way to the other host does not |
| Ask the others before every stream | 8 link round trips on each, and nothing for open streams |
| Keep a lease for every service, always | A standby's cost would grow with its services again |
| Close the sessions when a lease runs out | A slow knock would dismiss every visitor |
| **A lease that visitors renew, and streams wait for** | Built. [The protocol](../docs/protocol/instances.md#revocations) has the rule |

The others were weighed on paper. A stalled host cannot know what it missed, but it does know when it last *asked*. So a lease counts from the start of a check, and an answer that waited in the backlog renews nothing.
`revoke` does the other half: it used to return as soon as it found a host silent, and now outwaits that host's lease.

A silent host must not stop the others, so a lookup stands in for it. A check that merely found it silent does not count, since that is just what a stalled host finds.

A model reviewer found two renewals that proved nothing: a first hint, which one slow or lying seat can make old, and the answer to a knock with no points, which never says `revoked more`. Neither counts now.
A lookup that ends with a hint and no quorum still does, or a dead host and a dead arc together would stop the service.

The gate is between each stream and its backend, and nowhere else. That one place covers new sessions, resumed ones, promised streams and open ones. The backend may get an empty connection.

## What it costs

- Nothing for a public service, or a private one with one host.
- One knock at each other host every 3 s, while a service has had a visitor in the last minute.
- A first visit's renewal starts with its hello, and takes about as long as the join. A request on an old session after a quiet minute waits for a whole knock.
- A host that can reach neither another host nor any directory holds its streams. For a private service we prefer that outage.
- `revoke` takes 10 s while a dead host is still listed.

The rule that any absence makes a shared private host look again is deleted.

## Why `allow` still does not travel

A revocation can only take access away, so it is safe to take from any host, even a seized one. An `allow` would let whoever holds one host's signing keys into every other host's backend, which for SSH is another machine, and the client would outlast those keys.
Between hosts that both share, clients could be lent without being stored. But 192 keys need several knocks, a descriptor sealed meanwhile would still shut clients out, and the client would be lost with its lender. So the rule that a host which lacks a client stands by would have to stay too. Not built.
