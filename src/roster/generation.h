#pragma once

#include "roster/roster.h"

namespace lh {

// The last height at which the ring was announced, one of the arc's seats began to join, or one of
// its holders was named. Marking a seat behind or complete leaves it. 0 in a derived ring.
inline Generation generation_of(const Roster& roster, const Ring& ring, Arc arc) {
  if (ring.hint_only()) return 0;
  Generation generation = ring.record().height;
  for (const SeatState& seat : ring.states(arc)) {
    generation = std::max(generation, seat.joined);
    if (const RelayInfo* relay = roster.find(seat.id))
      generation = std::max(generation, relay->named);
  }
  return generation;
}

}  // namespace lh
