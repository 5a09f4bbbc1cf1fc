# A browser started without its settings

**Found by** a model tester who tried the fixes.

**How it showed.** With `XDG_RUNTIME_DIR=/var/run/user/UID`, Firefox had an empty profile, and never reached the
site.

**Cause.** `browse` writes the profile through `/proc/PID/root` of the enclosure. An absolute link on the way
starts again at the writer's own root, so the settings went under the private mount and not into it.

**Fix.** The profile's folder is named by its canonical path.

**Cost.** None.

**Test.** `test_enclosure_surroundings.py::test_a_browser_has_its_settings_when_a_link_leads_to_its_folder`.
