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
  // Tries of a guard that has failed grow up to 10 s apart, or up to `spread` if that is more.
  GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
             const Pins& pins, std::function<Duration()> spread);

  // While none answers, the first. Null if the roster lists none of them.
  const RelayInfo* current(Colour colour) const;
  bool none_answers(Colour colour) const;
  // It has failed, and another of its colour has not; or it is no longer pinned, and so unwatched.
  bool stood_in_for(const NodeId& guard) const;
  // Pings it, unless it has just been heard.
  void check(const NodeId& guard);
  // Something is waiting for a guard of this colour, so any longer pauses than 10 s end now.
  void hurry(Colour colour);

  Callback<> on_changed;

 private:
  struct Health {
    explicit Health(Scheduler& scheduler) : timer(scheduler) {}
    bool failed = false;
    bool probing = false;
    bool overdue = false;
    Duration pause{};
    Timer timer;
  };

  bool failed(const NodeId& guard) const;
  template <class Silent>
  const RelayInfo* best(Colour colour, const Silent& silent) const;
  bool any_overdue(Colour colour) const;
  void probe(const NodeId& guard);
  void try_standby(Colour colour);
  void outrun(Colour colour);
  void set_failed(Health& health, bool failed);

  Scheduler& scheduler_;
  Random& random_;
  Links& links_;
  const RosterView& roster_;
  const Pins& pins_;
  const std::function<Duration()> spread_;
  // Only guards that are being probed or have failed.
  std::map<NodeId, Health> health_;
  Lifetime lifetime_;
};

}  // namespace lh
