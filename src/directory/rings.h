#pragma once

#include <utility>

#include "roster/view.h"
#include "wire/directory.h"

namespace lh {

// An arc's seats, by one roster.
struct Seating {
  wire::ArcName arc;
  Generation generation = 0;
  std::vector<SeatState> seats;
  // Of the ring. Another branch of the roster may have drawn another for the same period.
  Digest seed;
  // Whether any seat can count: not in a derived ring, nor while the roster has forked.
  bool binding = false;
  std::size_t k = 0;
  // See RingRecord.
  bool unanimous = false;

  bool operator==(const Seating&) const = default;

  // Null if it has no seat.
  const SeatState* find(const NodeId& relay) const {
    const auto found = std::ranges::find(seats, relay, &SeatState::id);
    return found != seats.end() ? &*found : nullptr;
  }
  bool has(const NodeId& relay) const { return find(relay) != nullptr; }

  // For a fetch, and for catching up.
  std::size_t quorum() const { return read_quorum(seats.size(), k); }
  // For an acknowledgement.
  std::size_t write_quorum() const { return lh::write_quorum(seats.size(), k); }
  // So many may be out, and a fetch still works.
  std::size_t may_be_out() const { return std::max(seats.size(), quorum()) - quorum(); }
  // For a visit. Two of so many took part in any acknowledgement, so one of them may lie.
  std::size_t visit_quorum() const { return std::min(std::max(may_be_out() + 1, k) + 1, quorum()); }

  // Whether a directory that answered so counts towards a quorum of these seats.
  bool counts(const wire::SeatStanding& theirs) const {
    return theirs.sure && binding && theirs.generation == generation;
  }
};

// The roster as the directory's state machines see it.
class RosterRings {
 public:
  // `refresh` fetches newer roster entries now: Origin::refresh_roster.
  RosterRings(std::function<RosterView&()> view, Task refresh)
      : view_(std::move(view)), refresh_(std::move(refresh)) {}
  RosterRings(RosterView& view, Task refresh)
      : RosterRings([&view]() -> RosterView& { return view; }, std::move(refresh)) {}

  RosterView& view() const { return view_(); }
  // From now on seats and down marks are those of that older roster: see SettledRoster.
  void settle(std::function<const Roster&()> settled) { settled_ = std::move(settled); }
  // Undoes that. False if there was nothing to undo.
  bool unsettle() { return std::exchange(settled_, nullptr) != nullptr; }
  std::size_t k() const { return view()->parameters().k; }
  Calendar calendar() const { return view()->calendar(); }

  bool expired(Period period) const { return calendar().expiry(period) <= view().now(); }
  // RosterView::in_season, or else the period that is supposed or the one before it.
  bool in_season(Period period) const {
    return view().in_season(period) || period == supposed_ || next(period) == supposed_;
  }
  // Directories say that it is this period now. Nobody signed that, so it is for one lookup's copy.
  void suppose(Period period) { supposed_ = period; }

  // The announced ring if there is one, and otherwise the derived one.
  wire::RingName ring_for(Period period) const { return {period, view()->ring(period) == nullptr}; }
  // Whether this node has that ring, and it is in season. If not, the next two give nothing.
  bool has(const wire::RingName& ring) const { return find(ring) != nullptr; }
  std::optional<Seating> locate(const wire::RingName& ring, const BlindedKey& key) const;
  std::optional<Seating> seating(const wire::ArcName& arc) const;
  // Zeros if there is no such ring.
  Digest seed(const wire::RingName& name) const;
  // In announced rings.
  std::vector<wire::ArcName> arcs_of(const NodeId& relay) const;
  bool lists(const NodeId& relay, Incarnation incarnation) const;

  // The n live members after the seats, nearest first, which hold hints when there is no quorum.
  std::vector<NodeId> spares(const wire::ArcName& arc) const;
  // Whether a node with a slightly different roster might take the relay for one of those.
  bool may_be_spare(const wire::ArcName& arc, const NodeId& relay) const;

  // Whether the ring is from before a recovery entry, which may have left out changes to its seats.
  bool predates_recovery(const wire::RingName& name) const;
  // On a ring drawn after a recovery entry, revisions begin above this, which is more than a lost
  // ring can have acknowledged. Otherwise it is 0.
  Revision revision_base(Period period) const;
  // Anyone may put a descriptor of a lost ring on the one that was drawn in its place.
  bool may_be_replayed(Period period, Revision revision) const;

  bool is_down(const NodeId& relay) const {
    return !(settled_ ? settled_() : *view().current()).up(relay);
  }
  // Only by the settled roster.
  bool is_late(const NodeId& relay) const;
  // And the authorities are at work, so that the roster would soon say if it came back.
  bool is_known_down(const NodeId& relay) const {
    return is_down(relay) && view().time_confirmed();
  }

  // Whether a directory that answered so has a newer roster.
  bool is_newer(const Seating& ours, const wire::SeatStanding& theirs) const;
  void refresh() const { refresh_(); }

 private:
  RingPtr find(const wire::RingName& name) const;

  const std::function<RosterView&()> view_;
  const Task refresh_;
  std::function<const Roster&()> settled_;
  std::optional<Period> supposed_;
};

}  // namespace lh
