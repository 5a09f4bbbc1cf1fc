#pragma once

#include <functional>
#include <memory>

#include "wire/roster.h"

namespace lh {

bool related(const Kin& a, const Kin& b);

// One seat of one arc.
struct SeatState {
  NodeId id;
  SeatMark mark = SeatMark::kComplete;
  // It has been complete, and its relay has not moved since.
  bool proven = true;
  // The height at which it last began to join; 0 if it never had to.
  Height joined = 0;
  bool operator==(const SeatState&) const = default;

  // Whether it is to ask to be complete, once it has caught up and k proven seats know of it.
  bool awaits_lift() const {
    return mark == SeatMark::kJoining || (mark == SeatMark::kComplete && !proven);
  }
};

// One period's directories. Immutable; about 160 bytes a member.
//
// Its founders fix the arcs. A removal changes exactly one seat of each arc on which the member
// sat, and never displaces another holder. A top-up changes no seat: it only adds successors. An
// Arc past `arcs()` has no seats, so a number from a peer is safe to pass.
class Ring {
 public:
  enum class Kind { kAnnounced, kDerived };
  using Accept = std::function<bool(const NodeId&)>;

  // `seats` is n. To make one in a test: Ring({.period = p, .members = members}, 5).
  Ring(RingRecord record, std::size_t seats, Kind kind = Kind::kAnnounced);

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
  // n of them, in an announced ring.
  std::vector<NodeId> seats(Arc arc) const;
  // In the same order.
  std::vector<SeatState> states(Arc arc) const;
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

  // Whether every seat is taken.
  bool full() const;
  // Whether it holds a complete seat, and so may not be removed.
  bool relies_on(const NodeId& id) const;
  // The ring after these removals, in order, at that height. Each new seat is joining. One that no
  // family can fill stays empty.
  Ring without(std::span<const NodeId> ids, Height height) const;
  Ring without(const NodeId& id, Height height) const { return without(std::span(&id, 1), height); }
  // Whether it holds a seat that is not complete.
  bool can_relieve(const NodeId& id) const;
  // The ring after such seats have gone to successors that pass `accept`, where there are any. It
  // is for a member that cannot be removed, since another arc relies on it.
  Ring relieved(const NodeId& id, Height height, const Accept& accept) const;
  // The ring after these changes at that height.
  Ring marked(std::span<const SeatChange> changes, Height height) const;
  // The ring once the relay has been named at a new address: none of its seats is proven.
  Ring moved(const NodeId& id) const;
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
    SeatMark mark = SeatMark::kComplete;
    bool proven = true;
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
  Member successor(Arc arc, const Accept& accept = {}) const;
  Seat* seat_at(Arc arc, std::size_t index);
  static Seat newcomer(Member member, Height height);
  void remove(Member member, Height height);
  void write_record();

  RingRecord record_;
  std::size_t width_;
  Kind kind_;
  Digest digest_;
  // The founders', and then each top-up's.
  std::vector<Circle> circles_;
  // By member.
  std::vector<bool> removed_;
  // By arc, `width_` seats each.
  std::vector<Seat> seats_;
};

using RingPtr = std::shared_ptr<const Ring>;

}  // namespace lh
