#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace lh {

// Two handshake messages that were each made with fresh keys have no 16 bytes in common.
inline bool share_a_run(ByteSpan first, ByteSpan second) {
  constexpr std::size_t kRun = 16;
  for (; first.size() >= kRun; first = first.subspan(1)) {
    if (!std::ranges::search(second, first.first(kRun)).empty()) return true;
  }
  return false;
}

}  // namespace lh
