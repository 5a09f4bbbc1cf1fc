# Only `revoke` travels

## The problem

Release 0.4.1 guessed what an operator meant. A key that left a list was a revocation for every host, so a restored backup cut clients off elsewhere. A key that joined the setting was an `allow`.
Each client had one word, and wall clocks ordered the words of different hosts, with 12 s of doubt. So a `revoke` undid an `allow` that came seconds later. Half of the 32 bugs in revocation came from these two guesses, and five known issues were left.

## What was built

[The protocol](../docs/protocol/instances.md#revocations) has the rules. Revocations are a set that only grows, and only the command adds to it. Each host keeps its own set of those that an `allow` there has lifted.

Gone are the grants with their times, the three sources of a word, the correction of clocks after a start, the 12 s, and the test of whether a list is a copy.

### How to make a revocation unique

A descriptor has no spare byte, and a host of 0.4.1 must heed and pass on what a new one says. The options were weighed on paper.

| Option | Why not |
|---|---|
| A count for each client, odd or even | A host that revokes and allows twice outranks another's unseen revocation |
| The stamp as an id, and a set for each client | 0.4.1 keeps only the highest, so digests never agree with it and every lease stalls. A random stamp also loses the order by which a full descriptor is cut |
| A second list, in an extension | No room in a descriptor, and 0.4.1 would not pass it on |
| **Two random bytes in the name, beside the old entry** | Built. 0.4.1 stores and forwards the new entry as some other client's |

Costs:

- A `revoke` takes two entries, and each later one of that client one more. A small descriptor holds five clients' revocations where it held ten. The old entry can go when no host of 0.4.1 is left.
- A client is told apart by 48 bits, and not 64. To have another revoked with it, a client would need that one's public key, 2⁴⁸ hashes and the operator's `allow`.
- Two hosts that revoke one client out of touch draw the same name once in 65,536 times. The later stamp then decides, as it always did.

### Should lifts travel?

The first design sent them, as an observed-remove set does. But `allow` never travelled, so a host that heard a revocation at once shut the client out for good, and one that heard it together with its lift did not. That gap was also a thief's way to let a client back in, and closing it at later keys had [brought back lifted revocations](bugs/acl/supersede-revives-lifted-revocation.md).
With local lifts both go. The cost is that a host which was off during a `revoke` and an `allow` needs its own `allow`, as one that was up always did.

### Asking first

`allow` compares revocations with every instance and looks the descriptor up, in the way that `revoke` waits for confirmations. It stops early for an instance that it finds silent, and does not wait for a host that no descriptor lists.
It succeeds with a warning if it could not ask, since allowing a client while a standby is off is normal, and the error can only shut a client out. A lone host that has looked asks nobody.

A service that stores nothing meets its earlier run's revocations in the descriptor, perhaps long after an `allow` made offline. A descriptor that lists only this host's earlier runs is older than this run by construction, so no clock is needed to lift those.

### No file lifts a revocation

A key that is new in the setting of a stopped host stays shut out if another host has revoked it. 0.4.1 called that a known issue, and no fix can work. The host has the same files whether the key was added after the `revoke`, before it, or by restoring an old record, and in the last two it must refuse.
So the rule is now the same at a reload, which fails and names `allow`. `add` is a command, and still allows its new keys.

### A replaced process

A deleted line no longer reaches a draining process as a revocation, so its successor sends it the whole list, on the socket that already carries news. The successor confirms nothing until that is heard, and nothing at all while it may still fail.
So the lender needs no lease for its successors, and [no longer stalls](bugs/directory/private-stalls-without-authorities.md) when its arc has no quorum.

It was meant to hear from nobody else. It still merges the revocations that reach it, and keeps its lease with other hosts, for two reasons. A host of 0.4.1 waits for its digest to agree. And if its line stalls, its successor's does too, so a late byte could pass before either had heard.
A process of 0.4.1 does not know the new request, so a line that is deleted in the very restart that upgrades it does not end its streams.

## What it did not achieve

It was meant to leave less code. It did not. The record itself fell from 479 lines to 368, but its stored forms now take 123, over a third of them to read 0.4.1's. `src/acl/` without the gate went from 1,417 lines to 1,509, and `src/` grew by 233 in all, with the asking, the successor's list and two other fixes.

One guess from files stays: after later keys, a lone host drops the thief's revocations if a restored `NAME.revoked` lacks them. The guide promises that step.

## Checks

`ClientModel` plays random actions on three hosts against a model with no clock. Three hosts were also upgraded one by one from real processes of 0.4.1, with streams open: revocations passed in both directions, through an old host alone, and held against an old list.

A model tester found what that missed. An `allow` on a host of 0.4.1 changes only the common entry, so its upgrade found a newer host's own entry unlifted, and shut the client out. The migration now lifts that client's entries up to the `allow`'s stamp, which is whom 0.4.1 admitted.

A `revoke` that was waiting when its host restarted gave `failed`, in 0.4.1 too. The old process now answers it `being_replaced`, and the command repeats it at the successor.
