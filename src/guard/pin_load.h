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

  // The one test for holding lateness against a pin of that weight. It is the pin's own only while
  // the load is as usual, has room, and is under `most_load`. `lately` is in cells a second since
  // the pin became late, as the link's mean lags behind a sudden load.
  bool may_explain(const PinHop& pin, std::uint32_t weight, double lately);
  double most_load(std::uint32_t weight) const;
  // Whether that load is light, or under half of what the guard has been seen to carry. What is
  // merely usual will not do, since a load that grows slowly becomes so.
  bool has_room(const NodeId& guard, double load) const;
  // The guard or a vanguard has answered an echo.
  void note_answer(const NodeId& guard, bool prompt);
  // Other loops use the same pins. Their load is not seen here, so it may explain any lateness.
  void note_other_loops() { has_other_loops_ = true; }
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

  bool is_ordinary(const NodeId& guard, double rate, double peak);

  const Scheduler& clock_;
  const Links& links_;
  std::map<NodeId, Record> records_;
  bool has_other_loops_ = false;
};

}  // namespace lh
