# A backend's name was never looked up again if its old address was silent

**Found by** the model tester for use in the field.

**How it showed.** For as long as anyone watched, visits hung or were `busy`, and `status` was healthy.

**Cause.** Only an error started the probe that looks the name up. A dial that timed out went back in the
queue for the same address.

**Fix.** Silence starts that probe too, which moves on to the name's other addresses and looks it up every 2
s. The backend stays up for 60 s of silence, since it may only have a full backlog, and is then reported down.

**Cost.** A distant backend that drops a dial may get one extra, empty connection.

**Test.** `test_backends.py::test_a_backend_whose_old_address_is_silent_is_found_at_its_new_one` and
`::test_a_backend_that_stays_silent_is_reported_down`.
