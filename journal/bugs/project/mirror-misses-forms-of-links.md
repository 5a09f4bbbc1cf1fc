# The guide's mirror let some redirects out, and changed share buttons

**Found by** a model tester.

**How it showed.** `Location: https://www.example.org:443/new` passed unchanged, and so did one with only a fragment. A share button's `?url=` got the mirror's address, and an archive's link in JSON broke.

**Cause.** The pattern allowed no port and no `#`. Only a URL behind a bare `/` was kept.

**Fix.** Those forms have their lines. Keeping every URL behind `=` would miss unquoted attributes and `<meta>` refreshes, so other parameters still need a line each.

**Test.** `test_a_redirect_in_any_form_stays_on_the_mirror` and `test_links_to_other_sites_stay_as_they_are`, which failed without the fix.
