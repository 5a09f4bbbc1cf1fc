#pragma once

#include <map>

#include "base/scheduler.h"
#include "roster/roster.h"
#include "wire/agreement.h"

namespace lh {

// The changes that follow from the granted wishes for marks. A seat goes from complete or joining
// to behind, from behind to joining, and from joining or unproven to complete. An arc keeps k
// complete seats, so any k of its seats include one.
std::vector<wire::MarkSeats> lawful_marks(const Roster& roster,
                                          std::span<const wire::Wish> granted);

// What one authority has been asked by the seats, and the marks that it therefore wants. It also
// paces rejoining and naming, since each interrupts every lookup and publication on an arc.
class SeatMarker {
 public:
  explicit SeatMarker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Replaces what that relay asks for. Returns whether that has changed.
  bool hear(const Roster& roster, const NodeId& id, Incarnation incarnation,
            std::vector<SeatRequest> requests);
  // Its process may have ended. A mark on its word could then leave an arc with too few live seats.
  void forget(const NodeId& id) { asking_.erase(id); }
  // Marks, and removals of members that cannot store. It must be called every second or so.
  std::vector<wire::Wish> wishes(const Roster& roster);
  // False while the relay must wait for the roster to take that incarnation.
  bool may_name(const Roster& roster, const wire::Description& relay);

 private:
  struct Asking {
    std::vector<SeatRequest> requests;
    Time heard;
  };
  // Something that may be granted again only after a wait that doubles each time.
  struct Pace {
    // The height at which it was last granted.
    Height last = 0;
    unsigned times = 0;
    Time free_at;
  };
  using ArcKey = std::pair<Period, Arc>;
  // Who asks for what.
  using Askers = std::multimap<SeatChange, NodeId>;

  void wish_marks(const Roster& roster, const ArcKey& arc, const Askers& askers,
                  std::vector<wire::Wish>& wishes);
  bool may_rejoin(const ArcKey& arc, const SeatState& seat);
  void review_paces(const Roster& roster);

  const Scheduler& scheduler_;
  std::map<NodeId, Asking> asking_;
  std::map<NodeId, Pace> namings_;
  std::map<std::pair<ArcKey, NodeId>, Pace> rejoins_;
};

}  // namespace lh
