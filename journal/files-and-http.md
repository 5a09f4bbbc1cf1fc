# Sharing files, and the HTTP library

## The library

http-parser has had no release since 2020. The proxy needs a parser that takes bytes as they come and
does no input or output of its own.

| Option | Why not, or why |
|---|---|
| llhttp, its successor | Debian 12 has only its sources, inside a package for Node.js |
| libmicrohttpd, cpp-httplib | Whole servers. The proxy could not use them, so there would be two libraries |
| **Boost.Beast's `basic_parser`** | Headers only, and one file includes it |

Only Beast was built. Three things had to be added around it:

- It wants whole lines, and leaves a partial one for the caller to offer again.
- It refuses a line feed with no carriage return, which small servers send and the old parser took.
- Version 1.74 asserts that a last chunk has five bytes when it is seen again, and `0\r\n\r` has four.
  The property test that splits messages at random hit this on its first run. Any service could have
  ended a client so, and Boost's assertions are off in that file.

Beast has no URL parser. A strict one would refuse the `|` and `{` that browsers leave in queries, so
the proxy only cuts the host and port from the front.

## The server

A thread for each connection, with blocking calls, behind a Unix socket. The work is disk and socket in
turn, which on the loop would need a worker and a state machine for each transfer. There are 128 at most.

An upload is written as `.incomplete-*` and renamed without replacing. `O_TMPFILE` would leave nothing
even after a crash, but the file systems of memory sticks lack it, and a receiver may well use one.

The receipt gives the sender's own name for each file, and not the one that it was stored under, since
`report (2).pdf` would tell that someone else had sent a `report.pdf`.

The address is thrown away, but the guards are not. Drawing new ones at each start would give a person
who shares daily a hostile guard within months.

Chromium, with scripts off, sent 5.2 GB through a test network in 31 s on a machine under a load of 38.
The file arrived unchanged, and `receive` held 11 MiB.

## Other programs

**Secure contexts.** Neither browser can be told to trust a whole top-level name: Chromium refuses a
wildcard there, and Firefox takes exact hosts, with a special case for `.onion` alone. Serving HTTPS from
the proxy under a throwaway authority would cover every site, but puts a TLS server in the client. So
`browse` vouches for the one site that it was asked to open. That made Firefox fetch the site's images over HTTPS,
where nothing listens. The test of secure contexts passed all the same, and only a page of 60 images showed it.
It also warned that each form was insecure, which only a look at a real window showed.

**torsocks** knows only `.onion`. For any other name it asks the proxy to resolve it, and then connects
to the answer. So the SOCKS port gives out the same made-up addresses as `run`, from a table for each local
user. The first attempt failed: torsocks 2.4 sends that address back as a *name*, in dotted text.

**A proxy on a Unix socket** cannot reset its application, so a cut download would look whole. It takes the
rule of Unix backends: ports 22, 80 and 443, unless told that the protocol is framed.

**Who is calling.** Asking the host who holds a source address would need no change to a backend's
protocol, but those addresses have 24 random bits, and a collision would name the wrong client. So the key
goes in the stream, ahead of anything that a visitor can write.
