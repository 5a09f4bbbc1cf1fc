#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

// What a writer can tell of its reader on a system that shows little, as Windows does.
namespace lh {

struct SendCounts {
  std::uint64_t written = 0;
  // It may or may not include `repeated`.
  std::uint64_t sent = 0;
  std::uint64_t repeated = 0;
  std::uint64_t in_flight = 0;
  bool window_has_room = false;
};

// Right whichever way `sent` is counted. Where the two ways differ, the window decides: TCP holds
// nothing back while that has room and nothing is in flight.
constexpr bool has_more_to_send(const SendCounts& counts) {
  if (counts.in_flight > 0 || counts.sent < counts.written) return true;
  return counts.sent < counts.written + counts.repeated && !counts.window_has_room;
}

// Guesses how long a reader needs for what its system holds, from how long it has kept us waiting.
class ReaderPace {
 public:
  static constexpr Duration kLeastPatience = 2s;
  static constexpr Duration kMostPatience = 2min;

  void is_behind(Time now) {
    if (!behind_since_) behind_since_ = now;
    took_at_ = now;
    longest_wait_ = std::max(longest_wait_, now - *behind_since_);
  }
  void took(Time now) {
    if (behind_since_) is_behind(now);
    behind_since_.reset();
    took_at_ = now;
  }
  // A reader makes room for about half of what it holds at a time.
  bool may_be_reading(Time now) const {
    return took_at_ &&
           now - *took_at_ < std::clamp<Duration>(4 * longest_wait_, kLeastPatience, kMostPatience);
  }

 private:
  std::optional<Time> behind_since_;
  std::optional<Time> took_at_;
  Duration longest_wait_{};
};

}  // namespace lh
