# Seats that erased a descriptor in a clock jump called it not found

**Found by** the model tester for the directory.

**How it showed.** The clocks of three seats jumped a day ahead, and they were restarted with the right time. They
became sure while empty, and fetches said `not_found`.

**Cause.** A directory erased by its estimate of network time, which follows the boot clock. Its disk still recorded
the founding incarnation, so three such disks passed for k good ones.

**Fix.** An announced ring's descriptors are erased only when an entry's own time is past their expiry. A derived
ring acknowledges nothing, and its hints still go by the estimate, or a week without authorities would fill the
store.

**What was tried.** The tester proposed to record what had been erased, and distrust such a disk. That turns the
wrong answer into an error, but still loses the descriptor.

**Cost.** While the authorities are down, expired descriptors of the last announced rings stay on the disk. They are
not served.

**Test.** `test_seats.py::test_seats_whose_clocks_jumped_past_the_expiry_keep_the_descriptor`,
`Directory.OnlySignedTimeErases*`.
