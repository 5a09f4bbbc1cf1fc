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

// A newcomer needs enough seats that have stored its generation.
bool SeatRepair::is_sure(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const {
  const auto found = heard_.find(id);
  if (found == heard_.end()) return false;
  const auto& [beat, at, stored_at] = found->second;
  return scheduler_.now() < at + 2 * kBeatEvery && beat.height >= generation &&
         std::ranges::count(beat.seats.sure, arc) > 0;
}

bool SeatRepair::is_ready(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const {
  return is_sure(id, arc, generation) && !heard_.at(id).beat.seats.cannot_store;
}

void SeatRepair::wish_replacing(const Roster& roster, const Ring& ring, const NodeId& failed,
                                std::vector<wire::Wish>& wishes) const {
  std::vector<Arc> arcs = ring.arcs_of(failed);
  const std::size_t stuck = std::erase_if(arcs, [&](Arc arc) {
    const Generation generation = generation_of(roster, ring, arc);
    const auto sources = std::ranges::count_if(ring.seats(arc), [&](const NodeId& id) {
      return id != failed && is_ready(id, {ring.period(), arc}, generation);
    });
    return std::cmp_less(sources, ring.seal_quorum(roster.parameters().k));
  });
  if (stuck == 0) {
    wishes.emplace_back(wire::RemoveMember{ring.period(), failed});
    return;
  }
  for (const Arc arc : arcs) wishes.emplace_back(wire::ReplaceSeat{ring.period(), failed, arc});
}

}  // namespace lh
