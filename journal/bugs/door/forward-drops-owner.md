# A forward dropped its owner's messages

**Found by** the model tester for connectors, and the model tester for privacy.

**How it showed.** `echo line > /dev/tcp/...` to a forward for a private service lost most lines. The sender
exited 0, and the log said `key_missing`.

**Cause.** The forward asks the kernel whose the caller's socket is. Once a closed socket's FIN is acknowledged,
which on loopback is at once, the kernel keeps only a stub that has no user.

**Fix.** A socket filter on the forward's listener drops each FIN until the connection has been accepted and its
user looked up. The caller's socket stays whole meanwhile, and it sends the FIN again. Only newer kernels report
the user of a closed socket; older ones report root, which must not be believed. So the forward first closes a
socket of its own and looks at what the kernel says. Inside `run`, nftables marks each connection with its user
as it is made, which needs no newer kernel. **On older kernels the forward's bug is still there.** Such a caller
gets no keys, and the log now says why.

**Considered, and wrong guesses.** Both notes thought that no fix was possible over TCP. `SO_PEERCRED` does not
cover TCP, a classic filter cannot read a packet's user, and the handshake ends before `accept`. Dropping each
first SYN would keep the caller alive on any kernel, but would cost every connection a second. A check of the
kernel's version was dropped, since a wrong number there would give strangers root's keys.

**Cost.** A caller that closes or half-closes before it is accepted has its end delayed by about 200 ms. If the
forward stands still for a minute or two, such a caller's kernel gives up, and the stream ends in a reset.

**Test.** `test_local_users.py::test_a_forward_knows_who_wrote_and_closed_at_once`.
`test_a_forward_knows_who_closed_where_the_kernel_does_not_say` is expected to fail. It takes the older kernels'
path by denying the forward its trial; no older kernel was run.
