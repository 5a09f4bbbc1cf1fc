#pragma once

#include "roster/view.h"
#include "wire/directory.h"

namespace lh {

// An arc's seats at one generation.
struct Seating {
  wire::ArcName arc;
  Generation generation = 0;
  std::vector<NodeId> seats;

  bool has(const NodeId& relay) const { return std::ranges::find(seats, relay) != seats.end(); }
  // Whether a directory that answered so counts towards a quorum of these seats.
  bool counts(const wire::SeatStanding& theirs) const {
    return theirs.sure && !arc.ring.derived && theirs.generation == generation;
  }
};

// The roster as the directory's state machines see it. One for each daemon.
class RosterRings {
 public:
  // `refresh` fetches newer roster entries now: Origin::refresh_roster.
  RosterRings(RosterView& view, Task refresh) : view_(view), refresh_(std::move(refresh)) {}

  RosterView& view() const { return view_; }
  std::size_t k() const { return view_->parameters().k; }
  Calendar calendar() const { return view_->calendar(); }

  // The announced ring if there is one, and otherwise the derived one.
  wire::RingName ring_for(Period period) const { return {period, view_->ring(period) == nullptr}; }
  // Whether this node has that ring, and it is in season. If not, the next two give nothing.
  bool has(const wire::RingName& ring) const { return find(ring) != nullptr; }
  std::optional<Seating> locate(const wire::RingName& ring, const BlindedKey& key) const;
  std::optional<Seating> seating(const wire::ArcName& arc) const;
  // Zeros if there is no such ring.
  Digest seed(const wire::RingName& name) const;
  // In announced rings.
  std::vector<wire::ArcName> arcs_of(const NodeId& relay) const;
  // The incarnation that the ring names, if the relay has had its seat since generation 0.
  std::optional<Incarnation> founder(const wire::ArcName& arc, const NodeId& relay) const;

  // The n live members after the seats, nearest first, which hold hints when there is no quorum.
  std::vector<NodeId> spares(const wire::ArcName& arc) const;
  // Whether a node with a slightly different roster might take the relay for one of those.
  bool may_be_spare(const wire::ArcName& arc, const NodeId& relay) const;

  bool is_down(const NodeId& relay) const { return !view_->up(relay); }
  // For so long that an arc may recover from a wide outage without it.
  bool is_long_down(const NodeId& relay) const;

  // Whether a directory that answered so has a newer roster.
  bool is_behind(const Seating& ours, const wire::SeatStanding& theirs) const;
  void refresh() const { refresh_(); }

 private:
  RingPtr find(const wire::RingName& name) const;

  RosterView& view_;
  const Task refresh_;
};

}  // namespace lh
