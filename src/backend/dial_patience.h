#pragma once

#include <algorithm>

#include "base/backoff.h"

namespace lh {

// How long a backend has to answer one dial. TCP drops a dial that finds no room in silence, so a
// queue of visitors moves by one backlog in this time.
class DialPatience {
 public:
  // A probe gets as long.
  static constexpr Duration kMost = 2s;

  // It grows, since the backend may only be far away.
  Duration after(int tries) const { return doubled(kLeast + 2 * round_trip_, tries / 2, kMost); }

  // Of a dial that worked. A line has jitter, so there one quick dial says little of the next.
  // `measured` is the kernel's round trip. A dial takes far longer than that if TCP had to repeat
  // it, after a second. To expect that of the next would wait for the repeat at every full backlog.
  void note(Duration taken, Duration measured, bool over_a_line) {
    unmeasured_ = measured > Duration() ? 0 : std::min(unmeasured_ + 1, kEnoughUnmeasured);
    const Duration sample =
        unmeasured_ == kEnoughUnmeasured ? taken : std::min(taken, measured + kMostLag);
    round_trip_ = over_a_line ? std::max(sample, round_trip_ * 63 / 64) : taken;
  }

 private:
  static constexpr Duration kLeast = 10ms;
  // For a busy loop to notice the answer.
  static constexpr Duration kMostLag = 50ms;
  // Without timestamps a repeated dial is not measured. If none is, the line is over a second long.
  static constexpr int kEnoughUnmeasured = 2;

  Duration round_trip_ = 120ms;
  int unmeasured_ = 0;
};

}  // namespace lh
