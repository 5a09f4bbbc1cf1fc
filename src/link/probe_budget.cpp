#include "link/probe_budget.h"

namespace lh {
namespace {

// A probe of a dead peer, with TCP's repeats and the ends of its circuits, is about ten packets.
constexpr Duration kGap = 2s;
// Each such step of lag adds one gap.
constexpr Duration kLagStep = 50ms;
constexpr std::int64_t kMostGaps = 8;

}  // namespace

ProbeBudget::ProbeBudget(Scheduler& scheduler, std::function<Duration()> lag)
    : scheduler_(scheduler), lag_(std::move(lag)), allowance_(kGap, 1) {}

bool ProbeBudget::try_spend() {
  if (!line_.empty() || allowance_.left(scheduler_.now()) == 0) return false;
  spend();
  return true;
}

void ProbeBudget::enqueue(std::function<bool()> probe) {
  line_.push_back(std::move(probe));
  if (!turn_.running()) turn_.start(0s, [this] { serve(); });
}

void ProbeBudget::spend() {
  allowance_.spend(scheduler_.now(), std::min(1 + lag_() / kLagStep, kMostGaps));
}

void ProbeBudget::serve() {
  for (; !line_.empty() && allowance_.left(scheduler_.now()) > 0; line_.pop_front()) {
    if (line_.front()()) spend();
  }
  if (!line_.empty()) turn_.start(allowance_.wait(scheduler_.now()), [this] { serve(); });
}

}  // namespace lh
