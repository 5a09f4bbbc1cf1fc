# `events` never said `removed` if the name was used again at once

**Found by** the model tester for clients.

**How it showed.** A service was removed, and another added under its name. Nothing was ever said of the old
address.

**Cause.** That of [events-miss-removed](events-miss-removed.md): two looks were compared, by name alone.

**Fix.** The same.

**Cost.** None.

**Test.** `test_host_settings.py::test_events_report_a_removal_though_the_name_is_used_again`.
