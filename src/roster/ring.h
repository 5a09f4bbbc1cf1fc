#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>

#include "wire/roster.h"

namespace lh {

bool related(const Kin& a, const Kin& b);

// How many of an arc's seats must answer a fetch. The rest may be out: k-1, or k of 3k.
constexpr std::size_t read_quorum(std::size_t seats, std::size_t k) {
  return std::clamp(seats + 1, 2 * k, 3 * k) - k;
}
// How many must store a descriptor or a new generation. They share k with every read quorum, so k-1
// may lie or have lost data.
constexpr std::size_t write_quorum(std::size_t seats, std::size_t k) {
  return std::max(seats, 2 * k - 1) - read_quorum(seats, k) + k;
}

// One period's directories. Immutable; about 160 bytes a member.
//
// Its founders fix the arcs. A removal changes exactly one seat of each arc on which the member
// sat, and never displaces another holder. A top-up changes no seat: it only adds successors. An
// Arc past `arcs()` has no seats, so a number from a peer is safe to pass.
class Ring {
 public:
  enum class Kind { kAnnounced, kDerived };
  using Accept = std::function<bool(const NodeId&)>;

  // To make one in a test: Ring({.period = p, .members = members, .width = 7}).
  explicit Ring(RingRecord record, Kind kind = Kind::kAnnounced);
  // With as many seats as its members can fill, of those that `parameters` allows.
  static Ring widest(RingRecord record, const Parameters& parameters);

  Period period() const { return record_.period; }
  // Derived for a period with no announcement. Nobody is ever sure of its arcs.
  bool hint_only() const { return kind_ == Kind::kDerived; }
  // Tells apart two rings of one period: a derived one, and the one announced later.
  const Digest& seed() const { return record_.seed; }
  const RingRecord& record() const { return record_; }
  // Of the record.
  const Digest& digest() const { return digest_; }

  std::size_t arcs() const { return circles_.front().order.size(); }
  Arc arc_of(const BlindedKey& key) const;
  std::size_t width() const { return record_.width; }
  // `width()` of them, in an announced ring.
  std::vector<NodeId> seats(Arc arc) const;
  // In the same order.
  std::vector<SeatState> states(Arc arc) const;
  std::vector<SeatHistory> histories(Arc arc) const;
  // How many seats must store the generation at which a newcomer joins, before it may count.
  std::size_t seal_quorum(std::size_t k) const;
  bool sits_on(const NodeId& id, Arc arc) const;
  std::vector<Arc> arcs_of(const NodeId& id) const;
  // The incarnation that the ring names, if `id` has sat on the arc from the start.
  std::optional<Incarnation> founding_incarnation(const NodeId& id, Arc arc) const;

  // With those of the top-ups, and those that have been removed.
  std::size_t members() const { return removed_.size(); }
  // Whether it is a member that has not been removed.
  bool has(const NodeId& id) const;
  // The first `count` members from the arc onwards that hold none of its seats and pass `accept`.
  std::vector<NodeId> following(Arc arc, std::size_t count, const Accept& accept) const;
  // The first `count` in line for that member's seat on the arc, of those that pass `accept`.
  std::vector<NodeId> heirs(const NodeId& id, Arc arc, std::size_t count,
                            const Accept& accept) const;

  // Whether every seat is taken.
  bool full() const;
  // The ring after these removals, in order, at that height. A seat that no family can fill stays
  // empty.
  Ring without(std::span<const NodeId> ids, Height height) const;
  Ring without(const NodeId& id, Height height) const { return without(std::span(&id, 1), height); }
  // The ring after a member's seats on those arcs have gone to successors that pass `accept`, where
  // there are any. It is for a member that cannot be removed, since another arc needs it back.
  Ring relieved(const NodeId& id, std::span<const Arc> arcs, Height height,
                const Accept& accept) const;
  // The ring with those of the directories that it lacks. They must have been fixed before the seed
  // was known, or one could have chosen its key to succeed on an arc of its liking.
  Ring topped_up(std::vector<RingMember> directories, const Digest& seed) const;
  // The hint-only ring that stands in for a later period.
  Ring derive(Period period) const;

 private:
  // An index into the record's founders, and then its top-ups' members.
  using Member = std::uint16_t;
  struct Seat {
    Member member;
    bool founding;
    Height joined = 0;
  };

  // The members of one draw, by rank.
  struct Circle {
    std::vector<std::uint64_t> positions;
    std::vector<Member> order;

    // The rank of the first at or after that position, wrapping round.
    std::size_t rank_at(std::uint64_t position) const;
  };

  void add_circle(const Digest& seed, std::span<const RingMember> members);
  const RingMember& member_at(std::size_t index) const;
  // The first that is not removed and passes `test`, from the arc onwards in each circle in turn.
  template <class Test>
  Member first_from(Arc arc, const Test& test) const;
  // Its latest membership.
  std::optional<Member> find(const NodeId& id) const;
  std::span<const Seat> seats_of(Arc arc) const;
  const Seat* seat_of(const NodeId& id, Arc arc) const;
  // Whether it could sit beside the arc's holders, but for the one that is `leaving`.
  bool could_join(Member member, Arc arc, const Seat* leaving = nullptr) const;
  Member successor(Arc arc, const Accept& accept = {}) const;
  // `index` is into `seats_`.
  Member heir(std::size_t index, const Accept& accept = {});
  void hand_over(std::size_t index, const Seat& next);
  void read_seats(std::vector<Seat> founders);
  void remove(Member member, Height height);
  void write_record();

  RingRecord record_;
  Kind kind_;
  Digest digest_;
  // The founders', and then each top-up's.
  std::vector<Circle> circles_;
  // By member.
  std::vector<bool> removed_;
  // By arc, `width()` seats each.
  std::vector<Seat> seats_;
  // By index into `seats_`: the last few earlier holders, oldest first.
  std::map<std::size_t, std::vector<Seat>> former_;
};

using RingPtr = std::shared_ptr<const Ring>;

}  // namespace lh
