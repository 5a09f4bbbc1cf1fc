# A library that an application can embed

**Problem.** A chat program needed two daemons, two folders and a proxy port for each user.

## The shape

| Question | Chosen | Instead of |
|---|---|---|
| Whose thread runs the node | Its own, with all signals blocked | The application's loop. A handshake or a slow callback would stall the other |
| How it tells of things | One descriptor, and at most one waiting event for each handle | Callbacks. Each binding would have to solve re-entry and its interpreter's lock |
| Waiting | `timeout_ms` on every call that can wait | Two sets of calls |
| Handles | Numbers that are never reused, typed as pointers | Real pointers. A close that races with a read could not be an error |
| A stream | Two buffers behind a lock, which the session sees as a `Pipe` | A socket pair. It cannot be reset, so a cut would read as a clean end |
| Bridges | The application runs the transport, and gives its SOCKS port | Starting `obfs4proxy`, which a phone cannot do |
| When a role joins | At its first use | At the start. A program that only listens would show its address to a second set of guards |

Only the chosen ones were built.

**Visiting in a service's name** could mean sharing that service's pins, which would halve the links. We kept the pins apart, and made it a
matter of keys: the dial proves the X25519 form of the address's key. The callee cannot turn that back into an address without curve
arithmetic of our own, so it compares with `lh_key_of_address`.

## Linking

- Debian's static LMDB and libgcrypt are not position-independent. LMDB is left out, with its child process and its signal handlers.
- A version script makes `operator delete` and the C++ runtime local, so the library still erases what it frees, and the application's allocator is untouched.
  A scan of writable memory after `lh_node_close` found no secret key.
- `__cxa_atexit` is wrapped to do nothing. Otherwise `exit` destroys the logger under a running node.

## One stream

`bench.library` on loopback, with 24 relays on six cores that other work also used. Medians of six turns, in MiB/s. Single turns ranged from 72 to 230, so only differences
of a fifth mean anything.

| | SOCKS | C | asyncio |
|---|---|---|---|
| First form (three turns) | 202 | 168 | 160 |
| `std::copy_n` for `std::ranges::copy` | 197 | 159 | 150 |
| And the system's libgcrypt for OpenSSL's OCB | 199 | 199 | 178 |

GCC 12 makes a loop over single bytes of that `ranges::copy`. It was a quarter of the library's own samples, and we guessed that it was the whole gap. Mending it
gained nothing that we could measure. The gap was the cipher: we had left libgcrypt out so as to share no library with the application.

A request that is written straight after the dial saves a round trip on an open session: 361 ms against 717 at 50 ms a link. At first that was a race with the loop,
which C won and Python lost. A dial now begins with the stream's first use, or after 5 ms.

## What the first form got wrong

A model that had not written it found most of these.

| Fault | Mend |
|---|---|
| A closed stream was reset a minute after its last byte entered the window, though its reader took 2 kB a second | Give up only while our own buffer still holds bytes, and after ten minutes |
| A flush never returned beside a steady writer, since each try asked about a newer offset | One question at a time, and `lh_delivered` |
| A service's flush sent a `Question`, which visitors refuse, and so ended the session. Every test had flushed from the visitor, or after the end | A service can flush only after its end |
| Python lost what it still held when its node closed | The close first hands that over |
| `pthread_cancel` in a wait ended the process | Cancellation is off inside a call |
| A forked child kept the links and the folder's lock | Disconnect and unlock, and do not only close |

ThreadSanitizer reported one race, in the text that copies of a `std::runtime_error` share. It cannot see that count, so errors now hold their own.

## Keys

**More than 192 clients.** A descriptor has an entry for each reader, so a list cannot grow to thousands. A service that admits any key is a private one whose only
reader's secret is public. That needed no new message, and one line each in the lookup and the sessions. The cost is that strangers reach the host. 1,000 contacts and
a stranger were identified in 4 s on loopback.

**Names on disk.** A plain hash of the address would let two seized disks be matched, so there is a salt for each folder. Whoever has the disk and an address can still
test it; only a passphrase would stop that. We first refused to make a salt beside keys that had lost theirs. That lists the folder for each new key, which an existing
test forbids, so names begin with a mark of their salt and the client warns as it starts.

Forgetting a key at first would have left its session open for new streams. Each change now gives that address's later visits a new identity.
