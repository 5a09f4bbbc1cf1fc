# A program under `run` could reach a virtual machine's host

**Found by** a model's reading of the code. The systemd unit blocked it, and plain `run` and `browse` did not.

**Cause.** A network namespace does not hold every family of socket. `AF_VSOCK` leads to the hypervisor, and tells a guest's number.

**Fix.** A seccomp filter allows the six families that are known to stay inside, so the next such family is refused as well. It covers the three ways round a naive filter: a family with
high bits set, which the kernel cuts off; the 32-bit system calls; and io_uring, which makes sockets with no system call.

**Wrong guess.** [running-any-program](../../running-any-program.md) took seccomp to need `no_new_privs`, which breaks `postdrop`. A process that has just entered its user namespace has `CAP_SYS_ADMIN` there, and that is enough.

**Considered.** A hand-written filter saves a library, but needs each architecture's call numbers. Landlock knows no families.

**Cost.** libseccomp is linked in. Programs fall back from io_uring, or fail. A filter cannot read the arguments of i386's `socketcall`, so a program that uses it gets no socket at all.
A socket that the caller passes in is still the program's to use.

**Test.** `test_socket_families.py`.
