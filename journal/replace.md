# Two processes on one state folder

**Problem.** A lone host that restarted with the guide's 60 s drain was down for 61 s: the new process could not have the folder until the old one had
finished its streams. A second folder means second guards, each a fresh chance of a hostile one.

## Who writes

| Option | Outcome |
|---|---|
| The new process reads only, and gets the folder once it serves | Rejected on paper. Its start makes keys, notes addresses and migrates files, all of which would need a second way. A `revoke` or a new pin in between would be lost |
| Both write, with a lock for each file | Rejected on paper. Two processes would each replace a lost guard, with different relays |
| **The old process lends the folder first, and holds its writes** | Built. The new one starts as any host does. Nearly all writes already went through one queue, so holding them is a few lines. Pins are used only once stored, so the old process cannot draw one |

Its cost is that the old process cannot store a `revoke` for a second or two. It answers `being_replaced`, and the commands ask again.

## The lock

| Option | Outcome |
|---|---|
| Release it, and let the new process take it | A third process can get in between, and the old one may then never get it back |
| Turn it into a shared lock | `flock(2)` does not promise that this is atomic |
| **Pass the descriptor** | The lock lasts while either has it, so neither's death needs any step. The metrics listener goes the same way, and never refuses a caller |

`SO_REUSEPORT` for metrics would let two unrelated hosts share a port without a word.

**A wrong guess.** The first design had the new process take over as soon as it had sent `leave`. A frozen old process could then wake after its
successor had been replaced in turn, see the connection closed, and take the folder back beside a live writer. The new one now waits for the answer.

**Built and removed.** Each draining process first opened a socket under `leaving/`, so that a later `revoke` could end its streams. Revocations travel between
instances anyway, and a draining process is one. The test of it passed with the mechanism gone. [Such sockets came back](bugs/daemon/second-restart-fails-health.md) for news that does not travel so.

## systemd

`systemctl restart` always waits for the main process to end before it starts another.

| Option | Outcome |
|---|---|
| `KillMode=process`, with the host lingering after a stop | Rejected: after `systemctl stop` the service must be gone |
| That, but only after `RestartKillSignal=`, by which a unit can tell a restart from a stop | Rejected on paper. The host would leave a stand-in for `serve --replace` to take over from. A stop that overtakes the restart, or a start that fails, leaves that serving under an inactive unit |
| Two units, with `StopPropagatedFrom` | Rejected: how it treats a restart differs between systemd's releases |
| `ExecReload=serve --replace` | Rejected: every reload would cut long streams after `drain`, and the command never returns |
| **The host starts its successor, and sends `MAINPID=`** | Built. `reload --or-restart` does it only when the program's file or a fixed setting has changed |

The successor is forked twice. As the old process's child, its death during the drain would be hidden from systemd.

**Not shown.** No test runs under systemd itself. The tests play its part on the notification socket, and compare the system calls with the unit's filter.

## Smaller choices

The process that `restart` starts is in the old one's cgroup and sandbox but is not its child, so that a service manager sees it end.
