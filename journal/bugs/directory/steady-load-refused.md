# Relays with room refused a steady load

**Found by** a model reviewer, in the simulation.

**How it showed.** With no fault, `steady192-warm-relay-cpu` swung between 42 and 100% served. `steady120-starting-relay-cpu` served 79%, and called live services `not_found`. 0.3.0 served all in both.

**Cause.** We suspected the admission controller, wrongly. With admission switched off, the first scenario collapses to 2%: the relays really were full. A short queue doubled the work for each visit, and so sustained itself.
Clients' errands rose from 16,000 to 34,000 in 10 s, and their stems from 7,000 to 14,000. In the second scenario, seats on the fullest machines refused handshakes, and hosts sent about 200,000 requests where 54,000 would do.

| What repeated work | Fix | Test |
|---|---|---|
| One errand that was 25 ms late released all its reserves | They leave one by one, at gaps that double | `ErrandsTest.ALateDirectoryCostsOnlyOneReserve` |
| A lookup's hedge repeated every question, and then asked all other seats | The first hedge carries one reserve. The rest wait for an answer, or a second hedge | `SilentRelays.ALookupsFirstHedgeHoldsItsReservesBackUntilItIsAnswered` |
| One refusal made a lookup ask every seat | It asks one more | `Refusals.CostAVisitOneMoreQuestionEach` |
| A refused confirmation wiped that seat's lease, so all others had to confirm again, each on a new stem | Silence keeps the lease, and stems are kept until the acknowledgement, for up to a minute | `Refusals.OneLostConfirmationDoesNotRepeatTheOthers` |
| A seat that refused an acknowledged descriptor was asked again in 0.2 s | After 3 s | `Refusals.ASeatThatIsNotNeededIsLeftInPeaceForAWhile` |

The controller is unchanged. **Cost:** a lookup that meets several dead seats, or a dead stem, takes a few round trips longer.

## Results

Simulated, one run each. Tuning used seed 1. *Medium* is a third of the scenario: 11 machines, 66 relays, 2,000 services, 5,000 clients and a third of each rate.
The last column also has other fixes of 0.4.1, among them a first lookup that asks two seats. None of this was repeated on real processes.

| Scenario | Seeds | 0.4.0 | Now |
|---|---|---|---|
| `steady192-warm-relay-cpu` | 1 before; 901 to 903 now | 88% | All, with a p99 of 1.4 s |
| `steady120-starting-relay-cpu` | The same | 95%, with 22 false errors | All, with a p99 of 1.6 s |
| `surge5-packets`, served a second | 901 | 172 | 176 |
| Medium `surge5-packets` | 901 to 905 | 58, 73, 70, 77, 79 | **37**, 74, **47**, 68, 73. The two bad runs fail 8 and 5 owed fetches |
| Medium `surge2-relay-cpu` | 901 | 68 | 70 |
| Medium `cut-relay-cpu` | 901 | 74.8% | 73.5% |
| Medium `cut-packets` | 901 | 99.87% | 99.74% |
| Medium `restart-relays-packets` | 901 | 94.7% | 94.1% |
| `silent10-packets` | 901 | 99.89% | 99.92% |

**The medium surge is worse than in 0.4.0.** Over seeds 901 to 909, 0.4.0 serves 71 a second and fails 3 owed fetches in all. With only the other fixes that is 66 and 10, and with this one too, 63 and 17.
Single runs differ by more than the last two means do. With an earlier form of this one alone, seed 901 serves 74. A run goes well or badly from its first seconds, which we did not trace.

## What else was tried

On seed 1, with the warm scenario shortened to 90 or 120 s.

| Change | 192 visits a second | 208 |
|---|---|---|
| None | 90% | |
| No hedges at all | 100% | |
| Reserves one by one | 100% | 81% |
| That, one more seat for a refusal, and no more seats until one has answered | 100% | 93% |
| Those, and no hedge of a lookup's stem | | 100% |

Adding no seats until one has answered makes a lookup take 7 s if its first seats are all silent, so they are added as reserves instead. Letting a host spend scarce stems on publishing changed nothing.

## Left

The worse surge, the swing nearer to capacity and the visits that failed behind frozen seats are taken up in [the next entry](../guard/surge-passes-guards.md).
