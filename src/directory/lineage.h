#pragma once

#include "directory/rings.h"
#include "directory/shelf.h"
#include "runtime/memo.h"

namespace lh {

// What one process of a relay takes over from the last, and leaves to the next. An old disk looks
// like a good one, so something else must show that it is the last one's: the roster, for a
// farewell on the disk, or after a crash the machine's memory.
class Lineage {
 public:
  using Legacies = std::vector<Shelf::Legacy>;

  // `memo` may be null.
  Lineage(const RosterRings& rings, Shelf& shelf, Memo* memo, const NodeId& id,
          Incarnation incarnation);

  // Of the incarnation that it offers to succeed.
  const std::optional<Shelf::Farewell>& inherited() const { return inherited_; }
  // The height at which the roster named this process, or a crashed one that it stands in for.
  std::optional<Height> naming() const;

  // Whether the roster or the disk has changed since `note`. Nothing may be answered until then.
  bool outdated() const { return noted_ != std::pair(rank(), shelf_.stamp()); }
  // Readies the memo for a crash.
  void note(Legacies seats);
  // Has the next write store a farewell, in place of the memo. The seats must count no longer.
  void leave(Legacies seats);

 private:
  struct Testament {
    Shelf::Stamp stamp;
    Height least_rank = 0;
    Shelf::Farewell farewell;
    LH_FIELDS(stamp, least_rank, farewell)
  };

  Height rank() const;
  std::optional<Incarnation> named() const;

  const RosterRings& rings_;
  Shelf& shelf_;
  Memo* memo_;
  const NodeId id_;
  const Incarnation incarnation_;
  std::optional<Shelf::Farewell> inherited_;
  // The last that the roster named, of this process and of those that crashed before it.
  std::optional<Incarnation> last_named_;
  // Where its arcs last changed. Peers rely on its never going back to an earlier generation.
  Height least_rank_ = 0;
  std::vector<std::optional<Seating>> seatings_;
  std::optional<std::pair<Height, std::optional<Shelf::Stamp>>> noted_;
};

}  // namespace lh
