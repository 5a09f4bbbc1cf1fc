#pragma once

#include <algorithm>

#include "base/random.h"

namespace lh {

// The pause before the next try at a directory: about 200 ms, doubling up to `longest`.
inline Duration pause_after(unsigned tries, Duration longest, Random& random) {
  const Duration pause = std::min<Duration>(longest, 100ms * (1U << std::min(tries, 16U)));
  return random.between(scaled(pause, 0.75), scaled(pause, 1.25));
}

}  // namespace lh
