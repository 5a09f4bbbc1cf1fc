#pragma once

#include <cstdint>

namespace lh {

// A host that finds another's descriptor ranks itself at most this far from it.
inline constexpr std::uint64_t kLongestRankStep = std::uint64_t{1} << 32;

}  // namespace lh
