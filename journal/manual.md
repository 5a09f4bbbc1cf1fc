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
| The tests of each promise | `tests/promises.md` |
| The developers' pages | A `README.md` beside each tool |
| Earlier releases' lists of fixes, and the longer known issues | In the history at 35b04fb5, and in `bugs/` |

The manual, without the protocol and the results, went from 65,800 words to 33,300. Another 9,900 are now beside the tools, beside the tests and in `corner-cases.md`, so the true cut is about a third.

**What missed.** The promises have 3,050 words for an aim of 1,500, and the threat model 4,500 for 3,500. There are about a hundred promises, and each keeps its conditions.

**What went wrong.** The first draft kept the conditions and risks, but dropped clauses that only reassure, such as "a bridge's key fixes its colour". Those are promises too.
A model tester compared the old and new pages and found sixteen such losses, which were restored. It also found promises whose conditions this release had already narrowed, and which now say so.
