# A host restored with the guards of release 0.1.0 dialled nobody for hours

**Found by** the model tester for operators.

**How it showed.** With only `keys/` and an old `guards`, it said that no guard answered and waited out its seclusion. Every guard was up.

**Cause.** That format has no addresses, and there was no roster to find them in. It still [counted as having guards](../circuit/bars-end-seclusion.md).

**Fix.** A pin with no address counts only if there is a roster. Otherwise the node asks as on a first start, and keeps its pins.
The wait hid nothing: no guard could be tried, and the service came back straight after the outsider's answer either way.

**Cost.** None.

**Test.** `test_keeping_pins.py::test_guards_of_release_0_1_0_are_found_again_without_a_roster`.
