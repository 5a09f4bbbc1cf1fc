# The network stopped after a day without authorities

**Found by** the model tester for directories.

**How it showed.** With the authorities down, visits worked at 24.5 hours and all failed at 26. A week is promised.

**Cause.** Each relay replaced its handshake key daily and erased the old one an hour later, though origins know
only the roster's. The tests of outages used short periods, and never lasted a day.

**Fix.** A key is replaced only when the roster lists it and its predecessor is gone. The predecessor is erased an
hour after the new key is listed, or a week after it was replaced. A reading had also found that a failed save
deleted the file, so that a full disk and a restart lost the listed key. A new key now waits for the disk, for a
week at most, and failed saves are tried again.

**Considered, and wrong guesses.** A longer overlap fails, since the next day's key overwrites the predecessor. Keys
that relays sign for themselves, and origins keep, would let a relay mark each origin.

**Cost.** In an outage, or with a disk that refuses writes, a stolen key opens recorded last-hop requests for eight
days, and not 25 hours.

**Test.** `test_keeping_pins.py::test_visits_go_on_for_days_with_the_authorities_dead`, `HandshakeKeysTest.*`.
