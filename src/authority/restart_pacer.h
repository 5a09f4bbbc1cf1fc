#pragma once

#include <map>

#include "base/scheduler.h"
#include "roster/roster.h"
#include "wire/feed.h"

namespace lh {

// Every node downloads each restart that the roster lists, so a relay in a crash loop waits twice
// as long each time.
class RestartPacer {
 public:
  explicit RestartPacer(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // It must be called every second or so.
  void review(const Roster& roster);
  // False while the relay must wait for the roster to take that incarnation.
  bool may_list(const Roster& roster, const wire::Description& relay);

 private:
  struct Pace {
    Incarnation listed;
    unsigned times = 0;
    Time free_at;
  };

  const Scheduler& scheduler_;
  std::map<NodeId, Pace> paces_;
};

}  // namespace lh
