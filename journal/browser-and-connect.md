# Letting a browser and ssh in

## How a command reaches the client

`connect` and `browse` need streams from a client that may already be running, and a state folder
takes one process. Four ways were weighed, and only the last was built.

| Way | Why not |
|---|---|
| A client inside each command | A second ssh finds the folder locked. With a folder each, every one picks new guards |
| Turn the control connection into the stream | A Unix socket has no reset. If either process is killed, the other reads a clean end, and a cut upload looks whole. It would need framing of its own |
| The client's SOCKS port | It may be off, it gives a code with no sentence, and Chromium cannot be given credentials, so a throwaway profile would share sessions with the last one |
| A loopback port that the client opens on request | Chosen. It lasts as long as the control connection, has a random identity, and `SO_LINGER` gives the reset in both directions. Other local users can find the port, as they can the SOCKS port |

Standard output cannot carry a reset either, so `connect` exits 1. One trap: a write that meets a
reset uses the error up, and the next read then returns 0. After any failure an end counts as a cut.

`connect` does not start a client, because a second ssh would then die with the first. `browse`
does, because a source should need one command.

## Settings are not enough

The first plan was flags and preferences. They are a list of the leaks that we know of, in a program
that changes every month. So the browser also runs in a network namespace that has only loopback and
our listening socket. That needs no privileges on Debian 12, and Chromium's own sandbox works inside
it (`chrome://sandbox`, as an ordinary user). Where namespaces are forbidden it falls back to the
settings, with a warning. The settings stay in both cases: a resolver that listens on a Unix socket
can be reached from any network namespace.

The test counts packets on a machine whose whole network is on loopback, with a page that tries
fetches, WebSockets, prefetching, STUN, TURN and peers of its choosing. It tries each layer alone.

- With the usual WebRTC policy and no namespace, the page got no candidates, and still **3 packets**
  left. They were IGMP reports: making a peer connection starts Chromium's multicast DNS responder.
  Turning off `WebRtcHideLocalIpsWithMdns` gave 0. The namespace had stopped them from the start.
- The control, a browser stripped of its settings, did not move the count of loopback connections.
  The page aimed at port 7, which browsers refuse by themselves, so that check had proved nothing.

## What only screenshots showed

- `--host-resolver-rules` brings a banner about an unsupported flag and its risks. A source should not
  have to judge that. `--test-type` removes it, and the warning for root went to our own log.
- A bare `.lantern` name typed in Chromium's address bar became a search. The proxy refused it, but
  the screen showed a search engine's URL with the address in it, which looks exactly like a leak.
  The search engine is now `http://{searchTerms}`; with a slash after it, a typed path gained one.
- The page for an ordinary site gave advice about SOCKS, and two others spoke of descriptors and
  directories. They were reworded, and so was the page for a malformed request, which a search now gets.

## Left as it is

Inside the namespace Chromium sets `navigator.onLine` to false, and a site that trusts it may say so.
A dummy interface should cure that, at the price of netlink code. Browsers show their own page when
`CONNECT` fails, so ours never appear for `https://`. Neither browser is made to look like all others,
as Tor Browser is.
