# `share` and the programs that people download with

## The problem

`share` had been tried with curl and browsers. With other programs:

- rclone and lftp saved a folder's page as a file, and exited 0. Links to folders had no last slash.
- Only `bytes=N-` was read, and any other range got the whole file. `curl -r` of 100 bytes gave 315 MB, and rclone failed on any file that it splits.
- A resume with no validator was judged by the session's history, which [both mixed files and refused true resumes](bugs/drop/resume-joins-old-copy.md).

## What they send

Logged by a small test server, with Debian 12's programs. None of these sends `If-Range` or `If-Match`, though each was given an ETag.

| Program | In parts | To resume a file that it finds | Names the file by | Links that it follows |
|---|---|---|---|---|
| wget 1.21 | | `N-` | The URL, with its query | All, even `rel="nofollow"` |
| aria2 1.36 | A plain GET, and `A-B` | A plain GET, and `N-LAST` | `Content-Disposition` if it has a name (from its manual), or the URL | |
| lftp | A plain GET, and `A-B` | `N-` | The link | All without a query |
| rclone 1.60 | `A-B` | It never does | The link | The folder's own, without a query |

So the server cannot see which version a visitor holds. It can only choose the name under which the visitor holds it.

## The design

The page links to `report.TAG.pdf`, and any range of that is served for as long as the file is that version. The `download` attribute gives browsers
the plain name, and `Content-Disposition` gives none. The record of each session's downloads is gone.

We first took that for the whole cure. But people type the plain name, and mirrors save under the link's. These were the options:

| For the plain name | Why not, or why |
|---|---|
| Serve every range, as nginx does | `wget -c` over an older copy mixes, and exits 0 |
| Redirect to the tagged name | wget and curl keep the first name, and mix |
| Refuse every range | Exact. aria2 and `pget` fall back to one connection, but rclone fails on large files, and players cannot seek |
| **Refuse what the program would send to resume, and all parts once the file has had two versions** | It needs a table of nine programs' names. An unknown one is taken to resume with `N-`; one that resumes with `N-LAST` can still mix, and so can aria2 under a false name |
| Send aria2 the `Digest` that it asks for | The whole file would be read before the head |

| For mirrors | Why not, or why |
|---|---|
| Tagged links alone | Every file is saved under a name that its owner never gave it |
| A second link that mirrors pass over | The table shows that there is none: wget would fetch everything twice |
| **Plain links alone for rclone, lftp and wget** | An unknown mirror gets each file twice, and right |

A tag is a keyed hash of the path and the tag before it, and is bound to content at the first request. So a list stores nothing for its files.

## Why the table of names stays

Without `User-Agent`, FFmpeg's seek to byte N and `curl -C -` over N bytes of another file are the same request. So are rclone's last part and aria2's resume.
One of each pair must be served, and the other refused. These designs use no name. They were reasoned through, and none was built:

| Design | Where it fails |
|---|---|
| Serve a range only once the session has been sent all that precedes it | Players skip, and a cut download then lets an older copy be resumed, as it did in 0.3.0 |
| Serve a range only if the session has asked for a closed one that ends just before it | It suits rclone. But a lone `curl -r` and every seek are refused, and parts that arrive out of order must wait on a timer |
| Redirect every request to the tagged name, and refuse ranges on the plain one | `curl --fail -O` follows no redirect: it saves an empty file, and exits 0 |
| Refuse `N-LAST` from unknown programs, as `N-` is | It fails the last part of every unknown program's fresh download, to save the few that resume that way |

The last of those was built after all, for 0.4.1: a loud failure is better than a mixed file.

A true `curl -C -` under the plain name is refused for the same reason. After one cut download, resuming that part and resuming an older copy of the same length are the same
request with the same history.

## A second mirror

rclone and lftp go by dates, and so are given [made-up ones](bugs/drop/second-mirror-keeps-old-file.md).

Two oddities of names are left to the programs. lftp's `mirror` passes over one that begins with `~`, also from Python's server and however the link is written. `wget -r` saves `a%20b` as `a b`.

## More faults that this showed

**rclone leaves out a file whose `HEAD` gets 503, and exits 0.** With `--checkers 32` it lost 273 of 1,024 files, since a session may hold about 64 connections.
A higher limit only moves that. Now a session's further connections wait, and are refused only when none of its own has begun for 5 s. A `HEAD` was still refused while long downloads
held the whole share, though two runs of rclone with 65 and 80 slow transfers lost no file by it. So each session has one place more, for `HEAD` requests that have arrived whole and so cannot hold it. A refused `GET` is an error that rclone reports.
Letting all wait without end would leave it to rclone's own time limit.

**wget cuts a long name after 236 bytes,** which took the tag off a name of 80 Chinese characters. `wget -c` then mixed two versions from the page's own links. The tag now stands within the first 200.

**The second reading came too early for parts.** It ran before the file's last block, which a download in parts can fetch first. A later write through a mapping then
went unseen. It now runs before the block that is the last to be read for the first time.

## Times

On one machine, through `run` and a test network, at a load of 56 to 98 on 32 cores from other work. 0.3.0 and this version ran alternately, three times each. The load swamps
any difference in speed, so the table shows only what works, and the rough cost.

| | 0.3.0, seconds | Now, seconds |
|---|---|---|
| 315 MB, curl | 1.6, 3.8, 5.0 | 4.0, 2.6, 3.2 |
| 315 MB, `aria2c -x4`, by the page's link | 1.4, 3.5, 4.4 | 4.4, 2.1, 2.8 |
| 315 MB, rclone | Fails | 4.3, 2.3, 3.0 |
| 100 bytes of it | The whole file | 0.11, 0.10, 0.10 |
| A list of 100,000 files | 0.6, 1.3, 0.8, for 5 MB | 1.7, 1.0, 1.2, for 12 MB |
| 2,000 small files, rclone | None, and exit 0 | 7.7, 6.9, 5.9 |
| The same, lftp | None, and exit 0 | 19.2, 18.6, 18.9 |

That list takes the process to 68 MB, where it took 40. Each request is still a stream of its own, so a mirror of small files waits on round trips.

Of the players only FFmpeg was run. The names of mpv, VLC and GStreamer are from memory, and a wrong one costs seeking under the plain name.
