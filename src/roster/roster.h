#pragma once

#include "base/random.h"
#include "roster/calendar.h"
#include "roster/ring.h"

namespace lh {

// kGuard is any pin, and no relay that is usable for it is usable as a middle, as a directory or
// for kMeeting, which is an introduction or a rendezvous point. kAny is never for a path.
enum class Purpose : std::uint8_t { kMiddle, kGuard, kMeeting, kDirectory, kAny };

// Up, and allowed to be that.
bool usable(const RelayInfo& relay, Purpose purpose);
// One relay, one operator or one subnet.
bool same_family(const RelayInfo& a, const RelayInfo& b);

// The network at one height. Immutable, so any thread may read it; a pointer into it is good for as
// long as the RosterPtr is held. About 230 bytes a relay, and rings are shared between heights.
class Roster {
 public:
  using Filter = std::function<bool(const RelayInfo&)>;

  // A test may give the relays in any order.
  explicit Roster(RosterState state, std::vector<RingPtr> rings = {});

  Height height() const { return state_.height; }
  WallTime time() const { return state_.time; }
  const Parameters& parameters() const { return state_.parameters; }
  Calendar calendar() const { return Calendar(state_.parameters); }
  const std::vector<AuthorityCard>& authorities() const { return state_.authorities; }
  // In order of id, with those that are down.
  const std::vector<RelayInfo>& relays() const { return state_.relays; }
  const RosterState& state() const { return state_; }

  // Null if it is not listed.
  const RelayInfo* find(const NodeId& id) const;
  // As a relay or as an authority.
  bool lists(const NodeId& id) const;
  // Listed, and not marked down.
  bool up(const NodeId& id) const;
  std::size_t count(Purpose purpose) const;
  // By drawing_weights, among the usable relays that pass `accept`. Null only if there is none.
  const RelayInfo* pick(Random& random, Purpose purpose, const Filter& accept = {}) const;

  // The announced rings, oldest first. RosterView::ring also knows the derived ones.
  const std::vector<RingPtr>& rings() const { return rings_; }
  // Null if it has not been announced.
  RingPtr ring(Period period) const;
  // Who holds an arc's hints when it has no quorum: the next n live members after its seats.
  std::vector<NodeId> spares(const Ring& ring, Arc arc) const;

 private:
  // The usable relays for one purpose, with running sums of their weights.
  struct Table {
    std::vector<std::uint16_t> relays;
    std::vector<std::uint64_t> sums;
  };

  RosterState state_;
  std::vector<RingPtr> rings_;
  std::array<Table, 5> tables_;
  // Where each of as many equal ranges of ids as there are relays begins. A search of the whole
  // list would wait for memory at each of its steps.
  std::vector<std::uint32_t> starts_;
};

using RosterPtr = std::shared_ptr<const Roster>;

// The element with that id in a list that is in order of id, or null.
template <class List>
auto* find_by_id(List& list, const NodeId& id) {
  const auto at = std::ranges::lower_bound(list, id, {}, &List::value_type::id);
  return at != list.end() && at->id == id ? &*at : nullptr;
}

}  // namespace lh
