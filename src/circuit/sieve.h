#pragma once

#include <vector>

#include "base/time.h"

namespace lh {

// A difference in round trips that is too small to act on, and may be a busy processor's.
inline constexpr Duration kNegligibleDelay = 10ms;

// Says which new stems are slow enough to throw away. It drops at most one for every kKeptForEach
// that it keeps, whatever the times are, so a relay gains at most that share of this node's paths
// by being quick or by slowing others. Where links are alike it drops none.
class Sieve {
 public:
  static constexpr int kKeptForEach = 3;
  static constexpr int kMostSaved = 3;

  // `delay` is the stem's round trip past the guard. One that is not `spare` is always kept.
  [[nodiscard]] bool keeps(Duration delay, bool spare);
  std::uint64_t kept() const { return kept_; }
  std::uint64_t dropped() const { return dropped_; }

 private:
  bool is_slow(Duration delay) const;

  std::vector<Duration> recent_;
  int credit_ = 0;
  std::uint64_t kept_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace lh
