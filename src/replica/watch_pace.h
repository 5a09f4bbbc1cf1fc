#pragma once

#include <deque>

#include "base/allowance.h"
#include "directory/turnstile.h"

namespace lh {

// Gives a host's services of one colour their turns to check on their other instances. The turns
// come at a fixed rate, so watching costs the same for one service as for thousands. A visitor's
// hello needs no turn, and a host that dies takes all its services with it, so each change that a
// check finds brings the next few turns forward.
class WatchPace {
 public:
  // It is told whether the turn was brought forward.
  using Watcher = std::function<void(bool hurried)>;

  WatchPace(Scheduler& scheduler, const UpkeepGate& gate)
      : scheduler_(scheduler), gate_(gate), work_(scheduler, {64, 256}, gate), next_(scheduler) {}

  // It leaves the line if it is destroyed.
  void line_up(const std::shared_ptr<Watcher>& watcher);
  // An instance has fallen silent, or has come back.
  void note_change();
  // Whether one more service may, for the next few seconds, try again for a lease that was refused.
  [[nodiscard]] bool may_retry_lease() {
    return gate_.is_calm() && renewals_.try_spend(scheduler_.now());
  }
  // The same for renewing one that nobody is using.
  [[nodiscard]] bool may_renew_ahead();
  // A turn is one check or lookup. Thousands at once would starve each other of circuits, and take
  // that for silence.
  Turnstile& work() { return work_; }

 private:
  void plan();
  void give_turn();

  Scheduler& scheduler_;
  const UpkeepGate& gate_;
  Turnstile work_;
  std::deque<std::weak_ptr<Watcher>> line_;
  Allowance<> turns_{1s, 8};
  Allowance<> renewals_{1s, 8};
  Time renews_ahead_from_ = Time::min();
  std::size_t hurried_ = 0;
  Timer next_;
};

}  // namespace lh
