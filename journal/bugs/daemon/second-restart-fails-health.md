# After a second restart, the newest process loses touch with the first

**Found by** a model tester.

**How it showed.** A slow upload through the first process held a backend's only worker. About 5 s after a second restart, the host called the backend hung, and its standby took over. Later keys did not reach the first process either: `revoke` exited 0, and the stream went on for 2 to 5 s. Nor does a turn to private, and then the stream can last until the drain ends.

**Cause.** Each process had a connection only to the one that it replaced, and passed its requests along. The second had no stream and exited, which cut the chain.

**Fix.** The chain is gone. Each replaced process listens on a socket of its own in the state folder, and every host that starts there connects to all: see `Predecessors`.
The new one says on what terms it serves each address, and the old one compares. So a frozen process finds the news waiting, and a service that was removed and comes back private is covered too.

Handing the connection on was rejected, since a crash of the second process would still cut it.

**Of the same kind,** by reading. Only a replaced process's first loop knew that it was replaced, so the others could publish once the successor had died.
They also kept their streams for up to 5 s after a turn to private. All loops now hear of both. A try with two loops made no private service public, since the turn to private had removed it there.

**Tests.** `test_replaced_process.py`. The cases with two restarts, and with a crash, failed without the fix.
