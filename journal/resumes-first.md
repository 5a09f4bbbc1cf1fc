# Resumes go first

**The problem.** A host on a 1 Mbit/s uplink had 220 streams from one client, and ten new visits a second from another. When the first client's guard died, 45 to 54 streams were reset.
The line carries about eleven joins a second, and a session has 45 s to resume. Resumes got only their share of the points' queues, which shrinks as they are served, so the last ones ran out of time.

`ResumeRush` refused all new visitors, but [only after the loss of the host's own guard](bugs/client/new-visitors-crowd-out-resumes.md). It could not do so for other losses, since a visitor can break its own circuits, and each session would then shut out 16 others.

**The decision.** Order the work, and refuse nobody while there is room. A hello that has to wait is read at once, and goes first if it proves its right to a session with streams.
A session has three such head starts, and one more every 5 minutes. So a visitor who breaks its own circuits displaces three joins for the one that it paid for. Queues of different services still take turns.

## What each part gave

`ThinHost`'s simulation: 60 sessions at 256 kbit/s, five new visits a second, and the client's guard dies. Each row adds to the one before.

| Change | Streams reset, per seed | Seeds with a reset |
|---|---|---|
| Resumes go first in their queue, and the credit stays at 32 for 5 s | 4.1 | 8 of 8 |
| New visitors only as fast as joins stay under 1 s | 0.13 | 1 of 16 |
| Eight resumes may start though the line is backed up | 0.09 | 6 of 64 |
| One join at a time for each session | 0.08 | 4 of 48 |
| Answers to a point share a cell for 400 ms | 0.05 | 3 of 64 |
| 700 ms, and the credit stays up for 10 s | 0 | 0 of 64 |

From the fifth row, without the third, each part was taken out by itself, on 40 seeds:

| Without | Streams reset, in all |
|---|---|
| Nothing | 0 |
| One join at a time | 2 |
| The credit of 32 | 8, and 39 of 220 on real processes |
| The limit on new visitors | 79 |

**Order alone did little,** which we had not expected. The host started a dozen new joins whenever its socket had room, and its line was then backed up for 3 s. A resume that came meanwhile was turned away after 1.5 s, though it was first.

**The answers were half of the line.** With the credit kept up, the host said busy 30 times a second, each in a cell of its own. On real processes no stream was reset, but only 155 and 183 of 650 new visits were served. With batches it was 313 to 381.

## What failed

- Turning new visitors away after 300 ms, so that more hellos are seen: 38 resets in 48 seeds, from 4. It made more answers.
- A fixed limit of two new joins. It lost nothing in 8 seeds, but would cripple a large host, which always has some session resuming. The limit is now the rate at which joins end, times the time of a prompt one.

Not tried: a resume that pays more than the point asks. It needs nothing of the host, but shows the point which hellos are resumes.

## Result

On real processes, three runs of three kept all 220 streams, where 0.4.1 kept 166. They served 374, 404 and 428 of the 650 new visits, where 0.4.1 served 515: the resumes need 20 s of the line.

In the simulation, when it is the host's own guard that dies, 1 of 64 seeds loses one stream of 60. With `ResumeRush` none did.

## Left

- Resumes still share the points' queues, so a flood far above the host's capacity can keep one out.
