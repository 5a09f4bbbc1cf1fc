#include "authority/withdrawals.h"

#include "authority/decide.h"

namespace lh {

using enum WithdrawalOutcome;

Withdrawals::Withdrawals(Scheduler& scheduler, RosterView& view)
    : scheduler_(scheduler),
      view_(view),
      started_(view.wall()),
      subscription_(view.subscribe([this] { review(); })) {}

void Withdrawals::note(const wire::Motion& motion) { records_[motion] = {view_->height()}; }

void Withdrawals::await(const wire::Motion& motion, Done done) {
  const auto waiter = waiters_.emplace(waiters_.end(), scheduler_);
  waiter->motion = motion;
  waiter->done = std::move(done);
  answer_after(outcome_of(motion) == kUnknown ? kPatience : 0s, waiter);
}

WithdrawalOutcome Withdrawals::outcome_of(const wire::Motion& motion) const {
  const RosterState& state = view_->state();
  // The others may have carried it without this authority, or before it was withdrawn.
  if (!applicable(state, motion) && may_have_been_carried(state, motion, 0)) return kCarried;
  const auto record = records_.find(motion);
  if (record != records_.end()) return record->second.outcome;
  return caught_up() ? kNoSuchVote : kUnknown;
}

// Before a restart it may have reported at heights that its stored roster had not reached, and with
// votes that it has since forgotten.
bool Withdrawals::caught_up() const { return view_->time() > started_; }

void Withdrawals::answer_after(Duration wait, std::list<Waiter>::iterator waiter) {
  waiter->timer.start(wait, [this, waiter] {
    const Done done = std::move(waiter->done);
    const WithdrawalOutcome outcome = outcome_of(waiter->motion);
    waiters_.erase(waiter);
    done(outcome);
  });
}

void Withdrawals::review() {
  for (auto& [motion, record] : records_) {
    if (record.outcome != kUnknown || view_->height() == record.height) continue;
    if (may_have_been_carried(view_->state(), motion, record.height)) {
      record.outcome = kCarried;
    } else if (caught_up()) {
      record.outcome = kWithdrawn;
    }
  }
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    if (outcome_of(waiter->motion) != kUnknown) answer_after(0s, waiter);
  }
}

}  // namespace lh
