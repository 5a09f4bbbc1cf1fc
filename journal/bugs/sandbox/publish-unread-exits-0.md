# `connect` exited 0 though a published server left its input unread

**Found by** a model tester who tried the fixes.

**How it showed.** A server behind `run --publish` ended its own direction, and died 1.5 s later with the
input unread. Without `run`, `connect` exits 1.

**Cause.** The published port waited until the program's system had acknowledged the bytes, and not until the
program had read them. It also passed on the host's end at once, after which TCP cannot report a loss.

**Fix.** It asks the socket diagnostics inside the namespace what is unread, and holds back either end until
nothing is. As at a host, the visitor's end waits 2 s at most unless the program has ended its own direction.

**Cost.** As in [end-held-for-unread-bytes](../session/end-held-for-unread-bytes.md): a server that reads only after the end
sees it 2 s later again, and one that ends its direction after that and drops its input is not noticed.

**Test.** `test_published_ports.py::test_connect_fails_if_a_published_server_leaves_its_input_unread`.
