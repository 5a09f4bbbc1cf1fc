# A start without the last one's proxy or bridges dialled directly

**Found by** a reading of the code, and shown by the model tester for privacy.

**How it showed.** `client` and `serve` each dialled two relays directly from a folder that had only ever used
a proxy.

**Cause.** The folder had a mark, `indirect`, which only `browse` obeyed. A direct start removed it. Ports and
`--source` left none.

**Fix.** The mark names each kind of setting in use, and a start that lacks one exits 2 unless it has
`--forget-route`. The empty mark of 0.2.0 is met by a proxy or by bridges. Values are not stored: they hold
passwords, and giving another is the operator's own word.

**Cost.** The mark's format is now `route-1`. A folder of 0.2.0 that used only ports or a source has no mark
until it has started once with them.

**Test.** `test_host_settings.py::test_a_folder_keeps_to_its_route_until_told_otherwise` and
`::test_the_mark_that_an_earlier_release_left_is_kept_to`.
