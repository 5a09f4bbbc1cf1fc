#pragma once

#include <cstdint>

#include "base/time.h"

namespace lh::sim {

// TCP's estimate of a round trip (RFC 6298), with Linux's floor.
class RoundTrip {
 public:
  void add(Duration sample);
  Duration smoothed() const { return smoothed_; }
  Duration least() const { return least_; }
  Duration timeout() const;

  // The least by which the time-out exceeds the smoothed round trip.
  Duration slack = 200ms;

 private:
  Duration smoothed_{};
  Duration variation_{};
  Duration least_ = Duration::max();
};

// A congestion window, in segments (RFC 9438), with Linux's slow start and its restart after
// idling.
class Cubic {
 public:
  std::uint32_t window() const { return static_cast<std::uint32_t>(window_); }
  bool in_slow_start() const { return window_ < threshold_; }

  // Only while the window is what holds the sender back.
  void grow(std::uint32_t acknowledged, Duration sample, const RoundTrip& trip, Time now);
  void lost();
  void timed_out();
  // The time-out was for nothing.
  void undo();
  void idled(Duration idle, Duration timeout);

 private:
  static constexpr float kFirstWindow = 10;

  float window_ = kFirstWindow;
  float threshold_ = 1e9;
  // The window before the last loss, and what Reno would have by now.
  float plateau_ = 0;
  float reno_ = 0;
  float window_before_ = 0;
  float threshold_before_ = 0;
  // When the curve began, and how long it takes to the plateau. Time{} if it has not.
  Time epoch_;
  float seconds_to_plateau_ = 0;
  std::uint8_t late_samples_ = 0;
};

}  // namespace lh::sim
