#pragma once

#include <map>

#include "guard/pin_health.h"
#include "link/links.h"

namespace lh {

// Whether this node's own load may be why a guard is late or silent. The far side chooses that
// load, so whatever it can explain must neither move the node nor make it dial.
class PinLoad {
 public:
  // A round trip this far past the quickest is a stall.
  static constexpr Duration kStall = 500ms;

  PinLoad(const Scheduler& clock, const Links& links) : clock_(clock), links_(links) {}

  // Whether that load is light, or under half of what the guard has been seen to carry. What is
  // merely usual will not do, since a load that grows slowly becomes so.
  bool has_room(const NodeId& guard, double load) const;
  // The guard or a vanguard has answered an echo.
  void note_answer(const NodeId& guard, bool prompt);
  // Whether that load is light, or under twice what they have lately carried while prompt. The room
  // may be from a better hour.
  bool is_usual(const NodeId& guard, double load);
  // The other guards' links share this node's line and its vanguards. Whether one of them carries
  // more than is usual or than it has room for, and their peaks together.
  bool is_heavy_beside(const NodeId& guard);
  double peak_beside(const NodeId& guard) const;
  // Other loops use the same pins, and their load is not seen here.
  void note_other_loops() { has_other_loops_ = true; }
  bool has_other_loops() const { return has_other_loops_; }
  // The longest that TCP shows on a link whose load could have made it, or 0. It may be on this
  // node's line. Beside a guard, any link that carries more than its room counts as a stall.
  Duration longest_queue(const NodeId& except = {}) const;

  // A load that fills a line loses packets, and TCP then waits for a multiple of the queue that it
  // last saw. The line may be clear long before that, so these remember such a queue.
  void note_queue(const NodeId& guard);
  [[nodiscard]] bool is_behind_queue(const NodeId& guard);
  // Its link has ended. Returns whether it may have been behind a queue.
  [[nodiscard]] bool forget_queue(const NodeId& guard);
  bool is_stall(const NodeId& guard, Duration round_trip) const;
  // The link that shows a queue which this guard's may have met. A dial or an idle link backs off
  // too, and only the other guards' links show the line that it met.
  std::optional<Links::Load> queued_link(const NodeId& guard) const;

 private:
  struct Record {
    double usual = 0;
    Time answered;
    // A flood is prompt now and then, and must not become what is usual.
    Time late_until;
    Time queued_until;
  };

  const Scheduler& clock_;
  const Links& links_;
  std::map<NodeId, Record> records_;
  bool has_other_loops_ = false;
};

}  // namespace lh
