# A resumed download joined two versions

**Found by** the model tester for connectors, from a model's reading of the code (a22).

**How it showed.** `curl -C -` exited 0 with 500 kB of the old file and 1.5 MB of the new.

**Cause.** Any range was honoured, and no validator was sent.

**Fix.** Each version has an ETag, keyed so that it shows no date, and `If-Range` is honoured. curl and wget
send none, so `Downloads` remembers what was sent under each name. A range with no validator is served only if
this version is the only one that this `share` has sent; otherwise it gets 412.

**Considered, and wrong guesses.** The note ignores the range and sends 200. wget then skips as many bytes as
it has and appends the rest, which joins the versions again. The 412 must also come before the 416, which curl
takes for a finished download.

**Since then.** `Downloads` is gone, and [the version is in the link](resume-joins-old-copy.md).

**Test.** `test_share.py::test_a_download_is_resumed_only_in_the_version_that_it_began`. `test_sharing` used
to resume a part that it had never downloaded, and now downloads it first.
