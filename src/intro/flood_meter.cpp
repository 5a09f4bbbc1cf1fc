#include "intro/flood_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "intro/capacity.h"

namespace lh {
namespace {

// Longer than a hello takes from its point to its refusal.
constexpr Duration kFloodLasts = 7s;
constexpr Duration kDelayedFor = 3s;
// Visitors who wait behind a stalled relay have been seen to send eight times the hellos.
constexpr double kPastHedges = 10;
// Hellos a second that chance alone may add.
constexpr double kChance = 20;

}  // namespace

void FloodMeter::offered(Time now, double hellos, Duration ago, Duration span) {
  const Time calm_since = std::max(std::exchange(counted_, now), delayed_ + kDelayedFor);
  if (now >= calm_since) {
    calm_time_ += now - calm_since;
    usual_.count(calm_time_, hellos);
  }
  const double length = in_seconds(span) / in_seconds(kRecent);
  const double left = length > 0 ? (1 - std::exp(-length)) / length : 1;
  recent_.count(now, hellos * left * std::exp(-in_seconds(ago) / in_seconds(kRecent)));
  const double rate = recent_.per_second(now);
  const double rise = rate > Capacity::kFitAnyPin ? 2 : kPastHedges;
  if (rate > rise * usual_.per_second(calm_time_) + kChance) seen_ = now;
}

void FloodMeter::delayed(Time now) {
  offered(now, 0, 0s);
  delayed_ = now;
}

bool FloodMeter::is_flooded(Time now) const { return now < seen_ + kFloodLasts; }

}  // namespace lh
