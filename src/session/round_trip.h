#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace lh::session {

// The time to the far side and back, smoothed as TCP does it.
class RoundTrip {
 public:
  explicit RoundTrip(Duration guess) : mean_(guess), least_(guess) {}

  void add(Duration sample) {
    if (!std::exchange(measured_, true)) mean_ = least_ = sample;
    spread_ += (std::chrono::abs(sample - mean_) - spread_) / 4;
    mean_ += (sample - mean_) / 8;
    least_ = std::min(least_, sample);
  }
  // The path has changed, so what is known becomes a guess.
  void forget() { measured_ = false; }

  // The session is idle, so the queues that it stood in say nothing of its next request.
  void rest() { mean_ = least_, spread_ = {}; }

  // Without the time spent in queues.
  Duration least() const { return least_; }
  // An answer that takes longer than this is late.
  Duration longest() const { return mean_ + std::max(mean_, 4 * spread_); }
  // One that takes longer than this has more than a lost packet behind it. A guess allows for that.
  Duration overdue() const {
    constexpr Duration kLostPacket = 250ms;
    return measured_ ? mean_ + std::max({mean_ / 2, 4 * spread_, kLostPacket}) : mean_;
  }

 private:
  Duration mean_;
  Duration least_;
  Duration spread_{};
  bool measured_ = false;
};

}  // namespace lh::session
