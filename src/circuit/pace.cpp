#include "circuit/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lh {
namespace {

constexpr int kSamplesRemembered = 24;
// Covers a busy processor, where links are so quick that round trips say nothing.
constexpr Duration kSlack = 80ms;
constexpr Duration kMostPatience = 5s;
constexpr Duration kJitter = 60ms;
// On each link. Guards let such a queue stand, and hedges at a shorter one would fill the network.
constexpr Duration kQueueInCrowd = 80ms;
constexpr Duration kMostLag = 2s;
// Over three links. A transfer keeps a modem's queue at half of this, while visits go well.
constexpr Duration kLongQueue = 800ms;
// As the mean round trip between two relays.
constexpr Duration kBeyondDistance = 300ms;
constexpr double kPeakSeconds = 20;

}  // namespace

void Pace::Estimate::add(Duration sample) {
  samples = std::min(samples + 1, kSamplesRemembered);
  if (samples == 1) {
    mean = sample;
    deviation = sample / 4;
    return;
  }
  // One stall says little about what is normal.
  sample = std::min(sample, 4 * mean + 50ms);
  deviation += (std::chrono::abs(sample - mean) - deviation) / samples;
  mean += (sample - mean) / samples;
}

void Pace::record(std::size_t position, Duration taken) {
  if (position == 0) return own_.add(taken);
  others_.add(std::max(taken - own_.mean, 0ns) / static_cast<int>(position));
}

void Pace::note_first_hop(Duration excess) {
  lag_ = excess > kJitter ? std::min(excess, kMostLag) : 0s;
  lag_until_ = clock_.now() + kLagLasts;
}

void Pace::note_stem(Duration excess) {
  const bool twice = std::min(std::exchange(last_stem_excess_, excess), excess) >= kLongQueue;
  long_queue_until_ = clock_.now() + (twice ? kLagLasts : 0s);
}

bool Pace::has_long_queue() const {
  // A link that was dialled in a queue has no quick round trip to compare with. The mean is slow to
  // forget, so it counts only while the guard is late.
  const bool is_standing = lag() > 0s && others_.mean >= kBeyondDistance;
  return is_standing || clock_.now() < long_queue_until_ || lag() >= 2 * kLongQueue;
}

Duration Pace::usual(double round_trips) const {
  return own_.mean + scaled(others_.mean, std::max(round_trips - 1, 0.0));
}

Duration Pace::patience(double round_trips) const {
  const Duration queue = in_crowd() ? std::max(lag(), kQueueInCrowd) : lag();
  return calm_patience(round_trips) + scaled(queue, round_trips);
}

Duration Pace::calm_patience(double round_trips) const {
  const Duration spread =
      own_.deviation + scaled(others_.deviation, std::sqrt(std::max(round_trips - 1, 0.0)));
  return std::min(scaled(usual(round_trips), 1.15) + 4 * spread + kSlack, kMostPatience);
}

void Demand::record(Time now, Duration to_build) {
  rate_.count(now);
  peak_ = std::max(peak_rate(now), rate_.per_second(now));
  peak_use_ = std::max(peak_use(now), rate_.per_second(now) * in_seconds(to_build));
  last_ = now;
}

double Demand::fading(Time now) const { return std::exp(-in_seconds(now - last_) / kPeakSeconds); }

}  // namespace lh
