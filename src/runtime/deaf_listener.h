#pragma once

#include <cstdint>

#include "base/time.h"

namespace lh {

// A backend that takes nobody for this long is given up.
inline constexpr Duration kLongestDeafness = 60s;

// Finds a hung backend with no probe: one that has left callers in its backlog for a minute, and
// has taken none and served nobody meanwhile.
class DeafListener {
 public:
  static constexpr Duration kLookGap = 5s;

  bool is_due(Time now) const { return now >= next_look_; }
  // `waiting` is Loop::unattended_callers, and `connected` counts all this host's connections.
  void note(Time now, std::uint64_t waiting, std::uint64_t connected) {
    // A backlog that has grown by less than it was given has been taken from.
    const bool stood_still = waiting_ > 0 && waiting >= waiting_ + (connected - connected_);
    looks_ = stood_still ? looks_ + 1 : 0;
    next_look_ = now + kLookGap;
    if (stood_still) return;
    waiting_ = waiting;
    connected_ = connected;
  }
  bool is_suspect() const { return waiting_ > 0; }
  bool has_hung() const { return looks_ >= kLongestDeafness / kLookGap; }

 private:
  // As the standstill began.
  std::uint64_t waiting_ = 0;
  std::uint64_t connected_ = 0;
  // Not a time, so that a machine that was suspended does not blame its backend.
  std::int64_t looks_ = 0;
  Time next_look_ = Time::min();
};

}  // namespace lh
