# `lh_flush` confirmed bytes that were never read

**Found by** a model tester for clients.

**How it showed.** A backend in a container closed without reading. `lh_flush` gave `LH_OK`, and `lh_delivered` counted every byte. `connect` to the same port failed.

**Cause.** Each interface judged the receipts for itself, and the library took "arrived, reading unseen" for success. That is right only for a service, whose visitors say no more.

**Fix.** `fate_of`, in `session/fate.h`, decides between read, in doubt and lost. The library, `connect` and `run` translate it. The library has `LH_IN_DOUBT`, and `lh_arrived`,
without which a flush beside a steady writer could not tell when its own bytes had arrived.

**Cost.** A flush to a backend that its host cannot see never gives `LH_OK`.

**Test.** `test_endings.py::test_every_interface_tells_what_became_of_a_message`.
It fails on 0.4.0.
