#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace lh::sim {

// Linux's first BBR, counting in segments. It leaves out PROBE_RTT, the detection of policers,
// and packet conservation in recovery.
class Bbr {
 public:
  // What was known as a segment left, from which its arrival gives a rate.
  struct Mark {
    Time delivered_at;
    Time first_sent_at;
    std::uint32_t delivered = 0;
    bool app_limited = false;
  };
  struct Arrivals {
    std::uint32_t count = 0;
    // Of the one that was sent last.
    Mark mark;
    Time sent_at;
  };

  std::uint32_t window() const { return static_cast<std::uint32_t>(window_); }
  // Time::min() until it paces.
  Time next_departure() const { return next_departure_; }

  // `idle` if nothing else is in flight.
  Mark sent(Time now, bool idle, Duration round_trip);
  // The window has room, and there is nothing to send.
  void ran_dry(std::uint32_t in_flight) { dry_until_ = std::max(delivered_ + in_flight, 1U); }
  void acknowledged(const Arrivals& arrivals, Time now, Duration least_trip,
                    std::uint32_t in_flight, bool losses);
  void timed_out();
  // The time-out was for nothing, or all that it concerned has arrived.
  void restore() { window_ = std::max(window_, std::exchange(window_before_, 0)); }

 private:
  enum class Mode : std::uint8_t { kStartup, kDrain, kProbe };
  static constexpr std::uint32_t kFirstWindow = 10;

  float bandwidth() const;
  void add_sample(float rate, bool app_limited);
  void check_if_full();
  double gain() const;

  // The best rate in each of the last rounds.
  std::array<float, 10> best_{};
  Time delivered_at_;
  Time first_sent_at_;
  Time phase_began_;
  Time next_departure_ = Time::min();
  float window_ = kFirstWindow;
  float window_before_ = 0;
  // Segments a second.
  float rate_ = 0;
  float plateau_ = 0;
  std::uint32_t delivered_ = 0;
  // Samples say only what the sender had to send until this many are delivered. 0 if none do.
  std::uint32_t dry_until_ = 0;
  std::uint32_t round_ = 0;
  std::uint32_t round_ends_ = 0;
  std::uint32_t sampled_round_ = 0;
  std::uint8_t unpaced_ = kFirstWindow;
  std::uint8_t flat_rounds_ = 0;
  std::uint8_t phase_ = 0;
  Mode mode_ = Mode::kStartup;
};

}  // namespace lh::sim
