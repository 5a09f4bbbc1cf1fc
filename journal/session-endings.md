# Telling silence, a clean end and a reset apart

## Silence

A crashed relay closes its links, and the news travels. A frozen one says nothing, and Tor then fails 40 to 52%
of visits on open circuits. Only the client can repair a session, so only the client watches closely.

- Every record is acknowledged within 25 ms of arriving, even if the backend takes a minute. So the client can
  time the path without knowing anything of the application.
- The test is "nothing at all was heard", not "this record is late". Behind a deep queue of bulk data a record
  is very late, but other cells keep coming. A simulated phone with a 2.4 s round trip and 18 s of queue raises no alarm.
- A false alarm costs one introduction and no more, because the old circuit stays in use until a new one is
  ready. So the timer can be as short as two round trips. Each false alarm doubles it, since alarms from a
  loaded host would otherwise add to its load.
- During a download the client is owed nothing, so it pings: 2 s after the last data, backing off to 10 s. The
  ping is an ordinary record, and needs no mechanism of its own. 10 s, the patience and 45 s to resume fit in the
  minute within which both ends must be reset. The price is two cells each 10 s for a quiet open stream.
- The limit of six in ten minutes counts requests for a circuit, not resumes that worked. A hostile service
  wants the circuits built, to find the client's guard, and need never finish one.
- A host keeps even an idle session for 50 s after its circuit closes. The client may have sent a request into
  the dead half of the path. If the host had forgotten the session, the client could not know whether the request
  had been served, and could only reset.
  That proved too short, and it is now the 15 minutes of any idle session: see [hedging](hedging.md).

On real processes with no delay and a very busy machine, one relay on a download's path was frozen, twelve times.
The download paused for 0.8 to 6.8 s, with a median of 2.8 s. Those two smaller figures match the timers: 0.75 s
if the client was owed an answer, and 2 s more if it had to ping first. The rest was not traced; the new visit
may have met the same frozen relay.

## Making room

At the whole target, 23 of 5.9 million calm visits ended in a reset, all at the 100 most popular services. A host
said goodbye on a service's longest idle session once it had 4,096. A client confirms a stream on a session at once,
so a request that crossed the goodbye could only be reset.

The numbers fit. At 10,000 visits a second and Zipf 0.85, 34 services have more than 4,096 sessions in the 330 s
that a client keeps one. If 1.5 million clients choose alike, the chance that one comes back within the 0.35 s of a
crossing gives 17 resets in that run's 590 s.

| Way | Why not |
|---|---|
| Keep more idle sessions | It moves the limit, and costs memory |
| Wait for `Opened` before confirming | A round trip on every warm visit, to save four in a million |
| Goodbye says what was taken, and the client sends the rest on a new session | The stream and its pipe must move between sessions, and it is a second way for bytes to be sent twice |
| The host ends once its Drain is acknowledged | The acknowledgement can leave ahead of an Open that is queued |

So the host sends Drain and goes on serving, and the client says goodbye, since only it knows that nothing is on its
way. No byte is ever sent again, so "exactly once" needs no new argument. It costs one cell. A client that stays is
dropped when 1,024 more have been dismissed, which is 4 s at the most popular service.

On 16 real relays with 50 ms links, with the limit lowered to 4, thirty identities each visited one service every 3
to 6 s. Before, 69 of 600 visits were reset; after, none.

Two resets remain by choice. A host that is stopping does not wait for its idle clients. And a client whose circuit
died in silence never hears Drain, so its next request finds no session, and cannot know that nothing was delivered.
The idle time-outs do not cross: the client's is 6 minutes at most, and the host's 15.

## Clean ends

`SO_LINGER` 0 is armed as soon as a socket is ours, so the kernel sends the reset even after SIGKILL. Reading the
application's ending has two traps.

- Linux reports a reset once. If a write or `SO_ERROR` takes the error, the next read returns a plain end of
  file, which we would pass on as an authentic Fin. So after a failed write an end of file counts as a reset, and
  the error is looked at with `poll`, which leaves it in place.
- A Unix backend that writes its page and closes raises `POLLHUP` while the page is still unread. That is not a failure.

## Unix backends cannot be reset

`SO_LINGER` means nothing on a Unix socket. The peer gets `ECONNRESET` only if we close with its data unread.

- Always leaving the backend's last byte unread, and peeking at it, would give a true reset even when the daemon is
  killed. It does nothing for a backend that has not yet spoken, which is just the upload that matters, and the
  socket would always poll as readable. Not built.
- Never closing would leak the backend's connection, and cannot outlast our own death.

The first of those was later tried on real sockets, in the hope of keeping the rule after all:

| Before we close | The backend sees |
|---|---|
| It has sent a byte, which we only peeked at | `ECONNRESET` |
| It has sent nothing, and we set `SO_LINGER` 0 | End of file |
| It has sent nothing, and we send an out-of-band byte | End of file |
| We try to connect a socket that already holds unread data | Nothing: `connect` fails with `EISCONN` |

So nothing but the backend's own data can arm the reset. Holding its last byte is also unsafe: the whole write
stays charged to its send buffer. With `SO_SNDBUF` set to 16 or 64 KiB, one write of 32 KiB left it unwritable with one
byte unread, so an event-driven backend would wait for us while we waited for it.

So a clean end is a half-close, and any other is a full close: the backend sees `POLLHUP`, and its writes fail.
That is weaker than the promise for TCP, and the protocol page says so. HTTP, SSH and TLS notice a cut themselves.

A warning in the manual does not stop a cut upload from being taken as whole, so a host now refuses a Unix backend
unless its port is 22, 80 or 443, or its operator declares the protocol framed. The limit of six circuits, and confirming
a stream at once, have since gone too: see [truthful replies](truthful-replies.md).
