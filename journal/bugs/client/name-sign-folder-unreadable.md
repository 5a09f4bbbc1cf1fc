# `name sign` made a folder that the web server could not enter

**Found by** a model tester.

**How it showed.** Under umask 027, readers got 403 for the list.

**Cause.** Only the file was made readable by all.

**Fix.** So is each folder that the command makes.

**Test.** `test_a_signed_list_can_be_reached_by_the_web_servers_user`.
