# Commands, configuration and the local network

## One description for flags and files

Every command takes its options from flags or from TOML, and a mistake must be named with its line.
CLI11 can read configuration files itself, but its reader is not a full TOML parser and keeps no line
numbers, and `serve` needs arrays of tables. So a command is plain data (`Command`, `Option`), and
flags and files both become one tree of `Setting`s, in which each value remembers where it came
from. A value is checked when it is used, by one function for each kind, so `--listen` and
`relay.toml:3` get the same words. This also keeps CLI11, which is slow to compile and to lint, in
one source file.

## Test networks are recognised by their cards

`network create` has no `--test` switch. A network whose authorities all have private addresses
cannot be a public one, and without the exemptions it would refuse every relay on the same LAN. So
that case gets the test parameters and a notice. One public card gives the strict rules, and nothing
can switch them off by mistake. The exemptions are covered by the fingerprint either way.

## `testnet` has no supervisor

Nodes must outlive the command, and tests kill them by process id. A supervisor would be one more
process to lose. `testnet` keeps a record instead, with each process's id, its start time and the
boot's id, so a reused id is never signalled. A zombie counts as down, since in a container nothing
may ever collect it.

Default ports are drawn from 10000 to 19999, below the kernel's ephemeral range. Asking the kernel
for a free port is simpler, but an outgoing connection could then take the port of a stopped node,
and `testnet start` would fail now and then.

Each key has a spare copy outside the state folder. An authority that lost its key could never
rejoin, and "emptied" may well mean the whole folder. Only the key is restored, never the
authority's record of its votes, which would be a rollback.
