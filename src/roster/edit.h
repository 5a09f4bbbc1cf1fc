#pragma once

#include "roster/roster.h"
#include "wire/chain.h"

namespace lh {

Digest digest_of(const std::vector<AuthorityCard>& authorities);

// A roster on its way to a later height. Applying a change involves no judgement, and one that does
// not fit, such as a mark for a relay that is not listed, does nothing.
struct RosterEdit {
  explicit RosterEdit(const Roster& from) : state(from.state()), rings(from.rings()) {}

  void begin_entry(WallTime time);
  // A recovery entry. It keeps the rings, unless it turns time back.
  void begin_epoch(Epoch epoch, WallTime time);
  void apply(const wire::Change& change);
  // The members of a draw that began now.
  std::vector<RingMember> directories() const;
  // Whether they would fill every seat.
  bool can_fill_ring() const;
  // What that change would make of the ring.
  Ring relieved(const Ring& ring, const wire::ReplaceSeats& seats) const;
  Digest digest() const;

  RosterState state;
  std::vector<RingPtr> rings;
};

}  // namespace lh
