#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace lh {

// How many visits a host may be setting up at once, learned from how long they take. Whatever runs
// out first (CPU, the guard's bandwidth, stems) makes a queue that every join passes through, so
// the limit rises until even the quickest join of a round is slow. A visitor can delay its own
// join, but not the quickest. Keeping that queue short is what leaves room for streams and
// publishing.
class Capacity {
 public:
  static constexpr std::size_t kLeast = 8;
  static constexpr std::size_t kMost = 8192;

  std::size_t limit() const { return static_cast<std::size_t>(limit_); }
  // Whether it has lately found that it cannot take more.
  bool saturated(Time now) const;
  // After this long a join stops counting against the limit, as its far end may be stalling.
  Duration longest_hold() const;

  // A rendezvous point has answered. `had_stem`: the join did not have to wait for a stem.
  void joined(Duration elapsed, bool had_stem);
  void overdue() { round_.overdue = true; }
  // `held_back`: the limit made some wait.
  void used(std::size_t running, bool held_back);
  // Call often while there is work.
  void review(Time now);

 private:
  struct Round {
    // The quickest join; the least time for one link's round trip; the same among those with stems.
    std::optional<Duration> quickest;
    std::optional<Duration> trip;
    std::optional<Duration> trip_with_stem;
    // The times of all its joins together.
    Duration total{};
    std::size_t most_running = 0;
    bool held_back = false;
    bool overdue = false;
  };
  void adjust(Time now, Duration length);

  double limit_ = 128;
  // One link's round trip when the host adds no delay of its own.
  std::optional<Duration> usual_;
  std::optional<Time> slowed_;
  Round round_;
  // When its first join ended.
  std::optional<Time> round_began_;
};

}  // namespace lh
