# Getting in

A client on a network that allowed only port 443 timed out for 15 minutes, though four relays listened there. A first
start asked only the authorities, and guards were drawn with no regard to their ports. Blocking four addresses
stopped every new user. The options below were reasoned about and only the chosen ones were built; the evidence is
`tests/e2e/guides/test_guide_blocked.py`, whose router records every address that a machine dials.

## One place decides what is dialled

Every connection of an origin is made by `Links`, so the rule sits there, as a `Route`. An address that the route
does not allow is dropped before a link exists. The follower's outsiders, a stored guard and the authorities then
need no rule of their own to be safe, and only filter so as not to waste a turn. The other way was to wrap the
runtime's `dial`, but that also carries a host's connections to its backends, and does not know the peer's id,
which a bridge's arguments hang on.

Pins needed no change. They already drew only relays that can be dialled, for machines with only IPv6, and kept the
others in their places. A port is one more reason not to be dialable, and with bridges no listed relay is, so no
guard is drawn and the stored ones wait.

We do not guess the open ports from failures. A network that chose which dials fail would then choose the guard.

## Fallback relays

- **Outside the fingerprint.** Inside, each renewal would be another network. Signing the list would need a quorum each
  time, to protect only the address of a first start. The threat model states that price.
- **From a stored roster,** verified against the network file, and not from a running authority. So anyone with a node
  can make the file, also after the authorities are blocked or dead.
- **Eight, then the authorities.** A dropped dial costs 4 s. All 64 first would cost over four minutes with a stale file.
  With three, and half the list gone, one first start in eight would reach an authority; with eight, one in 256.

A review after the first tests found a breach of the rule that a node with guards asks nobody else. While the authorities
are down every roster looks old, so a first start asks a second source. If that one was dead it went on down its list, though
it had drawn guards meanwhile. The list is now dropped as soon as there are guards. No test forces that order of events.

## Bridges

**How a vanguard accepts one.** A relay took a later position only from a listed relay.

| Option | For | Against |
|---|---|---|
| Authorities sign a ticket for each bridge | Strangers still cannot claim position 1 | Authorities hold a register of bridges, and no bridge starts while they are down |
| The bridge enters through a guard of its own | No change at relays, and vanguards do not see bridges | A hop more for every visit, and a second origin inside the bridge |
| **A pinnable relay takes position 1 from any proven identity** | One rule | Anyone can skip their own guard, and with it the guard's admission |

We took the last, as Tor does. Whoever skips a guard harms only their own cover, and could do so already by running a relay.
The guard's admission did matter, so [such circuits wait as first hops](second-reading.md#bridges-proxies-and-files).
Later positions still need a listed neighbour, so no visible relay can be reached directly.

**Colour.** If a line merely stated it, an operator could give one bridge to a host as amber and to its visitors as
blue, and a typing error could do the same. So it is a bit of the key's hash, and `--colour` draws keys until one fits. The
price is that a user needs two bridges. Letting one serve both colours would put it at both ends of some visits.

**The handshake key.** A relay's changes daily, and a bridge has no roster entry to carry it. Fetching it over the link
would add a message and a wait. The daily change protects requests that ride in a handshake, and a first hop's is only
"keep a trunk", inside a link that is already forward secret. So a bridge uses its link key. A thief of its identity
then needs no second key.

**A silent first bridge.** Guards are suspected by their circuits, and a node with no roster has none. Its follower would
have asked the same dead bridges for ever, so until it has an answer it probes those in use on each tick.

**The transport** is started before the node dials, and waited for. Otherwise the first dials would fail, and show the user to
every standby bridge. It is started again with `posix_spawn`, since by then the process has threads.

## Proxies

The tests use Debian's microsocks and Tinyproxy, and not a mock. That paid at once: Tinyproxy answers a wrong password
with 401, where we had expected only 407, so `status` gave a bare number.

## The error page

A site's scripts can read the page, so it names the three settings on every time-out, whatever is set. Only `status` says
which is in use and what the proxy answered.

## Left open

Nothing hands out bridges. A dial has 4 s, which is too little for a transport such as Snowflake. A bridge asks the authorities for
the roster, so they can list bridges; following as an origin would hide that from them but not from vanguards.
