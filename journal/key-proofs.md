# A host proves each period's key inside the session

## The problem

A visitor must leave a host whose signing keys have run out. Up to 0.4.1 it took being listed in the new period's descriptor for having that period's key. Healthy hosts are often not listed:
[four cases](bugs/client/rollover-resets-healthy-streams.md) reset streams. With periods of 60 s, 0.4.1 reset a stream to a private host that had given way after 88 s.

The rules that came of this are in [keys.md](../docs/protocol/keys.md#after-a-rollover). The options below were reasoned, and only the chosen ones were built.

## What the proof is bound to

The attack is a thief who is also a visitor of the owner's host, and passes that host's proofs on.

| Bound to | Why not |
|---|---|
| The session's id or secret, or a nonce of the client's | A host draws its own tickets. The thief gives its visitor the ticket that the owner gave the thief, and forwards the nonce |
| The instance's id | It can be copied too. And after a ride the client only guesses the id, so a healthy stream could be cut |
| The previous period's key | It stops a superseded thief, and not one whose keys of the same generation have run out |
| The handshake of the circuit in use | A thief who holds the ticket can send its visitor to resume at the owner's points, have the proof made there, and take the session back |
| **The handshake that gave the ticket** | Chosen. Its hash covers both ends' fresh keys, so only the host that made it has it |

With early data, several hellos lead to one session, and the host cannot tell which greeting the client took. A session may also begin by a resume, if the reply to `Join` was lost.
So the host notes the hash of each greeting before it leaves, up to 64 for a session, and the challenge names one.

## Who speaks first

| Option | Why not |
|---|---|
| The host sends a proof at each rollover | A signature for every idle session, all at one moment, and a timer |
| The client asks ahead of the rollover | With short periods, checks 60 to 90 s apart skip whole periods |
| **The client asks beside its check, once the period has changed** | Chosen. An idle session still costs nothing |

With the default period the first challenge leaves over 28 minutes before the expiry, and a host with no proof loses its sessions at the same check as in 0.4.1.
A session that begins just before the expiry, or a network with short periods, can have its first challenge after it. That host gets 20 s, so a thief then keeps its streams up to 20 s longer than in 0.4.1.
That is still within the directories' two-minute word, which is not renewed meanwhile.

A first draft kept the proven key aside until the directories had answered for its period. Taking it at once is shorter. The lookup that is under way is still compared with the old key, or a quick proof would escape it.

## Hosts of 0.4.1

They cannot prove anything, and their streams must not be cut. So the list could not go yet: it stands in for a proof until `steady` is required. A thief can pose as such a host, and is then held to 0.4.1's test and to one more.

That test has a hole: the thief can give its instance the id of the owner's. A visitor now compares proven generations across periods, which closes it for superseded keys. It stays open for keys that only ran out.

| To close that too | Why not |
|---|---|
| A mark on the entries of hosts that can prove | A small descriptor is full to the byte, and an owner on 0.4.1 could not set it |
| Resume through the listed points, as the proof | The owner's host knows the ticket if the thief copied it. To move the session there would risk healthy streams at every rollover |

A host that drains alone still publishes, for visitors of 0.4.1 and for the time before the start.

## On real processes

With periods of 60 s, the stream to a private host that had given way was still open after 200 s. With periods of 40 s, in one run of 230 s on a network where `steady` had started:

| Host, of either release | Visitor of 0.5.0 | Visitor of 0.4.1 |
|---|---|---|
| Serves, or drains alone | Open | Open |
| Its keys have run out | Reset at 83 s (0.5.0) and 102 s (0.4.1) | Reset at 65 s and 83 s |

**A fault of the first version.** If the present period has no descriptor, a lookup falls back on the last one. That listed the instance, and so took the watch back to a key that it had left.
A host proves each key once, so the stream was then cut. `LongDrain.KeepsItsStreamsThoughItCannotPublish` found it.

## What it did not gain

It was to leave less code, and it leaves more, since the proof came and the list stayed: about 440 lines, with its wiring, where the watch had 225. The watch and the session no longer hold whole descriptors: the watch has one key, and the session its own instance's entry.
