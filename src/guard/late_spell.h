#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace lh {

// For how long a pin has kept being late. It goes by when the late echoes left, so a delay that is
// over counts for no longer than it lasted, however long its queue takes to drain.
class LateSpell {
 public:
  // A pin that stalls again and again answers promptly in between.
  static constexpr Duration kLongestCalm = 750ms;

  // An echo that left at `sent` is late now.
  void note(Time sent, Time now) {
    if (!is_on(now)) first_ = last_ = sent;
    last_ = std::max(last_, sent);
    seen_ = now;
  }
  bool is_on(Time now) const { return seen_ && now < *seen_ + kLongestCalm; }
  Duration length(Time now) const { return is_on(now) ? last_ - first_ : 0s; }

 private:
  Time first_;
  Time last_;
  std::optional<Time> seen_;
};

}  // namespace lh
