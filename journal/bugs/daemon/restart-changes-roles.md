# A restart, or a newcomer, moved every visit to another host

**Found by** a model tester, in three ways. None had `--take-over`.

| How it showed | Cause | Fix |
|---|---|---|
| After the advised `chmod`, `restart` left the serving host standing by | The host id comes from a file's time of change, so the new process found no last run of its own | The running host hands its id over |
| Of two hosts that had started together, `restart` on the idle one took the service | They had one rank, and a replacement ranks one above its last run | It stays level if that step would pass another host |
| A new `--shared` host displaced one that had taken over from a dead shared host | It joined the rank of the dead host's entry | It joins only a host that it has heard, or its own last run |

**Considered.** The loser of a tie could drop a step, but a host of 0.4.0 would not have done so before its upgrade. A file's time of birth survives `chmod`, but every id would change at the upgrade.

**Left.** A running host of 0.4.0 hands over no id, so upgrade before the `chmod`, or give `--take-over`.

**Tests.** `test_it_keeps_its_place_before_another_host_though_the_folders_files_were_touched`, `MembershipTest.NoReplacementPassesAHostThatStartedAtTheSameMoment`, `MembershipTest.ANewcomerThatSharesDoesNotInheritADeadHostsRank`.
