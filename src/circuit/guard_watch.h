#pragma once

#include <map>

#include "circuit/pins.h"
#include "link/links.h"
#include "roster/view.h"

namespace lh {

// Which stored guard of each colour is in use: the first that answers. Only a guard's own silence
// counts against it, and one that has failed is tried until it is back.
class GuardWatch {
 public:
  GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
             const Pins& pins);

  // While none answers, the first. Null if the roster lists none of them.
  const RelayInfo* current(Colour colour) const;
  bool none_answers(Colour colour) const;
  // It has failed, and another of its colour has not; or it is no longer pinned, and so unwatched.
  bool stood_in_for(const NodeId& guard) const;
  // Pings it, unless it has just been heard.
  void check(const NodeId& guard);

  Callback<> on_changed;

 private:
  struct Health {
    explicit Health(Scheduler& scheduler) : timer(scheduler) {}
    bool failed = false;
    Duration pause{};
    Timer timer;
  };

  bool failed(const NodeId& guard) const;
  void probe(const NodeId& guard);
  void set_failed(Health& health, bool failed);

  Scheduler& scheduler_;
  Random& random_;
  Links& links_;
  const RosterView& roster_;
  const Pins& pins_;
  // Only guards that are being probed or have failed.
  std::map<NodeId, Health> health_;
  Lifetime lifetime_;
};

}  // namespace lh
