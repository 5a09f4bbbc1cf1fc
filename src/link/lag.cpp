#include "link/lag.h"

#include <algorithm>
#include <span>

namespace lh {
namespace {

// Any more often, and the pings would be a part of the queue that they measure.
constexpr Duration kGap = 800ms;
// Under much lag. Four samples must fit into the life of one.
constexpr Duration kLongestGap = 2s;
// For the few after a late one. A surge fills a line within a second.
constexpr Duration kConfirmingGap = 150ms;
constexpr std::size_t kAgreeing = 4;
// If a fifth of the neighbours delay their pongs, they are four of these once in 60 times.
constexpr std::size_t kPolled = 6;
// A sample this late is worth following closely.
constexpr Duration kNoticeable = 30ms;
// A relay that is seldom asked adds little to any queue, and its pings would outweigh its work.
constexpr std::size_t kAsksForCalmPing = 8;
constexpr Duration kSampleLife = 10s;

}  // namespace

Duration Lag::Sample::excess(Time now) const {
  return now > due + kSampleLife ? 0s : std::max(answered.value_or(now) - due, 0ns);
}

bool Lag::draws(Time now) {
  if (asks_to_skip_ > 0) --asks_to_skip_;
  const bool calm = samples_.front().excess(now) <= kNoticeable;
  const bool unconfirmed = !calm && samples_[kAgreeing - 1].excess(now) <= kNoticeable;
  if (now < drawn_ + kConfirmingGap) return false;
  if (!unconfirmed && now < drawn_ + std::clamp(4 * at(now), kGap, kLongestGap)) return false;
  drawn_ = now;
  bulk_lead_ /= 2;
  if (calm && asks_to_skip_ > 0) return false;
  asks_to_skip_ = kAsksForCalmPing;
  return true;
}

void Lag::expect(Time due) {
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = {due, std::nullopt};
}

void Lag::record(Time due, Time now) {
  auto* const sample = std::ranges::find(samples_, due, &Sample::due);
  if (sample != samples_.end()) sample->answered = now;
}

// A pong that is still to come is at least as late as it is by now, so it can only raise the lag.
Duration Lag::at(Time now) const {
  Duration lag{};
  Duration bound = Duration::max();
  for (std::size_t first = 0; first + kAgreeing <= samples_.size() && lag < bound; ++first) {
    Duration least = bound;
    for (const Sample& sample : std::span(samples_).subspan(first, kAgreeing))
      least = std::min(least, sample.excess(now));
    lag = std::max(lag, least);
    if (samples_[first].answered) bound = std::min(bound, samples_[first].excess(now));
  }
  return lag;
}

// Silence does not count: neighbours that have died are no queue.
Duration Lag::on_most_links(Time now) const {
  std::array<Duration, kPolled> delays{};
  std::size_t count = 0;
  for (const Sample& sample : samples_) {
    if (sample.answered && count < kPolled) delays.at(count++) = sample.excess(now);
  }
  std::ranges::sort(delays, std::greater());
  return delays[kAgreeing - 1];
}

}  // namespace lh
