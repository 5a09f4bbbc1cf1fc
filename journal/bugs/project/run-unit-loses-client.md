# A server under its unit loses the client if that one's folder is replaced

**Found by** a model tester, under systemd 252.

**How it showed.** The client was stopped, its folder deleted and restored, and it was started. The server stayed up, and logged "no client is running" for good.

**Cause.** The unit hides all state by a tmpfs, and binds the client's folder into that. The mount keeps the old folder. So [the fix that hid the tips](server-unit-reads-tips.md) caused this.

**Open.** `PartOf` would restart the server with every restart of the client. `run` could exit once its folder has no links, but not if that was renamed. Neither was built. The manual says to restore into the folder.

**Test.** None: it needs systemd.
