#pragma once

#include <cstdint>

namespace lh {

// In which order an origin's circuits go while its guard cannot take them all: what exists before
// what is new. A shared trunk is first, since all the others wait for it.
enum class Rank : std::uint8_t { kSharedTrunk, kResume, kPoint, kFetch, kVisit, kStock };

}  // namespace lh
