#pragma once

#include <algorithm>

#include "base/time.h"

// Waiting for what has no event, such as a kernel's delivery or another process's lock.
namespace lh {

inline constexpr Duration kFirstPoll = 1ms;
inline constexpr Duration kSlowestPoll = 250ms;

// The pauses between the looks of one wait. Each is an eighth of the wait so far, so a short wait
// ends promptly and a long one costs little.
class PollPauses {
 public:
  Duration next() {
    const Duration pause = std::clamp(total_ / 8, kFirstPoll, kSlowestPoll);
    total_ += pause;
    return pause;
  }
  // Unlike the clock, it leaves out any time for which this process was frozen.
  Duration total() const { return total_; }

 private:
  Duration total_{};
};

}  // namespace lh
