# Transports were run against their specification

**Found by** a model that read the code beside the specification. Only obfs4proxy had been tried, and it needs none of this.

| How it showed | Fix | Considered |
|---|---|---|
| Its standard error reached the log, with any addresses | It goes to `/dev/null`. The text of `PROXY-ERROR`, which can echo a password, is dropped too | Scrubbing addresses misses names and keys. Showing it only until the program is ready still shows what it prints of its environment |
| What it stored after `SMETHODS DONE` was erased at the next start | `WorkingCopy` saves a file once it has been still for a second, on the disk's thread, and all at a clean exit | Giving it the real folder [loses obfs4's key](bridge-key-rewritten-in-place.md). Saving the leftover copy at the next start would overwrite a backup that was restored after a crash |
| It got SIGKILL with no warning | Its input ends, then SIGTERM, then SIGKILL. A restart takes those steps on the timer, so the loop never waits | |
| A name with capitals was refused | It is asked for as typed and in small letters, and one refusal is no longer fatal | As typed alone would break the `Obfs4` that a phone's keyboard makes of a line |
| SOCKS4 was refused | It is spoken, with the arguments as the user | |
| A bridge could give it no settings | `--transport-option` fills `TOR_PT_SERVER_TRANSPORT_OPTIONS` | |
| `=` in a value was not escaped | It is, for servers and clients, as the specification says | C tor does not escape it (its issue 12931), so a program that was tried only with tor may not expect that. obfs4proxy takes it |
| Any unknown keyword that ended in `-ERROR` was fatal | Unknown keywords are ignored | |

**Cost.** A program that fails at its start gives no reason unless it uses the protocol's error lines; run it by hand. A file that it empties comes back at the next start. One that ignores the end of its input delays a stop by 1 s, or 4 s if it ignores SIGTERM too.

**Test.** `test_transports.py`.
