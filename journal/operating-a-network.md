# Votes, restarts and the package

**One command for every vote.** There are ten motions. A command for each would have doubled
`--help`, so `authority vote` takes the motion as words, from one table that also writes its help.
A vote goes to the operator's own running authority, and nothing is signed offline: the authority
already holds the key, and repeats the vote until it is carried.

Two slips are refused. `admit approved` with too few approved relays up would empty the roster in one
entry. And a replacement that names no sitting authority would otherwise be told only that it changes
nothing.

**`network status` asks an authority.** It could have fetched the roster with nothing but
`network.toml`. But an entry is signed by just a quorum, so it cannot tell whether the fourth
authority is dead or merely slow, and that is the whole question before a restart. The answer is
"safe" when the others alone are a quorum: heard from in the last 8 s, not rejoining, and caught up.
It is advice and not a lock, so two operators who ask at once both hear yes.

**`network.toml` never changes,** since its hash names the network. So a newcomer must reach one of
the founders' addresses. A retired authority still follows and serves the roster, which a test shows
by replacing the only one. Spare addresses outside the hash would be better, and are not built.

**Readiness means that the ports are open.** Waiting for health would hang a boot when the network is
down, and the first founder could never start. The message is one datagram, so libsystemd is not linked.

**Fixed users, not `DynamicUser`.** Keys are made by commands that run outside the unit, and files
that root wrote would be unreadable inside it. The package restarts nothing on upgrade, because four
authorities that upgrade themselves overnight would stop together.

No systemd ran where this was built. In its place the test runs each `ExecStart` under strace, through
a visit, and checks the calls and address families against the unit's lists. The mount and `/proc`
restrictions are checked only by `systemd-analyze verify`, and by reading the code for paths.

## What an operator sees and sets

**A host that looked healthy while 86% of its visitors were told busy.** Points refuse on a host's behalf, so
the host never knew. Each batch of introductions now carries how many were turned away since the last. A
point could lie about that, so the number only reaches `status`, and steers nothing.

**Logging.** Each trouble was to get a log line where it arises. But `status` already words them all, so a
daemon looks at its own status every 5 s, and logs what it finds twice running. That leaves out what passes
by itself at a start, and the log cannot disagree with `status`.

**The monthly quota** is a steady rate. Tor's relays run at full speed and then sleep, which needs a stored
count, and takes a guard away from its users every month, each time for a new draw. The price is that a small
quota makes a slow relay: 500 GB is 85 kB/s, which is too slow for a guard.

**A changed address** is followed by name. The authorities could tell a relay where it seems to be, but then
one that is reached through a tunnel would advertise the wrong end. So that is [a choice](relay-address.md), since 0.5.0.
