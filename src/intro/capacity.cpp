#include "intro/capacity.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/log.h"

namespace lh {
namespace {

constexpr Duration kShortestRound = 100ms;
constexpr Duration kLongestRound = 500ms;
constexpr Duration kStretch = 50ms;
constexpr double kSevereStrain = 2;
constexpr Duration kSaturatedFor = 3s;
// A pool goes on building stems for the load that it last saw, so a cut takes time to tell.
constexpr Duration kLeastRetreat = 2s;
// A delay that came with no rise in the load is most likely other people's. Turning visitors away
// would then do more harm than it does, so it has to be this long.
constexpr Duration kDelayWithNoCrowd = 750ms;
// Arrivals a second that chance alone may add.
constexpr double kChance = 10;
// An excuse fades, so that a mistaken one does no lasting harm.
constexpr Duration kExcuseMemory = 60s;

}  // namespace

void Capacity::Gauge::record(Time now, Duration elapsed) {
  if (latest.samples >= kLeastSamples && now - latest.began >= kStretch) {
    quickest = std::exchange(latest, {}).quickest;
  }
  if (latest.samples++ == 0) latest.began = now;
  latest.quickest = std::min(latest.quickest, elapsed);
  quickest = std::min(quickest, elapsed);
  usual = std::min(usual.value_or(elapsed), elapsed);
  ++samples;
}

Duration Capacity::Gauge::allowance() const { return (*usual + excused) / 4 + slack; }

double Capacity::Gauge::strain() const {
  if (!timed()) return 0;
  return in_seconds(quickest - *usual - excused) / in_seconds(allowance());
}

void Capacity::Gauge::end_round(Duration length, bool loaded) {
  excused = scaled(excused, std::exp(-in_seconds(length) / in_seconds(kExcuseMemory)));
  if (timed()) excused = std::min(excused, quickest - *usual);
  if (samples > 0 && !loaded) *usual += std::min(quickest - *usual, allowance()) / 8;
  quickest = Duration::max();
  samples = 0;
  latest = {};
}

bool Capacity::saturated(Time now) const {
  return limit() >= kMost || (slowed_ && now - *slowed_ < kSaturatedFor);
}

// One that finds no stem crosses the guard four times.
Duration Capacity::longest_hold() const { return std::max<Duration>(1s, 4 * join_); }

Duration Capacity::prompt_join() const {
  const Duration guard = gauges_.front().usual.value_or(0s);
  const Duration link = std::max(gauges_.back().usual.value_or(0s), guard);
  return std::max<Duration>(1s, 4 * (guard + 3 * link));
}

void Capacity::arrived(Time now) {
  recent_arrivals_.count(now);
  if (!saturated(now)) easy_arrivals_.count(now);
  load_rose_ = recent_arrivals_.per_second(now) > 2 * easy_arrivals_.per_second(now) + kChance;
}

void Capacity::record(Gauge& gauge, Time now, Duration elapsed) {
  if (now - elapsed >= drained_) gauge.record(now, elapsed);
}

void Capacity::reached_guard(Time now, Duration elapsed) {
  Gauge& guard = gauges_.front();
  record(guard, now, elapsed);
  if (guard.usual)
    prompt_first_hops_.count(now, elapsed <= *guard.usual + guard.allowance() ? 1 : -2);
}

// One alone lasts for about 3 s.
bool Capacity::is_guard_prompt(Time now) const { return prompt_first_hops_.per_second(now) > 0.1; }

void Capacity::reached_vanguard(Time now, Duration further) {
  record(gauges_.back(), now, further);
}

void Capacity::used(Time now, std::size_t running, Backlog backlog) {
  if (running > limit()) {
    drained_ = now;
    round_.reset();
    return;
  }
  if (!round_) round_ = Round{now};
  round_->most_running = std::max(round_->most_running, running);
  round_->held_back |= backlog == Backlog::kHeldBack;
  round_->cleared |= backlog == Backlog::kCleared;
  round_->lacked_time |= backlog == Backlog::kNoTime;
}

void Capacity::review(Time now) {
  if (!round_) return;
  // About as long as a join, so that it shows the effect of the last change.
  const Duration length = now - round_->began;
  if (length < std::clamp(join_, kShortestRound, kLongestRound)) return;
  if (round_->held_back && std::ranges::none_of(gauges_, &Gauge::timed)) return;
  // The step that is the trouble may take longer than a round.
  if (retreat_ && !retreat_->gauge->timed() && length < 2 * longest_hold()) return;

  estimate_join();
  const bool may_fill_vanguards = saturated(now) || recent_arrivals_.per_second(now) > kFitAnyPin;
  const Gauge& worst =
      may_fill_vanguards ? *std::ranges::max_element(gauges_, {}, &Gauge::strain) : gauges_.front();
  const double strain = worst.strain();
  const bool loaded = round_->held_back || 2 * round_->most_running >= limit();
  const bool crowd = saturated(now) || load_rose_;
  const bool strained =
      strain > 1 && loaded && (crowd || scaled(worst.allowance(), strain) > kDelayWithNoCrowd);
  // A sudden crowd's first stems are a queue that goes by itself, so a mild strain has to last.
  const bool lasting = std::exchange(strained_, strained) || strain > kSevereStrain;
  if (strained && lasting) {
    slowed_ = now;
    cut(worst);
  } else {
    // A loop with no idle time starts only a few in each turn, and so shows no delay.
    if (round_->lacked_time && !round_->cleared && !round_->held_back) slowed_ = now;
    const bool clear = strain < 0.4;
    if (clear && gauges_.front().timed() && gauges_.front().excused == 0s)
      proven_ = std::max(proven_, static_cast<double>(round_->most_running));
    // Other people's queues come and go, so one better round does not end the experiment.
    if (retreat_ && (clear || limit_ >= retreat_->running)) retreat_.reset();
    if (round_->held_back && !strained) {
      limit_ *= saturated(now) ? (clear ? 1.2 : 1.05) : (clear ? 2 : 1.2);
    }
  }
  limit_ = std::clamp<double>(limit_, kLeast, kMost);
  if (loaded) {
    log::debug("capacity: strain {:.2f} on gauge {}, join {:.0f} ms, limit {}", strain,
               &worst - gauges_.data(), in_seconds(join_) * 1e3, limit());
  }
  for (Gauge& gauge : gauges_) gauge.end_round(length, loaded || saturated(now));
  round_.reset();
}

// Four link round trips, and each queue once.
void Capacity::estimate_join() {
  const auto& [guard, vanguards] = gauges_;
  if (guard.samples == 0) return;
  const Duration link = std::max(vanguards.usual.value_or(0s), *guard.usual);
  join_ =
      guard.quickest + std::max(vanguards.samples > 0 ? vanguards.quickest : 0s, link) + 2 * link;
}

// A queue that the load had made would have shrunk at least as much as the load has. But a modem's
// stays full for as long as the load is more than its line carries, so that must be ruled out.
bool Capacity::outlasts_cuts(double strain) const {
  if (limit() > kLeast && 2 * limit_ > proven_) return false;
  const double share = std::min(limit_ / retreat_->running, limit() <= kLeast ? 0.5 : 1);
  return share <= 0.5 && strain > 1.5 * share * retreat_->strain;
}

void Capacity::cut(const Gauge& worst) {
  const double strain = worst.strain();
  if (retreat_ && retreat_->gauge != &worst) retreat_.reset();
  const auto running = static_cast<double>(round_->most_running);
  // The strain lags behind the load, so one that is still growing is not yet that of any load.
  if (retreat_ && strain > 1.25 * retreat_->strain) {
    retreat_->strain = strain;
    retreat_->running = running;
  } else if (retreat_ && round_->began - retreat_->began > kLeastRetreat && outlasts_cuts(strain)) {
    for (Gauge& gauge : gauges_) {
      if (gauge.strain() > 1) gauge.excused = gauge.quickest - *gauge.usual;
    }
    limit_ = std::exchange(retreat_, std::nullopt)->from;
    slowed_.reset();
    return;
  }
  // By Little's law, the limit that would keep the throughput without the surplus delay.
  const double surplus = (strain - 1) * in_seconds(worst.allowance());
  const double share = (retreat_ ? 0.7 : 0.9) * (1 - surplus / in_seconds(join_));
  if (!retreat_) retreat_ = Retreat{&worst, round_->began, running, strain, running};
  limit_ = std::max(share * running, limit_ / 3);
}

}  // namespace lh
