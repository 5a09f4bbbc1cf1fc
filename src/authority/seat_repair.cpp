#include "authority/seat_repair.h"

#include <utility>

#include "feed/enrolment.h"
#include "roster/generation.h"

namespace lh {
namespace {

// In a ring with no spare, full seats succeed each other. Other newcomers need time in between.
constexpr Duration kShortestTenure = 30s;

}  // namespace

void SeatRepair::hear(const NodeId& id, const wire::Beat& beat) {
  const Time now = scheduler_.now();
  Heard& heard = heard_.try_emplace(id, Heard{.stored_at = now}).first->second;
  heard.beat = beat;
  heard.at = now;
  if (!beat.seats.cannot_store) heard.stored_at = now;
  if (now < heard.sampled_at + kShortestTenure) return;
  heard.older_height = std::exchange(heard.newer_height, beat.height);
  heard.sampled_at = now;
}

void SeatRepair::forget(const NodeId& id) {
  const auto found = heard_.find(id);
  if (found == heard_.end()) return;
  if (!found->second.beat.seats.cannot_store) {
    heard_.erase(found);
    return;
  }
  // If it returns and still cannot store, its removal delay does not begin again.
  found->second.at = Time::min();
}

bool SeatRepair::cannot_store(const Roster& roster, const NodeId& id) const {
  const auto found = heard_.find(id);
  return found != heard_.end() &&
         found->second.at >= found->second.stored_at + roster.calendar().removal_delay();
}

bool SeatRepair::is_sure(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const {
  const auto found = heard_.find(id);
  if (found == heard_.end()) return false;
  const wire::Beat& beat = found->second.beat;
  return scheduler_.now() < found->second.at + 2 * kBeatEvery && beat.height >= generation &&
         std::ranges::count(beat.seats.sure, arc) > 0;
}

bool SeatRepair::has_had_turn(const Roster& roster, const Ring& ring, Arc arc,
                              const NodeId& failed) const {
  const auto heard = heard_.find(failed);
  if (!roster.up(failed) || heard == heard_.end()) return true;
  return std::ranges::none_of(ring.states(arc), [&](const SeatState& seat) {
    return seat.id == failed && seat.joined > heard->second.older_height;
  });
}

// A newcomer needs enough seats to seal its generation.
bool SeatRepair::can_spare(const Roster& roster, const Ring& ring, Arc arc, const NodeId& failed,
                           bool by_labels) const {
  const Generation generation = generation_of(roster, ring, arc);
  const auto sure = [&](const NodeId& id) { return is_sure(id, {ring.period(), arc}, generation); };
  std::size_t storing = 0;
  std::size_t labelling = 0;
  for (const NodeId& id : ring.seats(arc)) {
    if (id == failed || !sure(id)) continue;
    const wire::Beat& beat = heard_.at(id).beat;
    if (!beat.seats.cannot_store) {
      ++storing;
    } else if (by_labels && beat.extensions.find(wire::kSealsByLabel) &&
               (id > failed || !sure(failed))) {
      // Sure seats go in the order of their ids, so that fetches keep a quorum meanwhile.
      ++labelling;
    }
  }
  // Where most cannot store, a successor is no likelier to.
  const std::size_t k = roster.parameters().k;
  return storing >= k && storing + labelling >= ring.seal_quorum(k);
}

void SeatRepair::wish_replacing(const Roster& roster, const Ring& ring, const NodeId& failed,
                                std::vector<wire::Wish>& wishes) const {
  const std::vector<Arc> arcs = ring.arcs_of(failed);
  const auto due = [&](Arc arc) { return has_had_turn(roster, ring, arc, failed); };
  const auto spared = [&](Arc arc) { return can_spare(roster, ring, arc, failed, true); };
  // One seat that is due is enough, since others that take turns may keep giving it new ones.
  if ((arcs.empty() || std::ranges::any_of(arcs, due)) && std::ranges::all_of(arcs, spared)) {
    wishes.emplace_back(wire::RemoveMember{ring.period(), failed});
    return;
  }
  // A member that is up and stays in the ring can succeed another, so full ones would take turns.
  const bool by_labels = !roster.up(failed);
  for (const Arc arc : arcs) {
    if (due(arc) && can_spare(roster, ring, arc, failed, by_labels))
      wishes.emplace_back(wire::ReplaceSeat{ring.period(), failed, arc});
  }
}

}  // namespace lh
