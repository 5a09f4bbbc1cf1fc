#include "roster/generation.h"

namespace lh {

Generation generation_of(const Roster& roster, const Ring& ring, Arc arc) {
  if (ring.hint_only()) return 0;
  Generation generation = std::max(ring.record().height, first_height(epoch_of(roster.height())));
  for (const SeatState& seat : ring.states(arc)) generation = std::max(generation, seat.joined);
  return generation;
}

}  // namespace lh
