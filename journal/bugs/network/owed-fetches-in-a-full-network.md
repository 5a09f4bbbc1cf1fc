# Open: owed fetches fail in a full network after a wide fault

**Found by** the simulation's check `fetchable`, in `silent30-packets` and `restart-packets`.

**Cause.** We logged each stem, refusal and answer of every fetch, in the first 70 s of the one and the first 100 s of the other. There are four causes.

| Scenario and seed | Failed | What happened in the fetch's 25 s |
|---|---|---|
| `silent30-packets`, 6102; `restart-packets`, 6101 | 3; 1 | The client's guard was full, and refused fork after fork. Lag made each pause last seconds, and the fetch took a new stem only every 4 to 7 s, and not every 2 |
| `restart-packets`, 6101 | 2 | All nine seats answered, after 11 and 12 s. A question is given up at 10 s, so those answers were thrown away, and the repeats waited for a new stem |
| `silent30-packets`, 7201 and 7204 | 2 and 1 | No guard of that colour answered. With 30% silent, that should befall one client in 37 |
| `silent30-packets`, 7204 | 1 | Two guards were silent, and each took about 10 s to leave |

The third is outside the promise, which needs a guard, though the check does not excuse it. Only the roster's word may replace a guard, so some seeds of `silent30-packets` must fail that check.

**Tried.** Both patches are to 739b047b, and change only `fetch`.

- [The first](../../fetch-insists.patch) leaves the lag out of a fetch's pauses after its guard's refusals, and takes a stem every 2 s behind a strained guard.
- [The second](../../fetch-late-answers.patch) takes an answer that comes after its question was given up. It has no test.

These are the owed fetches that failed, on seeds 7201 to 7203. Nothing was tuned on them. The small networks are those of the two tests below.

| Scenario | Neither | The first | The second |
|---|---|---|---|
| Silent relays, small | 47, 16, 13 | 56, 23, 15 | 30, 11, 7 |
| A restart, small | 45, 99, 56 | 57, 91, 47 | 43, 65, 55 |
| `silent30-packets`, for 70 s | 2, 0, 0 | 2, 0, 0 | Not run |
| `restart-packets`, for 100 s, on two seeds | 2, 5 | Not run | 3, 1 |

The first is no better. It had looked like a cure on the seeds that we traced: with a draft of both, seed 6102 failed none, and the small network with silent relays 3, against 12.

The second is better in all six small runs, by a quarter in all. The large runs do not show that: on seed 6101 it failed 4, against 3. It leaves most failures, and was ready too late for the other tests, so it is not in 0.4.1.

Neither is aimed at the false `timeout` of visits after a restart, which has [its own account](hedges-tip-a-full-network.md#false-timeout-after-a-restart-of-every-node).

**Since then.** A fetch takes late answers, and a restart of every node costs far less. `restart-packets` failed none on three seeds. The small networks [still fail some](../../upkeep-that-yields.md#fetches), though none on the seed of the two tests below.

**Test.** In `test_past_capacity.py`, `test_silent_relays_fail_no_owed_fetch_in_a_full_network` and `test_a_restart_of_every_node_fails_no_owed_fetch` are expected to fail.
