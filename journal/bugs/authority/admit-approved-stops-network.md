# `admit approved` could leave no directory

**Found by** a model tester of the operator's tools, on 0.2.0.

**How it showed.** With only guards approved, the motion carried, and visits failed.

**Cause.** The check counted approved relays of any class.

**Fix.** It also asks for a guard of each colour, and a full arc of each ring.

**Cost.** None.

**Test.** `test_council.py::test_only_approved_relays_must_be_enough_in_every_class`.
