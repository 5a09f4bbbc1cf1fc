# The outside check of 0.5.0

A model tester who wrote none of the code listed what the brief and the manual promise, recorded real daemons under load and faults,
and judged the records with a checker of its own. It shares no code with [the rig's check](outside-check.md), and takes only `tools/switch` and `tools/flood` from the build. It is no audit.

## The result

**On the final code, 807072a3, one rule of 58 broke:** `reset_in_a_minute`, for 8 of 39,790 ends of streams, all in [one episode](#what-it-found).
The three runs had 27,481 visits, 13,094 fetches, 291 requests to revoke and 379 faults. No byte was wrong, no request came twice, no fetch was old, and no revoked client was served.
They ran once, side by side on four cores that were about four fifths busy. Fourteen rehearsals on earlier commits broke three more rules. Each rule caught a violation that was planted in the final records.

## How it records

Each node is a machine: a network namespace with a disk in memory, on a line of the switch. So the kernel's TCP meets the delay and the cuts, and a machine that loses power comes back knowing none of its connections.
There are 4 authorities, 30 to 54 relays at `--log-level debug`, 8 hosts and 4 clients. Round trips take 30 to 100 ms, and periods 1 to 10 minutes. `steady` has started. One host's and one client's clocks are wrong by half an hour.

| Hosts | Serve |
|---|---|
| A lone one | Two public services, whose points it stores |
| Another | One with early data, and a private one |
| A first host and its standby | One with early data, and a private one |
| Two that share | A public and a private one |
| One that is flooded, and left a twentieth of the time | A public one |
| One that is killed after each publication | A new service every 10 s, which nobody repairs |

About 13 short visits a second go through SOCKS, `CONNECT`, plain HTTP and `connect`, unevenly, in bursts, and half of the first two with the request written ahead. About 20 streams last 10 to 50 s. Both ends check every byte.
About 7 fetches a second are made, half of them by a client that lives for eight and so remembers nothing. One client is always allowed, one never, and one is allowed and revoked by turns, with a stream open.

| Kind | Faults |
|---|---|
| Process | SIGKILL, SIGTERM, SIGSTOP, stalls of 0.4 s in every second, `--replace`, `sleep` |
| Line | Cut both ways, outwards or inwards; 150 ms more each way; 1 Mbit/s; 5% lost; a split |
| Machine | Power lost; then an old disk, restored or rolled back in place; or only `keys/`; a full disk |
| At once | Two guards of one colour, all authorities, a third of the relays' disks, every machine |

Relays are mostly chosen among the guards that an end has dialled, and the seats and points that a host names.

## The promises and their rules

A rule applies wherever its promise's conditions hold, as the record shows them. A known issue excuses nothing.
For each rule, one event of a real record is spoilt as the last column says, and the rule must then break. The counts are of the final runs.

| Promise | Rules, with their cases | Planted |
|---|---|---|
| An acknowledged descriptor can be fetched, with two seats out | `fetchable` 7,140, `fetchable_when_dead` 1,776, `never_not_found` 9,405 | `no_quorum`; `not_found` |
| A fetch is never old | `never_older` 10,133, `same_bytes` 11,375, `client_never_goes_back` 11,375, `never_last_periods` 9,360 | A lower revision; another digest; the last period |
| Nor expired, and ends in 25 s | `never_expired` 11,375, `fetch_in_25s` 12,945 | An earlier expiry; 26 s |
| An acknowledgement has five seats, and is the only and highest one | `five_seats` 4,314, `one_per_revision` 4,314, `revisions_rise` 1,485, `publish_in_10s` 158 | Four seats; a twin; revision 1; `timeout` |
| Bytes are right, or the stream is reset | `bytes_at_visitor` 19,954, `bytes_at_backend` 19,836, `no_clean_empty_stream` 15, `exit_0_means_read` 708 | A wrong byte; a short or empty clean end; unread input |
| A request arrives at most once, at its own service, and not at all if it was held back and failed | `at_most_once` 19,877, `right_service` 19,877, `failed_means_unsent` 3,548 | One more arrival; another service |
| No relay or client keeps an address | `no_address_at_relays` 886, `no_address_at_clients` 108 | One in a log |
| A flood gets `busy`, and never silence | `busy_never_silent` 5,963, `flooded_serves_or_is_busy` 45, `flood_reaches_no_backend` 1 | A silent introduction; `timeout`; a connection |
| A visit is served in 10 s, from 45 s after a fault | `served_in_10s` 2,275 | 10.1 s |
| Visits go on with two relays out or any number slow, and with no authority | `visits_go_on` 6,621, `visits_without_authorities` 1,026, `reachable_is_true` 5,070 | `timeout` |
| A stream outlives six relays, and a cut of an end for 25 s | `stream_outlives_relays` 15,866, `stream_outlives_a_short_cut` 1,199 | A reset |
| Nothing hangs | `listed_error_by_30s` 5,682, `reset_in_a_minute` 39,790 (**8 broken**), `every_visit_ends` 21,831, `dead_host_error_in_15s` 39 | A bare end; 62 s; no end; 16 s |
| Errors are true | `http_codes` 779, `refused_is_true` 24,872, `offline_is_true` 4,037, `not_found_is_true` 3,791, `key_errors_are_true` 20,102, `dead_host_is_not_busy_or_ok` 96 | Each, said falsely |
| Only allowed clients get in, and a revocation holds on every host | `only_allowed` 678, `revoked_gets_no_visit` 3,835, `revoked_passes_no_byte` 40, `revoke_succeeds` 27 | An arrival; one byte written after it; `unconfirmed` |
| Another host serves within 30 s, and a standby gives way again | `other_host_serves_by_30s` 95, `standby_gives_way` 274 | `timeout`; an arrival at the standby |
| No visit fails in a replacement, or a stop beside another host | `handover_fails_no_visit` 990, `replacement_succeeds` 10 | `timeout`; a failed replacement |
| A lone host keeps its points over a restart | `restart_keeps_points` 5 | A new instance |
| A host dials only its guards, and only silence leads to a third | `host_dials_only_guards` 520, `third_guard_only_for_silence` 60, `guards_change_slowly` 42 | A dial of an authority, or of every guard |
| The roster never forks, and `steady` has started | `never_forks` 7,874, `steady_has_started` 644 | Another head; no start |
| Daemons stop cleanly, never crash, answer, and are healthy 45 s after a fault | `never_crashes` 1,506, `status_answers` 44,211, `healthy_45s_after` 4,913 | SIGSEGV; no answer; a trouble |

**A control on real processes** rolls every relay back to an old disk, which is more than the promise allows. `never_not_found` caught it in two rehearsals, 2 and 11 times.
On the final code it broke only `reachable_is_true`, 3 times, and no rule on fetches. Why not was not traced, so it is a weak control.

## What it found

| Finding | How it showed | Now |
|---|---|---|
| A private host cannot go back to 0.4.1 | By trial, 0.4.1 calls the new `NAME.listed` damaged and does not start. Relays, authorities and clients do go back | The changelog says so, and gives the way |
| [A fetch gives an expired descriptor after a blackout](bugs/roster/expired-fetch-after-blackout.md) | `never_expired` | A known issue, with an expected failure |
| A silent host's error can take over 15 s on quick lines | `dead_host_error_in_15s`. The host had been slow for 0.2 s, just before it was cut off. Visits ended after up to 24.5 s. The specification waits 20 s for a host that answered late in the last minute, so that is the likely cause | The promise now names this case. The rule still allows 15 s |
| A burst is `overloaded` behind a full guard | `visits_go_on`: 4 of a burst of 12, while one of the client's guards was cut off and another had 1 Mbit/s for all its users | The error is true, and the known issues have it. The rule knows no bandwidth, and stays so |
| Streams were reset 61.5 to 64.3 s after their last byte | `reset_in_a_minute`, on the final code. A private host's line was cut to 1 Mbit/s, and eight streams of one client stood still. 9 to 12 s later the host lost power, and came back with an old disk. They were reset 51 to 53 s after that loss | The record cannot show whether they had a path while they stood still, so the promise may have held. It is listed, with no test, and was not repeated or traced |

## The runs

| Commit | Scenes | Visits | Fetches | Faults | Broken |
|---|---|---|---|---|---|
| 35b04fb5 | Late relays, hand-overs, restarts, a take-over, then faults of relays and of ends | 8,290 | 4,602 | 63 | `healthy_45s_after` 3, by the recorder's mistake |
| | A flood, a storm, no authorities, a split, a blackout, emptied relays | 8,728 | 4,189 | 163 | The same |
| | A storm on 54 relays | 6,827 | 3,639 | 107 | None |
| | Private services, with 121 revocations | 8,115 | 4,286 | 104 | None |
| | Restarts and hand-overs, and then the control | 8,231 | 4,578 | 147 | Only by the control: `never_not_found` 2 |
| | Pairs of guards, and floods beside them | 11,405 | 3,482 | 56 | None |
| | The same guards, nearly idle, on 50 relays and 100 ms | 369 | 3,425 | 53 | None |
| | Faults of hosts and a client | 7,169 | 3,804 | 60 | None |
| | Private services, with 143 revocations and disks rolled back | 8,764 | 4,037 | 81 | None |
| | A storm, with a third of the relays and a client on 0.4.1 | 8,598 | 4,040 | 121 | None |
| | Lone hosts, with disks rolled back | 10,690 | 4,705 | 84 | None |
| fcb07e0c | *Parts:* late relays, hand-overs, restarts, guards, a take-over, a flood | 9,486 | 4,461 | 64 | `visits_go_on` 4 |
| | *Storms,* on 54 relays: as the second run | 9,195 | 3,978 | 207 | `never_expired` 2 |
| | *Private,* with 148 revocations | 10,066 | 5,034 | 115 | `dead_host_error_in_15s` 1 |
| 807072a3 | *Parts,* on a new seed | 9,172 | 4,439 | 65 | None |
| | *Storms* | 8,842 | 3,821 | 208 | None |
| | *Private,* with 162 revocations | 9,467 | 4,834 | 106 | `reset_in_a_minute` 8 |

The rehearsals shared a machine whose load was 40 to 150. The recorder was never over 0.5 s late, but once in each control, and for 0.64 s in the final blackout.

### What was changed after a hit

No limit was loosened. These were mistakes in the recorder or the checker, and the table counts by the final rules.

- `connect` was started outside its client's namespace, and refused. Those runs were begun again.
- A `revoke` that fails as `unconfirmed` also has the field `revoked`, and was taken for a success.
- The recorder repeated an `allow` for ever after a host had been restored, where the manual has the operator give `--forget-silent` once. A sharing host then truly lacked the client, and said so. Three such reports remain in each of the first two runs.
- A sharing host is unhealthy between the `allow` on the other host and its own, and while it then publishes. `healthy_45s_after` now leaves out that one service's trouble until 10 s after the second `allow`.
- `restart_keeps_points` wanted all points in `status` within 6 s. That lists only those that work, and on 50 relays they return one by one. It now wants the same instance, the same descriptor, and no new point.

## What it does not show

- Nothing lies, forges or runs twice. There are no bridges, IPv6, slow disks, changes of the roster's members, or relays short of CPU.
- A disk in memory loses no unsynced write. Old disks stand in for that. The machine's boot id never changes.
- It sees which guards a node dials, but no path. The flood is 250 introductions a second, and fills no relay.
- A visit is not owed while its client or lone host has a fault, nor for 45 s after. In the final runs none of 4,884 failed once both ends were back.
  Nor is one owed in these cases, where some failed: 42 of 555 while an end was slow or its disk full, 3 of 1,565 around a fault of one of two hosts, and 2 of 1,016 with over two relays out.
- `steady` was started at the founding, and not by a vote under load.

## Each promise of 0.4.0

The list of 203 promises was made at c346809d, and its ids are kept here. Each was compared with today's manual and changelog.
Tests were matched by name, and checked to exist and to be no expected failure. Their bodies were not read, and a promise with several parts may have a part that no test covers. *Italics* are rules above.

### Changed

| Id | What changed | What the changelog says users gain |
|---|---|---|
| R24, O9 | A network must pass through 0.4.1, and a private host goes back only without `NAME.listed` | A restored or edited list revokes nobody elsewhere. For the first it gives only the reason, that the older behaviour is gone |
| H8 | Only `revoke` reaches other hosts, and it fails unless they confirm | The same |
| P14 | Two guards of a colour see a node's address | It leaves a slow guard |
| P15 | A guard can tell a heavy load in the other colour | That load cannot move the node |
| P8, P12 | Late relays are avoided, and replaced in a session | Visits go around slow relays |
| P21, S7 | Points' keys are on a lone host's disk, and a hello can be replayed once after a restart | Visitors are served at once after a restart |
| D13, O12 | A store can reach three times `--storage` | Copied junk keeps no service out |
| D12, C1 | Hosts publish closer to the period, and a restarted client is `ready` before it has dialled | A network recovers from a restart with less work. For the first no gain is named |
| S17 | A backlog starts another session, and so does each connection of git or curl | A transfer delays no new connection, and later credentials are kept apart |
| C7, C26 | `bad_response` and `incomplete` replace a reset and some `in_doubt` | No browser repeats a request, and a lost upload can be sent again |
| E6 | A frozen or cut-off host's error takes 15 s, and not 8 (0.4.1) | A host that pauses serves the visits that began meanwhile |
| H22 | A stalled transfer can hide a hang (0.4.1) | A health check cuts no transfer |
| L4 | A flush can end in doubt (0.4.1) | It no longer takes a doubt for success |

### Held only in part, or not shown

| Id | Promise | Short of it |
|---|---|---|
| B5, B11, E1, E9 | A flooded service says `busy`, and serves its honest visitors | It held here. It fails where the flood fills the relays: see the known issues |
| P10, E18 | Neither the far side nor a refusal moves a node among its guards | On a thin line, and in a surge: see the known issues |
| C17 | `share` sends one version or fails | lftp's `mirror` can keep an old copy: see the known issues |
| B7, E10, E11 | The target's size, and the flood's figures | They are goals, which only the rig measures |
| O20 | Links use BBR, and `status` shows it | True by trial. No test asks `status` |

### The same, or stronger

| Id | Shown by |
|---|---|
| B1 | *fetchable*, *fetchable_when_dead*, *never_not_found*, `test_seats.py` |
| B2 | *never_older*, `test_a_forged_descriptor_is_refused_and_an_honest_one_wins` |
| B3 | *bytes_at_visitor*, *bytes_at_backend*, `test_streams.py` |
| B4 | *no_address_at_relays*, `test_no_log_or_disk_holds_an_origin_or_an_address` |
| B6 | *served_in_10s*, `test_no_relay_is_next_to_both_ends_of_a_visit` |
| B8 | `ForkChain.*`, `Handshake.*`, `DescriptorTest.*`, `Ring.*` |
| B9 | *served_in_10s*, `test_clocks_wrong_by_half_an_hour_cost_nothing_across_a_rollover` |
| B10 | *visits_go_on*, `test_repair.py` |
| B12 | `test_a_copy_of_the_binary_needs_only_the_c_library` |
| D1 | *fetchable_when_dead*, `Outages.*` |
| D2 | `test_seats_that_crash_just_after_a_replacement_need_no_authority`, `test_a_rolling_restart_of_every_relay_fails_no_fetch` |
| D3 | *never_older*, *same_bytes*, `Races.*`, `Liars.*` |
| D4 | *client_never_goes_back* |
| D5 | `test_a_forged_descriptor_is_refused_and_an_honest_one_wins`, `DelegationTest.*` |
| D6 | *one_per_revision*, `Twins.*` |
| D7 | *five_seats*, *revisions_rise*, `test_two_seats_die_and_a_third_loses_power` |
| D8 | *never_expired*, *never_not_found* |
| D9 | *never_last_periods* |
| D10 | *fetch_in_25s*, `Lookup.AFetchBacksOffAndEndsInTime` |
| D11 | *publish_in_10s*, `test_with_the_authorities_and_a_seat_down_a_host_is_visited_and_acknowledged` |
| D14 | `LmdbStoreTest.*`, `test_a_relay_outlives_a_store_that_is_truncated_under_it` |
| S1 | *bytes_at_visitor*, *bytes_at_backend*, *no_clean_empty_stream* |
| S2 | *served_in_10s*, `test_server_speaks_first_and_either_side_may_half_close` |
| S3 | *served_in_10s* |
| S4 | *right_service*, `test_tampering_with_handshakes_and_introductions` |
| S5 | *at_most_once*, `test_early_data.py` |
| S6 | `Streams.ARequestThatCrossesADismissalIsServedOnce` |
| S8 | *stream_outlives_relays*, *stream_outlives_a_short_cut* |
| S9 | *reset_in_a_minute*, *every_visit_ends* |
| S10 | `test_stalled_readers_stop_their_own_writers_only` |
| S11 | *visits_go_on* |
| S12 | *served_in_10s*, `test_time.py` |
| S13 | `test_repair.py`, `test_dead_introduction_points_are_replaced` |
| S14 | *visits_go_on*, `test_visits_go_on_when_a_guard_answers_but_reaches_no_relay` |
| S15 | `test_machines_with_only_ipv6_work_and_a_move_there_draws_no_more_than_it_must` |
| S16 | *dead_host_is_not_busy_or_ok*, `test_a_busy_session_confirms_nothing_without_its_host` |
| S18 | `test_a_service_takes_early_data_only_while_it_asks_for_it` |
| S19 | `test_visits_work_where_large_packets_vanish` |
| S20 | `test_a_peer_that_vanishes_is_noticed_and_one_that_pauses_is_kept` |
| S21 | `Striping.*`, `test_a_session_that_moves_keeps_to_the_visitors_colour` |
| E2 | *listed_error_by_30s*, `test_errors_of_a_broken_network` |
| E3 | *http_codes*, `test_errors_that_need_no_fault` |
| E4 | `Verdict.Table` |
| E5 | *dead_host_is_not_busy_or_ok*, *refused_is_true* |
| E7 | `test_limits.py`, `test_fair_shares.py` |
| E8 | `VisitTest.WithNoCapacityItFailsSoonAndSendsNothing` |
| E12 | *flood_reaches_no_backend*, `test_the_tool_and_the_host_count_the_same` |
| E13 | `WaitingRoomTest.AFloodOnOneLinkDoesNotShutOutOthers` |
| E14 | `test_a_client_out_of_files_says_so_and_answers_status`, `test_a_host_out_of_files_is_busy` |
| E15 | *never_crashes*, `test_garbage_closes_the_link_and_not_the_node` |
| E16 | *offline_is_true*, `test_a_draining_host_is_offline` |
| E17 | `test_a_network_serves_its_capacity_in_a_surge_and_then_recovers` |
| E19 | *served_in_10s*, `test_a_network_short_of_packets_recovers_from_a_cut`, `test_a_network_short_of_packets_recovers_from_a_restart_of_every_node` |
| P1 | *no_address_at_relays* |
| P2 | `test_no_relay_is_next_to_both_ends_of_a_visit` |
| P3 | `test_no_relay_is_both_a_pin_and_a_visible_hop`, `PinnableTest.*` |
| P4 | `PathTest.SilenceNeverLeadsOutsideTheVanguards` |
| P5 | `DescriptorTest.*`, `test_no_seat_is_shown_a_hello_or_a_host_unless_both_ends_ask` |
| P6 | `BlindHello.*`, `test_an_authority_shows_the_whole_network_and_names_no_relay` |
| P7 | `PathTest.PathsAreFullLengthWithUnrelatedPinsAndAVisibleEnd` |
| P9 | `PathTest.MonthsOfWatchingLaterPinsLeaveAboutHalfOfAllRelaysInDoubt` |
| P11 | `test_a_new_relay_is_used_only_a_fixed_time_after_its_entry` |
| P13 | *host_dials_only_guards*, `SeclusionTest.*` |
| P16 | `test_credentials_share_nothing_and_one_identity_shares_a_visit`, `test_no_two_users_share_a_session` |
| P17 | `test_two_visits_by_one_client_share_nothing_past_the_guard` |
| P18 | `test_a_client_resolves_nothing_and_dials_only_the_network` |
| P19 | `test_tampering_with_data_changes_no_byte_and_no_mark_passes` |
| P20 | `Kem.*`, `HybridTest.*` |
| P22 | *no_address_at_clients*, `test_a_client_keeps_no_record_of_what_it_visits` |
| P23 | `test_an_ephemeral_service_leaves_no_trace_and_ends_with_its_connection` |
| R1 | *never_forks*, `Simulation.TheRosterKeepsItsRulesAndGoesOn` |
| R2 | `test_a_fork_stops_fetches_but_not_visits_until_a_recovery_entry` |
| R3 | `test_authorities.py`, `Rules.OneAuthorityMovesNeitherTheTimeNorALine` |
| R4 | `test_a_wiped_authority_comes_back_and_its_vote_counts` |
| R5 | `test_three_empty_disks_wait_for_a_recovery_entry` |
| R6 | `test_no_draft_is_made_while_the_roster_goes_on_though_the_clock_is_off`, `test_a_draft_from_a_file_that_is_far_behind_the_relays_is_refused` |
| R7 | `test_two_authorities_with_clocks_two_years_ahead_only_stall_the_roster` |
| R8 | `test_nodes_whose_boot_clock_jumped_a_day_work_after_a_reboot` |
| R9 | `test_an_authority_that_cannot_sync_its_vote_casts_none` |
| R10 | `test_a_withdrawal_says_withdrawn_carried_or_unknown` |
| R11 | `test_a_vote_for_a_newcomer_waits_until_it_runs` |
| R12 | `test_a_newcomer_joins_through_a_founder_that_has_retired`, `test_the_fingerprint_covers_the_fallbacks` |
| R13 | `PublicRules.*`, `test_the_smallest_network_works_again_after_a_restart` |
| R14 | `Rules.TheSeedComesAfterTheMembersFromMoreThanOneAuthority` |
| R15 | `test_strangers_get_no_role_until_all_are_admitted`, `PublicRules.ANewcomerNeedsProbationAndApprovalForARole` |
| R16 | `test_rulings_on_relays` |
| R17 | `Classes.NoFamilyOrSubnetHasOverATenthOfALargeClass`, `PublicRules.StrangersCannotFillASubnetOfEitherVersion` |
| R18 | *visits_without_authorities*, `test_visits_go_on_for_days_with_the_authorities_dead` |
| R19 | *healthy_45s_after* |
| R20 | `test_any_node_shows_the_network`, `test_a_restart_is_not_safe_while_two_others_cannot_talk` |
| R21 | `Weighing.*`, `Duties.TheLeastOfThreeRatesSetsTheWeight` |
| R22 | `Budgeting.*` |
| R23 | `test_votes.py`, `Requiring.*` |
| R25 | `test_lone_authority.py` |
| H1 | *reachable_is_true*, `test_status_follows_an_outage_of_the_network` |
| H2 | `AddressTest.*`, `test_letter_case_and_subdomains_do_not_matter` |
| H3 | `KeyFileTest.*`, `test_keys_and_guards_are_on_disk_before_they_are_used` |
| H4 | `test_a_lost_key_is_never_silently_replaced`, `test_a_named_address_needs_its_own_key` |
| H5 | `test_a_host_with_an_old_key_says_when_it_has_drawn_new_guards` |
| H6 | `test_signing_keys_warn_run_out_and_are_renewed` |
| H7 | *only_allowed*, `test_a_private_service_needs_the_right_key` |
| H9 | *key_errors_are_true*, `test_an_allow_that_fails_after_its_rename_lets_nobody_in` |
| H10 | *other_host_serves_by_30s*, *standby_gives_way* |
| H11 | `test_a_copy_of_a_running_host_stands_by_unless_it_takes_over` |
| H12 | `test_add_does_not_answer_before_the_service_is_reachable` |
| H13 | `test_the_developer_guide`, `test_a_connection_ends_only_its_own_service` |
| H14 | `test_a_unix_backend_needs_a_protocol_that_notices_a_cut` |
| H15 | `test_the_proxy_line_names_each_session`, `test_each_session_has_its_own_address_at_a_loopback_backend` |
| H16 | `test_a_backends_name_is_looked_up_off_the_loop_again_and_at_every_address` |
| H17 | `test_sigterm_lets_a_stream_finish`, `test_a_second_signal_resets_the_streams_that_were_draining` |
| H18 | `test_hosts_that_share_each_get_a_part_and_say_so`, `test_a_host_that_lacks_a_client_shares_only_once_it_has_it` |
| H19 | `test_no_first_visit_fails_once_one_of_three_is_lost` |
| H20 | *handover_fails_no_visit* |
| H21 | *replacement_succeeds*, `test_replace.py` |
| H23 | `test_health.py` |
| H24 | `test_healthz_follows_a_backend_that_fails_hangs_and_dies` |
| H25 | `test_loops.py`, `test_a_host_that_states_its_capacity_uses_as_many_guards_as_that_takes` |
| H26 | `test_later_keys_take_an_address_back_and_a_retirement_ends_it` |
| H27 | `StolenKeys.*`, `KeyWatchTest.*` |
| H28 | `Generations.*` |
| H29 | `DescriptorTest.ARetirementIsSmallAndNeedsTheIdentityKey` |
| C2 | `Socks.*`, `test_bytes_and_a_half_close_sent_before_the_reply_are_kept` |
| C3 | `test_socks4a_torsocks_and_http_at_the_wrong_port`, `test_made_up_addresses.py` |
| C4 | `test_other_names_are_refused_and_never_dialled` |
| C5 | `HttpProxy.*` |
| C6 | `HttpProxy.*`, `test_each_request_of_a_kept_connection_goes_to_its_own_service` |
| C8 | `test_local_users.py` |
| C9 | *exit_0_means_read*, `test_receipts.py`, `test_run_losses.py` |
| C10 | `test_forwards_wait_for_a_client_and_outlive_it` |
| C11 | `test_each_command_has_a_session_of_its_own`, `test_check_times_each_step_or_names_the_one_that_failed` |
| C12 | `test_guide_visiting.py` |
| C13 | `test_closing_one_window_cuts_off_no_other`, `test_a_folder_keeps_to_its_route_until_told_otherwise` |
| C14 | `test_nothing_else_resolves_or_connects`, `test_socket_families.py` |
| C15 | `test_it_needs_no_root`, `test_it_refuses_to_start_what_it_cannot_confine` |
| C16 | `test_published_ports.py` |
| C18 | `test_receiving`, `test_receive.py` |
| C19 | `test_receiving`, `test_a_coded_upload_is_refused` |
| C20 | `test_the_address_ends_with_the_terminal`, `test_a_share_does_not_offer_its_own_guards` |
| C21 | `test_guide_blocked.py` |
| C22 | `test_bridges_get_past_a_firewall_that_drops_every_listed_address`, `test_bridge_keys.py` |
| C23 | `test_a_first_start_asks_fallback_relays_and_needs_no_authority` |
| C24 | `test_the_control_socket_answers_each_line_in_order`, `test_every_request_refuses_a_field_that_it_does_not_know` |
| C25 | `test_a_chat_program_has_ids_events_keys_and_its_callers` |
| C27 | *stream_outlives_a_short_cut*, `test_sleep.py` |
| C28 | `test_without_pins.py` |
| M1 | `test_a_listed_name_leads_the_same_way_by_every_door_and_follows_an_update` |
| M2 | `test_a_forged_older_or_oversized_list_is_refused` |
| M3 | `ListFollower.*` |
| M4 | `test_a_changed_name_takes_no_client_key_with_it`, `test_a_name_opens_in_a_browser_and_follows_its_list` |
| M5 | `Names.*` |
| L1 | `test_it_takes_no_signal_port_or_process_and_lets_its_application_exit`, `test_the_guides_chat_programs_are_built_against_the_package_and_talk` |
| L2 | `test_the_c_interface` |
| L3 | `test_the_c_interface`, `test_asyncio_streams` |
| L5 | `test_the_c_interface` |
| L6 | `test_each_of_many_contacts_and_a_stranger_is_identified`, `test_a_listener_takes_a_whole_backlog_with_few_files_and_is_then_busy` |
| L7 | `test_the_c_interface`, `test_an_application_goes_through_a_proxy_or_through_a_transport_that_it_runs` |
| O1 | `test_a_mistake_gets_one_line_that_names_it` |
| O2 | `test_failures_are_json_when_asked` |
| O3 | `test_a_mistake_in_a_file_is_named_with_its_line` |
| O4 | *never_crashes*, `test_a_signal_stops_a_daemon_cleanly`, `test_a_state_folder_has_one_user_and_a_version` |
| O5 | `test_machine_faults.py` |
| O6 | *status_answers*, `test_an_unwell_daemon_says_why` |
| O7 | `test_reloading_leaves_other_streams_alone`, `test_a_reload_refuses_what_it_would_not_apply` |
| O8 | *healthy_45s_after*, `test_nodes_come_back_as_themselves_and_more_can_join` |
| O10 | `test_releases.py`, `SavedFileTest.*` |
| O11 | `test_versions.py`, `test_too_old.py` |
| O13 | `test_operators.py`, `test_node_health.py` |
| O14 | `test_monitoring.py` |
| O15 | `test_package.py` |
| O16 | `test_systemd_finds_the_units_sound_and_hardened` |
| O17 | `test_testnet.py` |
| O18 | `test_the_newsroom_guide`, `test_every_command_has_help_with_an_example`, `test_a_copy_of_the_binary_needs_only_the_c_library` |
| O19 | `test_a_relay_at_home` |

## The shorter manual

The shortened promises and threat model were compared with those at 35b04fb5. No main promise was lost. Nine promises had become weaker by a dropped clause,
such as that a host confirms a connection only on word given since it was asked for, and six guarantees and a warning had left the threat model. All were put back.
