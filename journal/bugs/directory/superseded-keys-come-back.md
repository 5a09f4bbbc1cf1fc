# A reader who had met the owner's new host went back to the seized one

**Found by** a model tester.

**How it showed.** The owner superseded its keys, a reader visited, and the owner's host was then down for two periods. The reader's next visit reached the thief.

**Cause.** A generation is shown with a secret offset for each period, so that directories cannot follow a service. Readers could not compare two periods either.

**Fix.** Above generation 0 the identity key signs each period's signer with its generation's number. That proof is in the sealed body, where directories cannot see it.
A visitor remembers the highest number, and a descriptor that proves less is a `bad_descriptor`.

| Option, reasoned and not built | Why not |
|---|---|
| The host tells a visitor the offsets of coming periods | Under a period's key, a thief could tell false ones and keep readers from the owner. Under the identity key it is 1 kB for half a year, which fits no small descriptor |
| Search for signers that show their generation to those who have the address | Hours of signing, and keys of generation 0 would match by chance |
| Keep the number on the client's disk | It would record a visit, to exactly the sites that have been raided, for whoever seizes the reader's machine |
| Share it among a client's identities | A host could then tell that two of them are one client |

**Cost.** A new format for signing keys, and 72 bytes of a descriptor. Those who have the address can see that its keys were superseded, and how often.
At first it also [showed the release](fixes-show-release.md), and [shut out keys that 0.4.0 had made](../keys/upgraded-standby-refused.md).

**What cannot be mended.** A new reader, or one whose client has restarted, while the owner's hosts are all down. Compare two worlds: in one the owner superseded and then went dark, and in the other it never superseded.
The old host is the same in both. The directories of the present period hold the same in both, since the owner has not published to them, and earlier periods' directories cannot tell them: they do not know which blinded key follows which.
So that reader sees the same, and must go to the old host in the second world. Only something of the owner's that is online can tell the two apart. A standby host is that.

**Tests.** `StolenKeysInShortPeriods.AVisitorWhoHasMetLaterKeysNeverGoesBack`, `DescriptorTest.ProvesItsKeyGenerationAndStaysSmall`.
