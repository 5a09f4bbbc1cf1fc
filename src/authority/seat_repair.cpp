#include "authority/seat_repair.h"

#include <utility>

#include "feed/enrolment.h"
#include "roster/generation.h"

namespace lh {

void SeatRepair::hear(const NodeId& id, const wire::Beat& beat) {
  const Time now = scheduler_.now();
  Heard& heard = heard_.try_emplace(id, Heard{.stored_at = now}).first->second;
  heard = {beat, now, beat.seats.cannot_store ? heard.stored_at : now};
}

bool SeatRepair::cannot_store(const Roster& roster, const NodeId& id) const {
  const auto found = heard_.find(id);
  return found != heard_.end() &&
         found->second.at >= found->second.stored_at + roster.calendar().removal_delay();
}

// Null unless it has lately said that it is sure of the arc, at that generation.
const SeatHealth* SeatRepair::sure_seat(const NodeId& id, const ArcOfPeriod& arc,
                                        Generation generation) const {
  const auto found = heard_.find(id);
  if (found == heard_.end()) return nullptr;
  const auto& [beat, at, stored_at] = found->second;
  const bool sure = scheduler_.now() < at + 2 * kBeatEvery && beat.height >= generation &&
                    std::ranges::count(beat.seats.sure, arc) > 0;
  return sure ? &beat.seats : nullptr;
}

// A newcomer needs enough seats that store its generation, or else all of them: see SeatReading.
// In that case they go one at a time, since the newcomer may be unable to store too.
bool SeatRepair::can_spare(const Roster& roster, const Ring& ring, Arc arc,
                           const NodeId& failed) const {
  const Generation generation = generation_of(roster, ring, arc);
  std::size_t sure = 0;
  std::size_t sealing = 0;
  bool goes_first = true;
  for (const NodeId& id : ring.seats(arc)) {
    const SeatHealth* health = sure_seat(id, {ring.period(), arc}, generation);
    if (health == nullptr) continue;
    ++sure;
    if (id != failed && !health->cannot_store) ++sealing;
    if (health->cannot_store && id < failed) goes_first = false;
  }
  return sealing >= ring.seal_quorum(roster.parameters().k) || (sure == ring.width() && goes_first);
}

void SeatRepair::wish_replacing(const Roster& roster, const Ring& ring, const NodeId& failed,
                                std::vector<wire::Wish>& wishes) const {
  std::vector<Arc> arcs = ring.arcs_of(failed);
  const std::size_t stuck =
      std::erase_if(arcs, [&](Arc arc) { return !can_spare(roster, ring, arc, failed); });
  if (stuck == 0) {
    wishes.emplace_back(wire::RemoveMember{ring.period(), failed});
    return;
  }
  for (const Arc arc : arcs) wishes.emplace_back(wire::ReplaceSeat{ring.period(), failed, arc});
}

}  // namespace lh
