#pragma once

#include <list>
#include <map>

#include "roster/view.h"
#include "wire/agreement.h"

namespace lh {

enum class WithdrawalOutcome { kWithdrawn, kCarried, kUnknown, kNoSuchVote };

// A signed report cannot be called back, but it counts only at its own height. So the next entry
// shows whether a vote was withdrawn in time, whoever lies.
class Withdrawals {
 public:
  using Done = std::function<void(WithdrawalOutcome)>;
  // Two entries are due within it.
  static constexpr Duration kPatience = 25s;

  Withdrawals(Scheduler& scheduler, RosterView& view);

  // From now on, no report of this authority's holds the motion.
  void note(const wire::Motion& motion);
  void forget(const wire::Motion& motion) { records_.erase(motion); }
  // kUnknown if no entry comes in time. It can be asked again.
  void await(const wire::Motion& motion, Done done);

 private:
  struct Record {
    Height height = 0;
    WithdrawalOutcome outcome = WithdrawalOutcome::kUnknown;
  };
  struct Waiter {
    explicit Waiter(Scheduler& scheduler) : timer(scheduler) {}
    wire::Motion motion;
    Done done;
    Timer timer;
  };

  WithdrawalOutcome outcome_of(const wire::Motion& motion) const;
  bool caught_up() const;
  void answer_after(Duration wait, std::list<Waiter>::iterator waiter);
  void review();

  Scheduler& scheduler_;
  const RosterView& view_;
  const WallTime started_;
  std::map<wire::Motion, Record> records_;
  std::list<Waiter> waiters_;
  RosterView::Subscription subscription_;
};

}  // namespace lh
