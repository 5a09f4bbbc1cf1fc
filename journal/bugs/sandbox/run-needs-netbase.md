# `run` never started on a minimal Debian

**Found by** a model tester.

**How it showed.** With only the package's dependencies, `ip` said that "udp" is no protocol, and `run` refused to start the program.

**Cause.** `ip` and `nft` look protocols up in `/etc/protocols`, which is in `netbase`. nftables only recommends that.

**Fix.** The package depends on it.

**Test.** `test_the_package_depends_on_what_run_calls`, and the finder's script, in which `netbase` mends it.
