#pragma once

#include <deque>

#include "base/allowance.h"
#include "base/scheduler.h"

namespace lh {

// One budget for the pings and dials that no circuit waits for. Every relay learns of a fault at
// the same moment, so what each then sends must not grow with the fault. See journal/cuts.md.
class ProbeBudget {
 public:
  // The budget shrinks as `lag` grows.
  ProbeBudget(Scheduler& scheduler, std::function<Duration()> lag);

  // For a probe that may be left out. Those in line go first.
  [[nodiscard]] bool try_spend();
  // `probe` runs in its turn, and returns whether it still had anything to send.
  void enqueue(std::function<bool()> probe);

 private:
  void spend();
  void serve();

  Scheduler& scheduler_;
  const std::function<Duration()> lag_;
  Allowance<> allowance_;
  std::deque<std::function<bool()>> line_;
  Timer turn_{scheduler_};
};

}  // namespace lh
