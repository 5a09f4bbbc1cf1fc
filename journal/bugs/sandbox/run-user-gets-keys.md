# `run --user` used the client's keys

**Found by** the model tester for privacy.

**How it showed.** `run --user nobody -- curl` read a private service that the same user could not reach through
SOCKS.

**Cause.** `run` never said whose a connection was, so each counted as that of whoever started `run`.

**Fix.** nftables copies the user's id into the connection's mark, and the accepted socket inherits that. The
mark is the id's complement, so that an unmarked connection is nobody's and not root's.

**Considered, and wrong guesses.** Passing only the id of `--user` would leave out a server's workers that drop
root. Looking the socket up would lose those who write and close at once. nft refuses `mark set meta skuid` as a
mismatch of types, so 32 rules copy one bit each.

**Cost.** Those rules run once for a connection, and one more for each packet. A server that relied on root's
keys needs `keys-for`. Postfix, for one, delivers as the user `postfix`.

**Test.** `test_local_users.py::test_inside_run_each_user_has_only_their_own_keys`.
