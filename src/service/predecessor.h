#pragma once

#include "base/time.h"

namespace lh {

// The process that this one replaces, for as long as it may have streams to the same backends.
struct Predecessor {
  Time opens_streams_until = Time::max();
};

}  // namespace lh
