# The port that `run` asks for was open to every user

**Found by** the model tester who followed up leads at the edge.

**How it showed.** A client whose only proxy was a Unix socket let another user visit while its owner used
`run`. A reading found the same for the HTTP proxy that `browse` asks for.

**Cause.** The door was an ordinary proxy on a loopback port.

**Fix.** A door resets every caller but the client's owner and root, who alone can ask for one.

**Considered, and wrong guesses.** A secret from the control socket would do too, but would have changed what a
`run` that is already going sends.

**Cost.** `run`, `connect` and `browse` now need the kernel's socket diagnostics, as private services always
did.

**Test.** `test_local_users.py::test_a_door_is_closed_to_other_users`.
