#include "link/lag.h"

#include <algorithm>

namespace lh {
namespace {

// Any more often, and the pings would be a part of the queue that they measure.
constexpr Duration kGap = 800ms;
// A sample this late is worth following closely.
constexpr Duration kNoticeable = 30ms;
// A relay that is seldom asked adds little to any queue, and its pings would outweigh its work.
constexpr std::size_t kAsksForCalmPing = 8;
constexpr Duration kSampleLife = 10s;

}  // namespace

bool Lag::draws(Time now) {
  if (asks_to_skip_ > 0) --asks_to_skip_;
  const bool calm = samples_.front().excess <= kNoticeable;
  if (now < drawn_ + kGap) return false;
  drawn_ = now;
  bulk_lead_ /= 2;
  if (calm && asks_to_skip_ > 0) return false;
  asks_to_skip_ = kAsksForCalmPing;
  return true;
}

void Lag::record(Duration excess, Time now) {
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {excess, now};
}

Duration Lag::at(Time now) const {
  if (now > samples_.back().taken + kSampleLife) return 0s;
  return std::ranges::min(samples_, {}, &Sample::excess).excess;
}

}  // namespace lh
