#include "link/fork_window.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

constexpr int kAnswersInVerdict = 8;
constexpr double kCut = 0.5;
constexpr double kGrowth = 2;

}  // namespace

ForkWindow::Place::Place(std::shared_ptr<ForkWindow> window, Time now)
    : window_(std::move(window)), sent_(now) {
  ++window_->waiting_;
}

// By majority, since some relays are always slow, and one vanguard must not decide.
void ForkWindow::Place::answered(Time now, Duration quickest, bool refused) {
  ForkWindow& window = *window_;
  // It says nothing of the window as it is now.
  if (sent_ < window.cut_at_) return;
  if (refused || now - sent_ > quickest + kLate) ++window.late_;
  if (++window.answers_ < kAnswersInVerdict) return;
  window.answers_ = 0;
  const int late = std::exchange(window.late_, 0);
  if (2 * late > kAnswersInVerdict) {
    window.size_ =
        std::max(kCut * std::min(window.size_, static_cast<double>(window.waiting_)), kLeast);
    window.cut_at_ = now;
  } else if (late <= 1) {
    window.size_ += kGrowth;
  }
}

}  // namespace lh
