#pragma once

#include "base/backoff.h"
#include "base/random.h"

namespace lh {

// Between tries at reading from one directory.
inline constexpr Duration kLongestReadPause = 3s;

// The pause before the next try at a directory: about 200 ms, doubling up to `longest`.
inline Duration pause_after(unsigned tries, Duration longest, Random& random) {
  const Duration pause = doubled(100ms, tries, longest);
  return random.between(scaled(pause, 0.75), scaled(pause, 1.25));
}

}  // namespace lh
