# A wire that can change

## The problem

Each of the first three releases had to be installed everywhere in one window. Five version bytes were tested for equality, a variant's
number was its place in a list, and the codec refused any byte that it did not know. A network of volunteers could never have taken a fix.
The rules that replace this are in [the manual](../docs/protocol/changes.md). This is about all messages but the roster's.

## Fields

| Option | For | Against |
|---|---|---|
| Ignore trailing bytes | Costs nothing | No way to say "you must understand this". Fails for padded messages and those that stand back to back |
| Tag every field, as Protocol Buffers does | A kept library | A value has many encodings, and we sign and hash decoded values. A byte or more for each field, where a Put had 9 left in its cell |
| **A sorted list of extensions at the end** | One encoding; one byte when empty; zero padding reads as none | Our own 170 lines |

Only the last was built. The list is held as the bytes that came, in a string, so the reserved tag allocates nothing.

Giving every kind of a variant a length would have cost a byte or two in each data frame, and changed the stored formats. So only kinds
from 128 up have one. Today's kinds keep the bytes that they had.

## Descriptors had no byte to spare

The plan was a list in the descriptor and one in its body, each with the reserved tag. But a small private body takes exactly its 581
bytes, and after the other changes a Put has 3 left in its cell.

| Option | Cost |
|---|---|
| A small descriptor of 840 bytes | Every Put takes two cells |
| Five clients in a small one | A service with six goes from one cell to nine, for each visit |
| **No bytes unless there is an extension** | The reserved tag is not exercised there; the next build and unit tests do that |

The old version byte now says whether a list follows, and a reader appends a zero to the body. So stored descriptors need no migration.
The first extension for visitors will make private descriptors large, unless it frees room.

## Links

A range of versions in the clear, hashed into the prologue, would stop a downgrade but show a client's release to its provider. And a
refusal in the clear lets anyone on the wire say "upgrade". So both ranges are Noise payloads of a fixed size, and a responder finishes the
handshake even with no version in common. An anonymous dial grows from 1,250 to 1,345 bytes, still two segments. The reply grows from 1,153 to
1,200, still one. The first byte names the handshake, so another suite would take another value, for relays that list it.

0.3.0 gets no answer, and reports that relays hang up.

## Cells

`scenarios/calm.toml`, at 0.3.0 and with this change alone. A figure is the cells of stems, lookups, introductions, rendezvous and streams,
counted on each link, for one visit.

| Hellos | Seed | 0.3.0 | With extensions |
|---|---|---|---|
| In the lookup | 1 | 160.42 | 160.46 |
| Separate | 1 | 178.04 | 178.05 |
| Separate | 2 | 157.39 | 157.27 |
| Separate | 3 | 168.34 | 168.42 |

One more cell in any message of a visit would add at least 3. The median time is the same to the millisecond. The greeting
grew by 32 bytes and the refusal by 16, since neither had room for an extension.

## The next build

| Option | Against |
|---|---|
| A flag that compiles everything again | A second whole build, twice with the sanitizers, and conditions all over the product |
| A patch to a copy of some files | Breaks at each edit of those files |
| **Each message's codec compiled once, in one object that the test build replaces** | That file takes 30 to 50 s to compile on a loaded machine, and its replacement as long |

The list of messages that this needs also feeds the golden bytes and the fuzzers, so a message cannot be in one and missing from another.

## Wrong guesses

- **That an origin hides its release by not sending what is new.** The first next build checked new fields as soon as it could read them. A service
  could then send a false one, and see who refused it. An origin must also read as the old release until the start. Each of the three gates
  (sending, checking, understanding) was removed in turn, and `test_upgrade.py` failed each time. These tests show that the shipped code leaks
  nothing and that the rule is enough. They cannot make a real later release keep it.
- **That what must be understood can be sent from the start.** Two origins reach that time a moment apart, and the later would refuse a hello.
  It waits for the time at which the capability is required. This was reasoned, and not seen.
- **That an ignorable tag is harmless anywhere.** The next build's authorities added one wherever the reserved tag went, which includes a
  roster's header. With one of four upgraded all was well. With two, each pair signed its own header, and the roster stopped. Whatever
  authorities each compute may change only on a quorum's word.
- **That the upgrade test exercised the new link version.** It passed while every link still chose the old one. The test of downgrades found
  that. The new version changes the frames' nonces, so ends that disagree exchange nothing.

## What the upgrade test leaves out

It restarts 4 authorities, 12 relays, 2 hosts and 2 clients 30 times, under four loops of first visits and four lasting streams.
Visits to a host go on through its restart. A lasting stream is ended cleanly before the process at one of its own ends stops. It has no
bridges, private services or early data, and no rollover.
