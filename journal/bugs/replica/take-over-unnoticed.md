# A replaced host was never told, and both served

**Found by** the model tester for the operator's tools.

**How it showed.** After a service was taken back by `reload`, both hosts served for good, and returning visitors reached the old backend. If the
new host then died, the old one did not publish again. On slow links the same befell 8 of 72 services after a plain `--take-over`.

**Cause.** The old host was contested only when a publication clashed with its descriptor. A host that had once given way remembered the
revision to beat, and a new one could drop its first revision and pass with its second. Neither clashed.

**Fix.** A host remembers whom it replaces, whatever made it serve. Once its own descriptor can be found, it contests at that host's points
until most say gone, five times at most. A restarted host that has already heard "gone" from them does not.

**Cost.** Usually six more knocks for each service that is taken over. A host that takes over with no answer from the directories knows of no predecessor,
and still relies on a clash.

**Test.** `test_winding_down.py::test_a_host_that_takes_a_service_back_by_reload_is_the_only_one_to_serve` and
`Successions.AHostThatTakesOverContestsUntilTheLastOneHasGone`.
