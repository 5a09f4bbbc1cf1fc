# Tolls took a host's whole loop

**Found by** a model tester, twice. It is also the stall that [a test of a full directory](full-directory-test-flaky.md) had met.

**How it showed.** With no fault. Among directories a sixth full, a reload added 2,000 services. One at most was acknowledged in 200 s, and the host's older service said `busy`.
And a standby, started beside a host with 3,500 private services, took over up to 1,934 of them, since both loops were too late for their checks.

**Cause.** Three things together:

- Slices of work ran on the loop, booked 4 ms apart whatever they took. Each colour had its own half, so two made the whole.
- All payers took turns, so none finished early.
- Each went on sending unpaid Puts to seven seats, through one queue. A Put was encoded as it joined that queue, so a solution waited for two passes of a queue that only grew.

**Fix.** [`TollQueue`](../../toll.md#paying-off-the-loop) solves them on threads, one after another. A seat that has named its price gets its next Put when that is solved, and a Put is encoded as it leaves.
`status` and the log give the effort and the time.

**Cost.** While tolls are owed, a host works on up to as many more threads as `--threads` says, and two at least, at the usual priority. A price that falls was noticed in 15 to 30 minutes, and not in 8 s, [until that was fixed](stale-price.md).

**Tests.** `TollLine.*`, `Paying.ASeatIsSentOnePutForItsPriceAndOneWithTheWorkAndSparesNone`, and `test_a_full_directory_refuses_in_words_and_evicts_nothing`, in which real processes pay again.
