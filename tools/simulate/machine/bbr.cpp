#include "machine/bbr.h"

namespace lh::sim {
namespace {

constexpr double kStartupGain = 2.885;
constexpr std::array kProbeGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
// Startup ends after this many rounds in which the rate has not grown by a quarter.
constexpr std::uint8_t kFlatRounds = 3;
// Segments over what the path holds, for delayed acknowledgements and the batches at both ends.
constexpr double kHeadroom = 8;

}  // namespace

float Bbr::bandwidth() const { return std::ranges::max(best_); }

double Bbr::gain() const {
  if (mode_ == Mode::kProbe) return kProbeGains.at(phase_);
  return mode_ == Mode::kStartup ? kStartupGain : 1 / kStartupGain;
}

Bbr::Mark Bbr::sent(Time now, bool idle, Duration round_trip) {
  if (idle) first_sent_at_ = delivered_at_ = now;
  if (idle && mode_ == Mode::kProbe && dry_until_ != 0) rate_ = bandwidth();
  if (rate_ == 0) {
    rate_ = static_cast<float>(kStartupGain * kFirstWindow /
                               in_seconds(std::max<Duration>(round_trip, 1ms)));
  }
  if (unpaced_ > 0) {
    --unpaced_;
  } else {
    // Linux sends two segments together, or a millisecond's worth.
    const Duration gap = scaled(1s, 1 / rate_);
    next_departure_ = std::max(next_departure_, now - std::max<Duration>(gap, 1ms)) + gap;
  }
  return {delivered_at_, first_sent_at_, delivered_, dry_until_ != 0};
}

void Bbr::add_sample(float rate, bool app_limited) {
  if (app_limited && rate < bandwidth()) return;
  const std::size_t stale = std::min<std::size_t>(round_ - sampled_round_, best_.size());
  for (std::size_t age = 0; age < stale; ++age) best_.at((round_ - age) % best_.size()) = 0;
  sampled_round_ = round_;
  float& best = best_.at(round_ % best_.size());
  best = std::max(best, rate);
}

void Bbr::check_if_full() {
  if (bandwidth() >= 1.25F * plateau_) {
    plateau_ = bandwidth();
    flat_rounds_ = 0;
  } else if (++flat_rounds_ >= kFlatRounds) {
    mode_ = Mode::kDrain;
  }
}

void Bbr::acknowledged(const Arrivals& arrivals, Time now, Duration least_trip,
                       std::uint32_t in_flight, bool losses) {
  const Mark& mark = arrivals.mark;
  delivered_ += arrivals.count;
  delivered_at_ = now;
  first_sent_at_ = arrivals.sent_at;
  if (delivered_ > dry_until_) dry_until_ = 0;
  const bool new_round = mark.delivered >= round_ends_;
  if (new_round) {
    round_ends_ = delivered_;
    ++round_;
  }
  const Duration span = std::max(arrivals.sent_at - mark.first_sent_at, now - mark.delivered_at);
  if (span >= least_trip && span > 0s) {
    add_sample(static_cast<float>((delivered_ - mark.delivered) / in_seconds(span)),
               mark.app_limited);
  }
  if (mode_ == Mode::kStartup && new_round && !mark.app_limited) check_if_full();

  const double pipe = bandwidth() * in_seconds(least_trip);
  if (mode_ == Mode::kDrain && in_flight <= pipe + kHeadroom) {
    mode_ = Mode::kProbe;
    phase_ = 2 + round_ % (kProbeGains.size() - 2);
    phase_began_ = now;
  } else if (mode_ == Mode::kProbe) {
    bool over = now - phase_began_ > least_trip;
    const double excess = in_flight + arrivals.count - kHeadroom;
    if (gain() > 1) over = over && (losses || excess >= gain() * pipe);
    if (gain() < 1) over = over || excess <= pipe;
    if (over) {
      phase_ = (phase_ + 1) % kProbeGains.size();
      phase_began_ = now;
    }
  }

  const auto rate = static_cast<float>(0.99 * gain() * bandwidth());
  if (rate > 0 && (mode_ != Mode::kStartup || rate > rate_)) rate_ = rate;
  const auto target =
      static_cast<float>((mode_ == Mode::kProbe ? 2 : kStartupGain) * pipe + kHeadroom);
  const float grown = window_ + static_cast<float>(arrivals.count);
  if (mode_ != Mode::kStartup) {
    window_ = std::min(grown, target);
  } else if (window_ < target || delivered_ < kFirstWindow) {
    window_ = grown;
  }
}

void Bbr::timed_out() {
  window_before_ = std::max(window_before_, std::exchange(window_, 1));
  plateau_ = 0;
}

}  // namespace lh::sim
