# Known hazards, and what we do about each

Before writing code we listed the mistakes that Tor and I2P have made, each with a rule. This is the
audit of that list: where each rule is kept, and where we depart from it.

| Hazard | Kept by |
|---|---|
| Keys with torsion give a service several addresses | `crypto/address`; tested with all seven torsion points |
| Clamping a blinded scalar; one nonce under related keys | `crypto/blinding`; the nonce prefix depends on the period, and signers derive their own public key |
| A blinded secret reveals the identity | Hosts sign with certified keys, and an offline identity hands out only those |
| Two verifiers disagree | There is one, and no batch verification |
| Revisions reveal clocks, link periods or lock a service out | They count from 1 in each period, and a host that lost its state outbids what it is shown |
| A descriptor's size reveals its contents | Two sizes, with dummy client entries |
| Junk evicts real descriptors | Nothing unexpired is evicted; responsibility is checked; work is charged, then space refused |
| Relays surround a service on the ring | Members are fixed before the seed is drawn, after a probation, and a ring only loses members |
| A stale roster takes services down | Derived rings serve for a week |
| Replayed introductions | Authenticated whole, remembered while their period is accepted; a full memory retires the key, and keys are never stored |
| Silent shedding | Exactly one outcome for each introduction |
| A hostile rendezvous point | No data until the greeting verifies |
| Guard discovery | Four stored vanguards, `--pin-third-hop`, at most three circuits for an introduction, and a limit on resumes and on replacing points |
| Restriction oracles | A relay that the other side names never affects the guard or vanguard; a vanguard is never our rendezvous point. An unknown one did move a host's roster to its other guard, until [the code was read](code-reading.md) |
| Forced rotation | Only the roster replaces a guard, at a limited rate |
| Short paths | A path is whole or empty, and relays refuse a role at too low a position |
| Signalling by ignored cells | Only the last hop speaks; an illegal message closes the circuit; no reason or header bit is passed on |
| Tagging | An AEAD layer for each hop, and checked padding |
| The sniper attack | Credit is given only as cells leave; one budget; the oldest data goes first |
| Parsers | One bounded codec, keyed hash tables, no compression; all fuzzed |
| Truncation | An authenticated end of stream, and `SO_LINGER` 0 until then |
| Arbitrary dialling | Relays are named by identity and dialled at the roster's address; private addresses only on test networks |
| DNS | Other names and IP addresses are refused; a test watches the client's system calls |
| Loopback trust | Unix sockets, a PROXY header with a random identifier, a warning; control sockets are the owner's alone |
| Linking | Services and identities share only guards and unused stems; hosts are never relays |
| Clocks and uptime | Hosts and clients send no time; each service publishes at its own random moment |
| Logs | No log call takes an origin's address; a test searches every relay's log and disk |

## Where we depart

- **"Busy" is not always authenticated.** The rule asks for an authenticated busy reply. The service's
  own refusals are. But a flood must be turned away at the introduction point, before it reaches the
  service's guard, and the point cannot sign for the service. A lying point can claim busy, as it could
  drop the request, and the client then tries the other points.
- **Acknowledgements do not prove receipt.** Tor needs that, since its windows are end to end and a
  relay's queue depends on the far end's honesty. Here each relay grants its own credit, so a false
  acknowledgement costs only the liar its data.
- **A directory learns a size class**, since a private service with many clients needs the larger one.
  One size for all would make every lookup nine cells.
- **No `Redacted` wrapper.** Addresses of origins are never handed to code that logs: a link keeps only
  a keyed hash for its limit on connections. A wrapper would have had no user.
- **No statistics are published**, so none needs to be coarse. A relay's `status` is for its operator.
