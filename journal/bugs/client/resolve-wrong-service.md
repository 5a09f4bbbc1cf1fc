# A made-up address led to another service

**Found by** the model tester for connectors, and the model tester for privacy.

**How it showed.** A program under `torsocks` kept the address that it had been given for one service. After the
client restarted, that address was given to another service, which read the first one's password.

**Cause.** Each `AddressBook` counted from 10.192.0.1: one for every start, proxy, user and `run`.

**Fix.** A book now draws its numbers from `AddressNumbers`, which counts in the state folder's
`address-numbers` and writes before it gives. A new folder begins at random. Each start skips up to 1,023
numbers, so that a restored backup is unlikely to repeat itself. `run` borrows numbers from its client over the
control socket, and holds a DNS question until it has one.

**Considered, and wrong guesses.** A hash of the service would survive restarts, but anyone can grind a key that
collides in 22 bits. `run` does not write the file itself, since it is often root while the folder is the
client's. Reserving at every start would let a client that restarts every two seconds use up the range in hours,
so nothing is reserved until a name is asked for.

**Cost.** One name in 256, and the first after a start, waits for a write to disk. A client whose disk is read-only resolves
no new name. Inside `run`, a new name may wait for a running client. The range still comes round after four
million numbers, and two clients collide by chance, about once in four million pairs of addresses.

**Test.** `test_made_up_addresses.py`.
