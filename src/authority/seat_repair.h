#pragma once

#include <map>

#include "base/scheduler.h"
#include "roster/roster.h"
#include "wire/agreement.h"

namespace lh {

// Decides which seats of a failed member one authority wants replaced: those whose newcomer would
// find a quorum to copy. Any other arc's only hope is that its own seats come back. A relay that
// lies here can delay or waste a repair, but can make no fetch old.
class SeatRepair {
 public:
  explicit SeatRepair(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void hear(const NodeId& id, const wire::Beat& beat);
  // Its process may have ended.
  void forget(const NodeId& id);

  // Whether it has said so for the removal delay.
  bool cannot_store(const Roster& roster, const NodeId& id) const;
  // Whether it has lately said that it counts there.
  bool is_sure(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const;
  void wish_replacing(const Roster& roster, const Ring& ring, const NodeId& failed,
                      std::vector<wire::Wish>& wishes) const;

 private:
  struct Heard {
    wire::Beat beat;
    Time at;
    // When it last could store, or else was first heard.
    Time stored_at;
    // Two samples of its roster's height, and when the newer was taken.
    Height older_height = 0;
    Height newer_height = 0;
    Time sampled_at = Time::min();
  };

  bool has_had_turn(const Roster& roster, const Ring& ring, Arc arc, const NodeId& failed) const;
  bool can_spare(const Roster& roster, const Ring& ring, Arc arc, const NodeId& failed,
                 bool by_labels) const;

  const Scheduler& scheduler_;
  std::map<NodeId, Heard> heard_;
};

}  // namespace lh
