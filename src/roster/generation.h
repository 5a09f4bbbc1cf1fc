#pragma once

#include "roster/roster.h"

namespace lh {

// The last height at which the ring was announced, the roster was recovered, one of the arc's seats
// began to join, or one of its holders was named. Marking a seat behind or complete leaves it. 0 in
// a derived ring.
Generation generation_of(const Roster& roster, const Ring& ring, Arc arc);

}  // namespace lh
