# In Firefox, a file that had grown was "damaged" at every try

**Found by** a model tester.

**How it showed.** A source chose a file, saved it longer, and pressed Send. Each try ended in "Use the form, or send a file with PUT".

**Cause.** Firefox states the old length and sends the new content, so the form's end is cut off. A script cannot see that a file has grown.

**Fix.** The refusal says to choose a changed file again. It still comes after the whole upload.

**Test.** `test_a_form_that_lacks_its_end_is_told_to_choose_its_files_again`, which failed without the fix.
