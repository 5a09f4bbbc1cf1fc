#pragma once

#include "directory/catch_up.h"
#include "directory/lineage.h"

namespace lh {

// This relay's seat on one arc: whether it is sure, and what it wants the authorities to mark.
class ArcSeat {
 public:
  ArcSeat(const SeatContext& context, const wire::ArcName& arc, const Lineage& lineage);

  // The roster may have changed.
  void review();
  // Its requests may have changed.
  Callback<> on_change;

  // It lacks nothing that it helped to acknowledge, nor anything acknowledged before it caught up.
  // An old disk looks like a good one, and so does one whose copy has run elsewhere. So this holds
  // only while the roster names this process, with the naming under which the disk caught up.
  bool sure() const;
  // Its disk is known to be no old copy: it has been sure since the relay last stopped or lost
  // power. Unlike `sure`, this outlasts a fork and a recovery entry.
  bool current() const { return current_; }
  // The term in which it vouches for a descriptor that it takes now, if its word is needed.
  std::optional<wire::Term> term(const Seating& seating) const;
  Time since() const { return since_; }
  Shelf::Legacy legacy() const { return {arc_, sure_for_, copied_at_, current_}; }

  // Those seats failed to take a descriptor from it.
  void missed(const Seating& seating, wire::SeatSet seats);
  // Whether it is asking for that seat to be marked behind.
  bool complains_of(const Seating& seating, std::size_t index) const;
  // `has_room` is whether the store takes new descriptors, and `failing_since` from when it has
  // taken no write at all.
  void add_requests(std::vector<SeatRequest>& requests, bool has_room,
                    std::optional<Time> failing_since) const;

 private:
  using Basis = Shelf::Basis;

  // Nothing unless the roster names this process, and has the ring.
  std::optional<Basis> basis() const;
  void found();
  void note_joiners(const Seating& seating);

  const SeatContext& context_;
  const wire::ArcName arc_;
  const Lineage& lineage_;
  const Time since_;
  std::optional<Basis> sure_for_;
  std::optional<Generation> copied_at_;
  bool current_ = false;
  std::unique_ptr<CatchUp> catch_up_;
  // By seat: until when it complains, at that generation.
  std::vector<std::pair<Generation, Time>> complaints_;
};

}  // namespace lh
