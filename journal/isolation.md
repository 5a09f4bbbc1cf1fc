# Keeping visits apart in the client

## The problem

One client serves several applications, and one browser serves many sites. If two of them share a
circuit, a session or even a cached descriptor, a service can tell that they are one person: a visit
that needs no lookup, or that uses a revision shown only to the other, gives it away.

## Everything is keyed by identity and address

The key is a hash of the proxy credentials, with the service's key. Sessions, descriptors and the
lowest revision that will be accepted all hang on it.

- **Sharing descriptors between identities** would save 4 of 18.5 round trips on the benchmark's
  "return" line, which uses new credentials for each visit. We refused it. That line therefore costs
  what a cold visit does.
- **One revision floor for the whole client** reads more naturally as "never lower than this client
  has seen". But a service could show a high revision to one identity, and then see whether another
  refuses a low one. So the floor belongs to the identity, and `fetch` has its own.

## Two queues for idle sessions

A program that makes new credentials for every connection leaves an idle session behind each time.
In one least-recently-used queue those push out the sessions that a browser is about to use again.
A longer queue only moves the cost to relays and hosts, which hold every idle circuit. So sessions
that were used once under credentials have their own queue of 32, and the rest have 64. The sizes
are a judgement and were not tuned.

## Plain HTTP is framed in both directions

A browser sends requests for any site down one connection to its proxy. The options:

| Option | Why not |
|---|---|
| Rewrite the first request with `Connection: close`, then join the sockets | A hostile service ignores the header, and gets the next request with another site's cookies. |
| Also cut off what follows the first request | It can still send a second response, which the browser takes for the other site's. |
| A full keep-alive proxy, with a stream for each request | Safe, but more states, and it saves only a connection on loopback. |
| **One request and one response, both framed by the parser** | Chosen. A new stream on an open session needs no round trip. |

The filter reports the service's bytes as written only when all that they became has reached the
socket. Otherwise a stream could finish cleanly with the end of a response still in the filter.

## Telling a hang-up from a half-close

Puzzle solving should stop when the application leaves, but a closed socket and one that has only
finished writing both read as the end of the stream. Taking both as a hang-up breaks
`printf ... | nc`; taking neither wastes up to 7.5 s of work. Every SOCKS reply starts with the same
byte, so the client sends that byte early: a closed socket answers with a reset, and a half-closed
one does not. `CONNECT` does the same with `HTTP/1.1 `. A plain request has no such prefix, and
there a half-close counts as leaving.
