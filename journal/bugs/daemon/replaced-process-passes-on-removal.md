# A replaced process told earlier ones that a service was removed

**Found by** CI, where `test_later_keys_end_the_streams_of_every_replaced_process[reload]` failed. Under sanitizers and load it failed 12 runs of 120, and `[restart]` 3 of 100.

**How it showed.** The oldest of three processes reset its streams and logged no reason.

**Cause.** The middle one dropped the service on hearing of later keys, and sent `removed` to its own predecessor, as a host in place does. That could arrive before the newest one's `serving`, and `removed` was not logged.
It could also be wrong. If the first was private, the second not, and the third private again, the first lost streams that it should have kept.

**Fix.** A replaced process passes on no news, since its successor reaches every predecessor itself. `removed` is logged. The test that found it is unchanged.

**What that broke.** A model tester found two things that the passing on had covered up.
- A process of 0.4.0 is known only to an unbroken chain of successors. After a stop or a rollback, only a replaced one could signal it, and no longer did. Now each hands the news that it receives, unchanged, to its record of that process.
- A frozen process dropped the news that waited for it if the sender had ended, as any control connection did. With two processes that was so before. The successors' socket now reads to the end.

**Tests.** `test_it_is_stopped_too_if_only_a_replaced_process_knows_of_it`, `test_a_frozen_process_learns_of_a_removal_from_a_successor_that_has_ended`.
`test_what_ends_a_service_in_one_replaced_process_does_not_end_it_in_an_earlier` failed 8 runs of 10 without the fix.
