#pragma once

#include <algorithm>
#include <cstdint>
#include <list>

#include "base/time.h"

namespace lh::session {

// One window from end to end, in records, steered by delay in the manner of TCP Vegas: the part of
// the window that the rise in the round trip accounts for is standing in some relay's queue.
class Congestion {
 public:
  static constexpr std::uint32_t kStep = 16;

  bool allows(std::uint32_t number) {
    const bool room = number - acknowledged_ < window_;
    full_ |= !room;
    return room;
  }

  void sent(std::uint32_t number, Time now) {
    if (number % kStep == kStep - 1) timed_.emplace_back(number, now);
  }

  void acknowledged(std::uint32_t count, Time now) {
    acknowledged_ = count;
    while (!timed_.empty() && static_cast<std::int32_t>(timed_.front().first - count) < 0) {
      steer(now - timed_.front().second);
      timed_.pop_front();
    }
  }

  void restart() {
    const std::uint32_t acknowledged = acknowledged_;
    *this = {};
    acknowledged_ = acknowledged;
  }

 private:
  static constexpr std::uint32_t kFirst = 64;
  static constexpr std::uint32_t kFewQueued = 93;
  static constexpr std::uint32_t kManyQueued = 124;
  static constexpr std::uint32_t kTooManyQueued = 155;

  void steer(Duration sample) {
    smoothed_ = least_ == Duration::max() ? sample : smoothed_ + (sample - smoothed_) / 4;
    least_ = std::min(least_, sample);
    const auto pipe =
        static_cast<std::uint32_t>(window_ * in_seconds(least_) / in_seconds(smoothed_));
    const std::uint32_t queued = window_ - std::min(window_, pipe);
    if (starting_) {
      starting_ = queued < kFewQueued;
      window_ = !starting_ ? pipe + kFewQueued : window_ + (full_ ? kStep : 0);
      return;
    }
    if ((since_change_ += kStep) < window_) return;
    since_change_ = 0;
    if (queued > kTooManyQueued) {
      window_ = pipe + kTooManyQueued - kStep;
    } else if (queued > kManyQueued) {
      window_ -= kStep;
    } else if (queued < kFewQueued && std::exchange(full_, false)) {
      window_ += kStep;
    }
  }

  std::uint32_t window_ = kFirst;
  std::uint32_t acknowledged_ = 0;
  std::uint32_t since_change_ = 0;
  bool starting_ = true;
  bool full_ = false;
  Duration least_ = Duration::max();
  Duration smoothed_{};
  std::list<std::pair<std::uint32_t, Time>> timed_;
};

}  // namespace lh::session
