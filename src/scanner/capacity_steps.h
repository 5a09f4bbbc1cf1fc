#pragma once

#include "wire/agreement.h"

// Capacities go in coarse steps, so that a weight seldom changes and does not follow load.
namespace lh {

// In kB/s: 10, 16, 25, 40, 63, 100 and so on, to above 10 Gbit/s. 0 for kUnmeasured.
std::uint32_t rate_of(wire::CapacityStep step);
// The step for a relay that has carried `rate`. If that is near what it has `declared`, it is
// rounded up by as much as one step, so that an honest relay mostly gets its declared rate exactly.
wire::CapacityStep step_for(double rate, std::uint32_t declared);

// The capacity that the authorities' steps give a relay. It moves from `listed` only as far as a
// quorum goes, which for four authorities is their median. Nothing if no quorum has measured it.
std::optional<std::uint32_t> agreed_capacity(std::uint32_t listed,
                                             std::vector<wire::CapacityStep> steps,
                                             std::size_t quorum);

}  // namespace lh
