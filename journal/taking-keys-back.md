# Taking keys back

## The problem

A second host with a copy of 180 days of signing keys and `--take-over` had every reader within 5 s. The owner, with the identity key and new signing keys, stood by,
and `check` said "reachable". Signing keys were a function of the identity and the period, so "new" keys were the thief's keys again. The rules that came of this are in
[docs/protocol/keys.md](../docs/protocol/keys.md).

## Where the generation goes

Seats must order two certificates of one period, and must not be able to follow a service from period to period. The first three options were reasoned, and not built.

| Option | For | Against |
|---|---|---|
| A plain counter in the certificate | Simplest | The few services above 0 are the raided newsrooms, and every directory would see which |
| A 64-bit field: a counter plus a secret offset for the period | No limit on generations | A certificate from 0.3.0 cannot have it. Only owners with an offline key hold such certificates, for up to half a year, so exactly they would stand out. Descriptors would have four sizes, since the small one is full to the byte. A plain renewal would outrank a sibling that still had the same key under its old certificate |
| The same, with the time of signing for a counter | A lost ledger does no harm | The same. And a seat that sees both keys learns a difference that is unique to the service |
| **Six bits of the signer's own public key, found by search** | No byte of a certificate or descriptor changes. Every old certificate is generation 0, already with a random offset | Signing takes about 64 key generations for each period. Live generations must be within 31 of each other. It needs a counter in the vault |

Eight bits would allow 127 live generations, for four times the search. Nobody is raided 31 times in half a year, and the vault refuses the 32nd.

The counter's danger is an old backup of the vault: `--supersede` would then give the thief's number again, and with it the thief's very keys, in silence. So each generation
has a random salt, and a host that sees other keys of its own generation stops and says to supersede again.

## First visits

A first visit goes by one seat's hint. These ways led from there to the thief after the owner had been acknowledged:

| Way | Mend |
|---|---|
| A seat that was down shows its old descriptor while it catches up | Hints wait for a sure seat. That costs a second round of the lookup, only when the first seat is unsure |
| The thief registers at a seat with the highest revision, and gets the hellos that ride | Registrations are ordered like descriptors |
| A ride that had boarded under the thief's key stayed open when a private descriptor replaced it | Another signer ends the ride |
| A client with an old roster asks the derived ring, where only the thief publishes | Such a hint waits if a directory has the announced ring |
| An honest seat cannot write, and stays sure of the thief's descriptor. A review sent 39 of 280 real visits there | It answers for that key as not sure. Then 0 of 280 |
| A client has just started, with a clock 2 h fast, and prefers the next period. The review sent 5 of 5 there, for good | A first lookup asks there only once the present period fails it. A session's check treats such a descriptor as expired. Then 0 of 5 |

One is left: a sure seat that lies, or that the owner's Put has not reached. Asking two seats at once would close it for one such seat, but adds a handshake and a descriptor to every visit
of the network, and either waits for the slower seat or only usually wins. It was not built. Such a session ends at its first check, which asks a quorum.

The wrong guess was that publishing ahead needed nothing new, since the owner replaces the next period's descriptor before that begins. Having it do so at once would link the two periods by their timing.

## Returning visitors

A descriptor was cached for up to 4.5 hours, and a session that was in use lasted for ever.

| Option | Why not |
|---|---|
| Trust the old host to stop | It does, but a thief edits that out |
| Cache for 2 minutes only | Adds a lookup's 4 round trips to most returning visits, and does nothing for sessions |
| Check idle sessions too, so that no connection ever waits | Four more lookups after nearly every visit |
| **Check beside the introduction or the Open, and hold only the application's bytes** | Chosen. A lookup takes 4 round trips, and those take 7.5 and 7 |

In simulation (`KeysThatStand`, seed 1, medians of nine), a first byte reached the backend over a kept session in 0.78 s with a check and without. A checked visit by a cached descriptor took 0.82 s, and a first visit 1.27 s.
Three cases do wait, once, after 2 minutes of no use: `--quick-connect` and a request on a kept HTTP connection for the lookup, and early data whenever the point answers before the seat. Those were not measured.

Nobody but the owner can compare generations across periods, which is the point, but it leaves a session that outlives its period with nothing to go by. A mark in the sealed body would do, and there is no room.
So a session goes on to a descriptor that lists its instance. A thief can copy an instance's id, which is why the old period is asked about first.

A client whose directories do not answer keeps its session. The other choice would let whoever can block an arc cut every stream of a service.

## On real processes

The old host was a build that ignores later keys and signs with the highest revision. It had published ahead, and was killed and started again during the run. Periods were 40 s, on loopback.

| The old host's flags | First visits across three rollovers | Reached the owner |
|---|---|---|
| `--take-over` | 693 | All |
| `--shared` | 700 | All |
| `--take-over --separate-hello=false` | 694 | All |
| `--take-over --private` | 709 | All |

With the usual period, ten open streams to it were reset 62 to 89 s after the owner was reachable. At 120 s it still had ten idle sessions, and the next connection of each went to the owner.
With honest hosts and periods of 30 s, a stream lasted its 190 s after `--replace`, and after another host's `--take-over`.
Signing for 180 days took 0.16 s, and 2.7 s with `--supersede`, on a loaded machine.

## Retirement

The first design put the notice in the descriptor under the period's signing key. A thief could then have retired the address, and shown every reader an address of its own on our error page.
The notice is now signed by the identity key. It is final, since any later holder of signing keys could repeat it.

A file of descriptors signed ahead would hold no secret, so that anyone could publish it. But its revisions would be fixed, and after a recovery entry they would be taken for replays.

## `check`

A visitor cannot know whose host answered. So `check` now says that, and names the instance. With `--keys` it compares the descriptor's signer with the file's, in the command's own process.
