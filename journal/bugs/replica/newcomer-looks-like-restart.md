# A newcomer that replaces a cut-off host looks like its restart

**Found by** the model fixer of [another host's refusal](another-hosts-refusal-resets-streams.md), as what that fix leaves. **Open.**

**How it shows.** A host's links close, or it is silent for 30 s. A second host starts with neither `--standby` nor `--take-over`, and serves. The first one's
streams are reset, though it may be back within 45 s.

**Cause.** The old points say gone, and the new host ranks just below the old. A crash and a restart look the same.

**Not fixed.** A descriptor would have to say whose restart it is, which changes its format. Waiting 45 s in both cases would leave streams hanging after every crash.

**Test.** `test_winding_down.py::test_a_stream_outlives_its_hosts_closed_links_while_a_newcomer_starts`, expected to fail.
