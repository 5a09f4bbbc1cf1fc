#pragma once

#include <map>

#include "base/scheduler.h"
#include "roster/roster.h"
#include "wire/agreement.h"

namespace lh {

// Decides which seats of a failed member one authority wants replaced: those whose newcomer would
// find a quorum to copy, and a disk to copy it to. Any other arc's only hope is that its own seats
// come back. A relay that lies here can delay or waste a repair, but can make no fetch old.
class SeatRepair {
 public:
  explicit SeatRepair(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void hear(const NodeId& id, const wire::Beat& beat);
  // Its process may have ended.
  void forget(const NodeId& id);

  // By its last beat. No draw takes such a directory, and no seat is passed to it.
  bool cannot_store(const NodeId& id) const;
  // Whether it has said so for the removal delay, and so loses the seats that it has.
  bool has_long_failed(const Roster& roster, const NodeId& id) const;
  // Whether it has lately said that it counts there.
  bool is_sure(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const;
  // `failed` has all the ring's members that have been dead or unable to store for the delay.
  // `wishes` must already have the relays that are to be listed.
  void wish_replacing(const Roster& roster, const Ring& ring, std::vector<NodeId> failed,
                      std::vector<wire::Wish>& wishes) const;

 private:
  struct Heard {
    wire::Beat beat;
    Time at;
    // When it last could store, or else was first heard.
    Time stored_at;
  };
  class Plan;

  // Null if it has missed one.
  const wire::Beat* recent_beat(const NodeId& id) const;

  const Scheduler& scheduler_;
  std::map<NodeId, Heard> heard_;
};

}  // namespace lh
