# Choices in running a host

## Metrics without prometheus-cpp

Debian 12 ships prometheus-cpp only as shared libraries, and the binary must run when copied to a machine
with nothing but the C library. The choices were to give that up, to vendor the library with its web server,
or to print the text format ourselves. Every figure is already a number in `status`, so the last is a table
of thirteen rows and two format strings. The request is read by the HTTP parser that the proxy links. The test
parses the page with Prometheus's own Python client.

The table is an allow-list, so a field added to `status` cannot leak into the metrics. Public and wildcard
addresses are refused: a counter of visits lets a stranger visit an address and watch which machine counts.

## Where the allowed clients live

A command cannot edit the operator's configuration file without losing its comments, and often may not write
there. So `allow` and `revoke` keep `keys/NAME.clients`, in the one folder that is backed up.

Privacy could have followed from that file's existence. Then `allow` on the wrong name would lock every source
out of the tip drop, and a restore that missed the file would open the SSH service to all. So it is a separate
setting, and losing either half fails closed: `private` with no file admits nobody, and a file without
`private` stops the host.

## Offline identity keys

One file holds a delegation for each period: 168 bytes each, so about 180 KB for the default 180 days. The
host refuses to start with both that and the identity key, because the operator would believe that the key was
offline. The warning makes `status` unhealthy, since a log line is not read for months and an alert is.

Writing the guide showed a trap. Between moving the key away and installing the signing keys, a reload found no
key and would have made a new address. A reload now fails if a running service's key has gone.

## Added services are not remembered

A host that stored what `service add` told it would have two sources of configuration that could disagree, and
would bring back, after a restart, a service whose program is gone and whose port now belongs to another. It
keeps only the key, so the program gets the same address when it asks again.

## nginx and sshd in the tests

Installing their packages starts them, and blocking that start still enables them at the next boot. So the
tests unpack them. sshd then lacks the user that its package makes, which `libnss-wrapper` supplies.
