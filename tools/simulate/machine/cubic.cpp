#include "machine/cubic.h"

#include <algorithm>
#include <cmath>

namespace lh::sim {
namespace {

constexpr float kDecrease = 0.7F;
constexpr float kSteepness = 0.4F;
constexpr float kRenoGain = 3 * (1 - kDecrease) / (1 + kDecrease);
// HyStart: slow start ends after this many round trips in a row that show a queue.
constexpr float kLeastForHyStart = 16;
constexpr std::uint8_t kLateSamples = 8;

}  // namespace

void RoundTrip::add(Duration sample) {
  const bool first = least_ == Duration::max();
  least_ = std::min(least_, sample);
  variation_ = first ? sample / 2 : (3 * variation_ + std::chrono::abs(smoothed_ - sample)) / 4;
  smoothed_ = first ? sample : (7 * smoothed_ + sample) / 8;
}

Duration RoundTrip::timeout() const {
  return least_ == Duration::max() ? 1s : smoothed_ + std::max(4 * variation_, slack);
}

void Cubic::grow(std::uint32_t acknowledged, Duration sample, const RoundTrip& trip, Time now) {
  const auto count = static_cast<float>(acknowledged);
  if (in_slow_start()) {
    window_ = std::min(window_ + count, threshold_);
    const bool late = sample > trip.least() + std::clamp<Duration>(trip.least() / 8, 4ms, 16ms);
    late_samples_ = late && window_ >= kLeastForHyStart ? late_samples_ + 1 : 0;
    if (late_samples_ >= kLateSamples) threshold_ = window_;
    return;
  }
  if (epoch_ == Time{}) {
    epoch_ = now;
    reno_ = window_;
    plateau_ = std::max(plateau_, window_);
    seconds_to_plateau_ = std::cbrt((plateau_ - window_) / kSteepness);
  }
  const float past =
      static_cast<float>(in_seconds(now + trip.least() - epoch_)) - seconds_to_plateau_;
  reno_ += kRenoGain * count / window_;
  const float target = std::max(plateau_ + kSteepness * past * past * past, reno_);
  window_ += count * std::clamp((target - window_) / window_, 0.0F, 0.5F);
}

void Cubic::lost() {
  window_before_ = window_;
  threshold_before_ = threshold_;
  plateau_ = window_ < plateau_ ? window_ * (1 + kDecrease) / 2 : window_;
  window_ = threshold_ = std::max(window_ * kDecrease, 2.0F);
  epoch_ = {};
}

void Cubic::timed_out() {
  if (window_ > 1) lost();
  window_ = 1;
  plateau_ = 0;
}

void Cubic::undo() {
  window_ = std::max(window_, window_before_);
  threshold_ = std::max(threshold_, threshold_before_);
}

void Cubic::idled(Duration idle, Duration timeout) {
  if (idle <= timeout) return;
  threshold_ = std::max(threshold_, 0.75F * window_);
  const float least = std::min(kFirstWindow, window_);
  for (; idle > timeout && window_ > least; idle -= timeout) window_ /= 2;
  window_ = std::max(window_, least);
  epoch_ = {};
}

}  // namespace lh::sim
