#pragma once

#include <deque>
#include <map>

#include "base/scheduler.h"
#include "roster/chain.h"
#include "wire/feed.h"

namespace lh {

// The updates that a FeedServer sends, in parts. One of several parts is kept for some minutes, so
// that a follower whose link breaks can resume it.
//
// Followers can each name another height. So a backlog holds only its head, and its parts are made
// from the chain as they are sent. Snapshots are shared, and at most eight are held.
class Transfers {
 public:
  struct Transfer {
    // 0 for a snapshot.
    Height from = 0;
    // Without its body.
    wire::Update frame;
    // Nothing for a long backlog, and for a snapshot that has lost its place.
    std::optional<Bytes> whole;
    Time used{};
  };
  using Shared = std::shared_ptr<Transfer>;

  Transfers(Scheduler& scheduler, const Chain& chain) : scheduler_(scheduler), chain_(chain) {}

  // What takes a follower from that height to the head.
  Shared begin(Height height);
  // What took one from there to `to`, or null.
  Shared find(Height height, Height to) const;
  // Nothing if it can no longer be made, or has no such part.
  std::optional<wire::UpdatePart> part(Transfer& transfer, std::uint16_t index) const;

 private:
  Height start_for(Height height) const;
  void keep(const Shared& transfer);
  void forget_unused();

  Scheduler& scheduler_;
  const Chain& chain_;
  // Those to `newest_rank_`, by `from`.
  std::map<Height, Shared> newest_;
  Height newest_rank_ = 0;
  // Those of several parts, oldest first.
  std::deque<Shared> snapshots_;
  std::deque<Shared> backlogs_;
  Timer sweep_{scheduler_};
};

}  // namespace lh
