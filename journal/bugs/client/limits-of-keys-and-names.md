# Limits of keys, names and copies that stay

**Found by** a model tester, who read the documents of 0.4.0. All are open, and [one more](stale-list-leads-to-withdrawn-address.md) has been fixed. A cure was tried for the clone, and the rest were reasoned about.

| What happens | Why it stays |
|---|---|
| In a browser other than `browse`, a moved name takes the old site's cookies and scripts with it | The browser keys those by name, and a SOCKS proxy cannot clear them. Refusing a moved name would defeat lists |
| A clone of a whole disk resets the streams of an original that is cut off | Its disk is that of a host that lost power, and the original's silence is the same too. Tried: visitors wait for the original. In simulation its stream then outlasted cuts of 10, 20 and 30 s, but after an ordinary crash a stream hung for 45 s before its reset, and not 3.7 s. That was judged worse, and taken out |
| A barred guard is dialled again after a restart on a read-only disk | Nothing could record the bar, so the node is in the state of one that was off at the vote. It must dial a guard to learn more |
| A client whose guards are silent shows its address to other relays within seconds | It cannot tell blocked guards from guards that have left. A longer wait only delays an attacker who holds the line, and is an outage for everyone else: see [the search](../../roster-search.md) |
| Drafts of keys that a killed 0.3.0 left are not removed | Their names end in any six letters, as does `tips.key.backup`. To remove one could lose an address |
| A killed `service sign` leaves part of the keys in `--out`, where files cannot be unnamed | The bytes must have some name while they are written, and that is the one which the operator knows |
| Plain `check` passes at a thief's host | That host has the owner's own keys. Only something of the owner's tells them apart, which is what `--keys` gives |
| A lost state folder gives a new address, unless the service names one | Nothing is left to tell that start from a first one. [A record beside the folder was tried](../keys/lost-state-folder.md) |
| `keys/names` is not encrypted | A client must read it unattended, so any key would lie beside it. To seal each address under its name would stop `name list`, and a name can be guessed |
| A stream to a seized host goes on [while the directories are silent](silence-confirmed-keys.md), and a new visitor reaches it [while the owner is down](../directory/superseded-keys-come-back.md) | Those accounts have the arguments |

**Tests, expected to fail.** `MembershipTest.ACloneCanPassForTheRestartOfAnOriginalThatIsCutOff`,
`test_a_changed_name_takes_no_cookie_with_it`, `test_key_limits.py`, `SeclusionTest.ADiskThatRecordsNothingCanForgetABar`, `SeclusionTest.WhoeverBlocksAClientsGuardsCanSoonMakeItDialOthers`.
