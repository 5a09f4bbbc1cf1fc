#pragma once

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace lh {

// A token bucket that needs no timer: one more each `gap`, with at most `most` saved up. It starts
// whole. Only one moment is stored, so on WallTime it can be kept on disk without its terms.
template <class Moment = Time>
class Allowance {
 public:
  using Span = typename Moment::duration;

  Allowance(Span gap, std::int64_t most) : gap_(gap), most_(most) {}

  std::size_t left(Moment now) const {
    const Span owed = std::max(whole_, now) - now;
    return static_cast<std::size_t>(std::max(gap_ * most_ - owed, Span{}) / gap_);
  }
  // Until one is left.
  Span wait(Moment now) const { return std::max(whole_ - now - gap_ * (most_ - 1), Span{}); }

  // More than is left becomes a debt.
  void spend(Moment now, std::size_t count = 1) {
    whole_ = std::max(whole_, now) + gap_ * static_cast<std::int64_t>(count);
  }
  [[nodiscard]] bool try_spend(Moment now) {
    if (left(now) == 0) return false;
    spend(now);
    return true;
  }

 private:
  Span gap_;
  std::int64_t most_;
  Moment whole_{};

 public:
  LH_FIELDS(whole_)
};

}  // namespace lh
