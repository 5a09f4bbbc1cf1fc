# A host that called itself unpublished was replaced with no check

**Found by** a model tester.

**How it showed.** With the roster stopped, a host that had been off for two periods served every visit, but said "not published". `serve --replace` with a mistyped backend took its place at once, and every visit was `refused`. A plain `restart` left it offline for a minute.

**Cause.** Every check of the new process was skipped for a service that the old one did not call reachable, as if nothing could be worse.

**Fix.** Backends and signing keys are compared whatever the old one says, unless it is stopping. If it takes visits, the new one must stand by for it or take visits itself.
The tester's script then served 45 visits of 45, and the mistyped backend took none. Why the new process had stood still for a minute after the old one's sudden exit was not traced.

**Cost.** A process of 0.5.0 or before does not say that it is stopping, so a replacement with a worse backend is refused then too.

**Test.** `test_replace.py::test_a_host_that_is_not_reachable_is_not_replaced_by_one_with_a_worse_backend` failed without the fix.
