#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace lh {

// `first`, doubled so many times, but never more than `longest`. No count can overflow it.
inline Duration doubled(Duration first, std::int64_t times, Duration longest) {
  for (; times > 0 && first < longest; --times) first *= 2;
  return std::min(first, longest);
}

}  // namespace lh
