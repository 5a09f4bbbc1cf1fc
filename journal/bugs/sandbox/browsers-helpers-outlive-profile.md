# A browser's helpers could write in its profile after it was erased

**Seen** once in CI, as "Directory not empty: 'Default'" in the teardown of `test_no_site_runs_beside_the_start_page_or_reaches_it`. It had two causes.

- **The test** removed its folder while a site's window was still closing. That window is a `browse` of its own, which outlives the start page on purpose. The tests now wait for every profile to go, which also checks that it does.
- **`browse`** killed the browser's process group, waited for its first process alone, and then erased the profile. The others could still be dying, and a crash reporter is in another session. What they wrote meanwhile stayed,
  and no later window removed it, since the folder no longer had `profile` in it. A confined browser could do the same, as removing the folder takes its private mount away.

| Option | Why not |
|---|---|
| Wait for the process group | It misses other sessions |
| Remove again until it works | A helper makes the folder anew |
| Make `browse` itself a subreaper | It would also inherit, and kill, the client that other windows use |
| **A reaper between `browse` and the browser** | Built, in `sandbox/child.cpp`. It ends only when all its descendants have. Windows had that already, by a job object |

`test_a_browsers_helpers_end_before_its_profile_is_erased` failed in all four cases before.
