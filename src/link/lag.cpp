#include "link/lag.h"

#include <algorithm>

namespace lh {
namespace {

constexpr Duration kCalmGap = 400ms;
constexpr Duration kQuickGap = 160ms;
// A sample this late is worth following closely.
constexpr Duration kNoticeable = 30ms;
constexpr Duration kSampleLife = 10s;

}  // namespace

bool Lag::draws(Time now) {
  if (now < drawn_ + (samples_.front().excess > kNoticeable ? kQuickGap : kCalmGap)) return false;
  drawn_ = now;
  bulk_lead_ /= 2;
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
