# A health check that visitors cannot fail

**Problem.** With nginx dead, all 229 visits failed while a standby idled. With nginx hung, the host stayed `healthy`. But any check that moves a service
is also a lever: a visitor who can fail it can split a backend's state between two machines, and learn of the second.

## A dead backend

The kernel is asked once a second whether the backend listens, as it already was for each visit. Two misses count, so that a quick restart moves nothing.
Ports that lead to one backend share the look.

## A hung one

A backend whose workers are all held by silent visitors looks exactly like one that has hung: no answer, and no byte to anybody. One idle connection does it to
a server with one worker. No passive rule can tell the two apart, so the host has to change something and look again.

| Option | Outcome |
|---|---|
| A time limit alone | Any visitor can fail it |
| Count visitors' errors, as proxies do | The same, more cheaply |
| No verdict while visitors hold connections | A real hang under load is never found |
| Keep one connection for probes | It blocks a server with one worker, and nginx closes idle ones first when it is full |
| Reset every stream before the verdict | A 4 s stall of the disk would cut every upload |
| **Follow whose turn it is on each connection, and reset only those that wait for the visitor** | Built. It costs a pass of the HTTP parser on ports that have a check |

Bytes to any visitor count as life, but only if the host had drained that socket before. Otherwise one slow download would hide a hang for as long as megabytes of buffers last.
A trickled upload counts as life if the kernel shows that the backend has read it.

**A wrong guess.** At first an unread answer counted as the visitor's turn only after a whole request. A model reviewer held a worker with a request for a large file that promised a body, and with a
head too long to follow. Unread bytes now count whatever the parser thinks, and so does trickling on a connection that it has given up.

New streams wait meanwhile. Without that, a visitor who reconnects takes each freed worker before the probe does.

**What stays.** A request that keeps every worker computing makes the host unwell, and that is true. A backend that serves some visitor and never the probe stays well until it answers 504.
A backend on another machine is not dialled just to see whether it lives, since servers log that; its first refused visit finds it out.
