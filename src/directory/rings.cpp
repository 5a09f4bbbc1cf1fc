#include "directory/rings.h"

#include "roster/generation.h"
#include "roster/late_marks.h"
#include "roster/parameters.h"

namespace lh {
namespace {

constexpr std::uint64_t kCountsInEpoch = 1'000'000;

}  // namespace

RingPtr RosterRings::find(const wire::RingName& name) const {
  if (!in_season(name.period)) return nullptr;
  return name.derived ? view().derived_ring(name.period) : view()->ring(name.period);
}

std::optional<Seating> RosterRings::locate(const wire::RingName& ring,
                                           const BlindedKey& key) const {
  const RingPtr found = find(ring);
  return found ? seating({ring, found->arc_of(key)}) : std::nullopt;
}

std::optional<Seating> RosterRings::seating(const wire::ArcName& arc) const {
  RingPtr ring = find(arc.ring);
  if (!ring || arc.index >= ring->arcs()) return std::nullopt;
  const RingPtr older = settled_ ? settled_().ring(ring->period()) : nullptr;
  if (older && older->seed() == ring->seed()) ring = older;
  return Seating{arc,
                 generation_of(*view().current(), *ring, arc.index),
                 ring->states(arc.index),
                 ring->seed(),
                 !arc.ring.derived && !view().forked(),
                 k(),
                 ring->record().unanimous};
}

Digest RosterRings::seed(const wire::RingName& name) const {
  const RingPtr ring = find(name);
  return ring ? ring->seed() : Digest{};
}

std::vector<wire::ArcName> RosterRings::arcs_of(const NodeId& relay) const {
  std::vector<wire::ArcName> arcs;
  for (const RingPtr& ring : view()->rings()) {
    // A ring that is early by this node's time counts too: its founders must not miss it.
    if (expired(ring->period())) continue;
    for (const Arc arc : ring->arcs_of(relay)) arcs.push_back({{ring->period()}, arc});
  }
  return arcs;
}

bool RosterRings::lists(const NodeId& relay, Incarnation incarnation) const {
  const RelayInfo* listed = view()->find(relay);
  return listed != nullptr && listed->incarnation == incarnation;
}

std::vector<NodeId> RosterRings::spares(const wire::ArcName& arc) const {
  const RingPtr ring = find(arc.ring);
  return ring ? view()->spares(*ring, arc.index) : std::vector<NodeId>{};
}

bool RosterRings::may_be_spare(const wire::ArcName& arc, const NodeId& relay) const {
  const RingPtr ring = find(arc.ring);
  const auto live = [&](const NodeId& id) { return id == relay || !is_down(id); };
  return ring && std::ranges::count(ring->following(arc.index, 3 * ring->width(), live), relay) > 0;
}

bool RosterRings::predates_recovery(const wire::RingName& name) const {
  const RingPtr ring = find(name);
  return ring && epoch_of(ring->record().height) < epoch_of(view()->height());
}

Revision RosterRings::revision_base(Period period) const {
  const RingPtr ring = find({period});
  if (!ring) return 0;
  const Epoch epoch = epoch_of(ring->record().height);
  // Before release 0.4.0, a revision had no random digits.
  return ring->record().unanimous ? first_height(epoch)
                                  : epoch * kCountsInEpoch * kRevisionsInCount;
}

bool RosterRings::may_be_replayed(Period period, Revision revision) const {
  const RingPtr ring = find({period});
  // Release 0.2.0's hosts numbered from 1 on every ring.
  return ring && ring->record().height > view()->state().migrated && view().redrawn(period) &&
         revision <= revision_base(period);
}

bool RosterRings::is_late(const NodeId& relay) const {
  return settled_ && lh::is_late(settled_(), relay);
}

bool RosterRings::is_newer(const Seating& ours, const wire::SeatStanding& theirs) const {
  if (ours.arc.ring.derived) return theirs.announced && ring_for(ours.arc.ring.period).derived;
  return theirs.generation > ours.generation;
}

}  // namespace lh
