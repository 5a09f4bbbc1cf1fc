# How often everyday programs end in doubt

## The problem

[Confirmed offsets](confirmed-offsets.md) gave doubt an exit status. A model that had not written them counted what that does to real programs.

Each of 18 commands ran five times under `run`, on twelve real relays: curl (plain, TLS 1.2 and 1.3, HTTP/1.1 and 2), `wget -r`, ssh, git and Python's urllib, against nginx, sshd
and Python's `http.server`. Every program succeeded. The machine's load was about 170 on 32 cores.

| Of 90 runs: success, doubt, loss | Backend beside the host | In another network namespace |
|---|---|---|
| 0.3.0 | 89, 0, 1 | 89, 0, 1 |
| Confirmed offsets | 79, 11, 0 | 0, 75, 15 |
| With the changes below | 78, 12, 0 | 0, 90, 0 |

Ten of the local doubts are curl over TLS 1.3 to a server that closes after its answer. The rest, and 0.3.0's losses, are wget's retries, which are a race.

## What was wrong

| Fault | Cause | Change |
|---|---|---|
| The 15 false losses | A backend that has closed answers the TLS alert with a reset, and a loss voids all that was only unseen | `run` judges the data by what was known when it let the alert go |
| The status was 3, and scripts were told to accept it | `run` passes its program's status on. 3 is a bad URL to curl, a failed write to wget, a failed script to psql and a missing folder to rclone | 121. curl's go past 100, the 60s and 70s belong to `sysexits.h`, 120 to Python, and 123 to 127 to `xargs`, `timeout`, `env` and shells |
| One vague line for five kinds of doubt | The verdict was a number | Each has its sentence, and `run` says that the program succeeded |
| An upload that `receive` refused and dropped was a doubt, and in 0.3.0 a success | A loss resets the stream, which would cut the refusal | It is a loss once the refusal has gone out. Stray bytes after a request for a file stay a doubt, so that the download is not cut |
| [Retries](bugs/sandbox/run-fails-after-retry.md) were misjudged both ways | Only first writes were compared | Whole requests are |

A refused upload that fits `receive`'s first read still exited 0, [until 0.4.1](bugs/session/refused-upload-exits-0.md).

## Evidence that would remove a doubt

None was found. These were reasoned about, and not built.

| Idea | Why it is no evidence |
|---|---|
| A distant backend ends cleanly, where a close with bytes unread would reset | `shutdown` ends cleanly too. Only sending it more bytes would tell the two apart |
| An HTTP answer | A server may answer before it has read, as `receive` does when it refuses |
| Look into a container through `/proc/PID/net/tcp` | It is evidence, but the host would have to search other users' processes, and there is no notice of a close |
| A TLS 1.3 record of an alert's size that follows the service's end | A program that has not yet seen the end may write two bytes of data |
| Read the record with the program's logged TLS keys | `run` would hold every plaintext, and many programs log none |

## What held

- 90 random histories of a server's reads, writes, pauses, ends and resets were each played directly and behind `--publish` on TCP and on a Unix socket. All 87 runs that left a byte unread exited 1, as in 0.3.0, and none hung.
- Over 4,500 further streams, the host, the client and both `run`s gained no descriptor and no memory.
- Nine visitors paused for 100 s while a distant backend sent 0.3 to 3 MB and then closed. Each got every byte. An unplugged user of SOCKS, `CONNECT` or the plain HTTP proxy was noticed in that time.
- Beside two programs that did nothing but close sockets, 80 verdicts of 80 were right. In 8 s the host used 0.24 s of CPU (0.3.0: 0.25). If those sockets had the backend's port number,
  which passes the filter, it used 2.9 s (1.2), since it now listens for as long as it has a stream. These are single runs, and the kernel's worker was not measured.

## A doubt that we made ourselves

`run -- aria2c -x4` against `share` ended in doubt now and then: every byte was read, but the end had no receipt. aria2 closes some connections in
mid-answer, so its socket is reset while that receipt is on its way. Two things then threw the receipt away.

| Change | Runs in doubt |
|---|---|
| None | 6 of 49 |
| Excusing an end if the service had ended too. This treated a symptom, and was taken out again | 3 workers of 4 met one within 15 s |
| With that, once both sides are reset, only the visitor's side decides. The other used to end the wait at once | 1 worker of 4 |
| That rule, and no word of the program's unread bytes until its own receipt has come. The client answered that word with a reset | 0 of 1,466 |
