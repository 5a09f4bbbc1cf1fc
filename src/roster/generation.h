#pragma once

#include "roster/roster.h"

namespace lh {

// The last height at which the ring was announced, the roster was recovered, or one of the arc's
// seats went to a newcomer. 0 in a derived ring.
Generation generation_of(const Roster& roster, const Ring& ring, Arc arc);

}  // namespace lh
