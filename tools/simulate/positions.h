#pragma once

#include "waits.h"

namespace lh::sim {

// A visit whose first byte takes longer is slow.
inline constexpr Duration kSlowVisit = 2s;

// How many of the failed and of the slow visits met a relay that a fault had struck, by its
// position on their circuits. A visit that met several counts under the one nearest to an end.
Json describe_positions(const Cast& cast, const Waits& waits);

}  // namespace lh::sim
