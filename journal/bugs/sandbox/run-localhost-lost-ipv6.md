# Inside `run`, `localhost` no longer led to `::1`

**Found by** a model tester. [A fix for `--publish`](publish-misses-localhost-ipv6.md) brought it, so no release has it.

**How it showed.** A program whose helper listened at `::1` was refused when it called `localhost`, and asking for that name's IPv6 address failed.

**Cause.** The name had been taken from `::1` in the `/etc/hosts` inside, so that a server which listens on `localhost` would take `127.0.0.1`.

**Fix.** The file is as in 0.4.0 again, and `--publish` reaches a server at either address. Its warning of one with only IPv6 is gone, with its test.

**Test.** `test_run.py::test_localhost_leads_to_either_loopback_address`, whose second case failed without the fix.
