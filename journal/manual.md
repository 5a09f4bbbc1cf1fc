# The manual: what it keeps, and where the rest went

**The problem.** At 35b04fb5 the README, the changelog and `docs/` had 120,651 words by `wc -w`. Every fix had added its
corner case to the nearest table, so a cell of `commands.md` could run to 80 words, and a reader could not tell the rule from its exceptions.

| Option | Verdict |
|---|---|
| Say the same in fewer words | Earlier rounds did. It gave sentences that only their author could read |
| Move every flag's details into `--help` | It lengthens the one text that is short, and changes the program for the sake of its manual |
| Keep the rule in the manual, and move the rest | Chosen |

| What left the manual | Is now |
|---|---|
| Flags, defaults, motions and metrics | In `--help`, the manual page and each metric's `HELP`, which the program writes |
| Corner cases of commands | [corner-cases](corner-cases.md) |

No promise lost a condition, and no risk left the threat model.
