# A name that was not UTF-8 was stored and printed

**Found by** the model tester for privacy.

**How it showed.** The bytes F4 90 80 80 passed into a name, and ended a program that read the output.

**Cause.** glibc's `mbrtoc32` accepts numbers past U+10FFFF.

**Fix.** `is_fit` refuses them.

**Cost.** None.

**Test.** `test_receive.py::test_names_in_a_form_are_made_harmless`, `SafeName.ItIsOnePlainFilesName`.
