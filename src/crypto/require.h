#pragma once

#include <cstdlib>

namespace lh {

// For a library's calls that, with our arguments, fail only when memory has run out.
inline void require(bool worked) {
  if (!worked) std::abort();
}

}  // namespace lh
