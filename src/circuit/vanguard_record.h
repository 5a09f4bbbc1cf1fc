#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace lh {

// What this node's circuits through one guard have shown of one vanguard. Nothing here depends on
// a later hop, so the far side has no say in it.
class VanguardRecord {
 public:
  // When a cell last came through it.
  Time heard = Time::min();

  // A handshake with it took so long.
  void timed(Duration taken, Time now) {
    if (now >= timed_until_) {
      timed_until_ = now + kTimingLife;
      samples_ = 0;
    }
    least_ = samples_ == 0 ? taken : std::min(least_, taken);
    ++samples_;
  }
  // Nothing until there have been two, since the first may have waited for a link.
  std::optional<Duration> delay(Time now) const {
    return samples_ >= 2 && now < timed_until_ ? std::optional(least_) : std::nullopt;
  }
  // Of any that it has had.
  Duration least() const { return samples_ > 0 ? least_ : Duration::max(); }

 private:
  static constexpr Duration kTimingLife = 1h;

  Time timed_until_ = Time::min();
  Duration least_{};
  std::uint64_t samples_ = 0;
};

}  // namespace lh
