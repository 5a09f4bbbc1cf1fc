#pragma once

#include "base/rate.h"

namespace lh {

// The one place that decides whether a hello which could not be served in time met a host that
// lacks room, and is told busy, or only a delay on the way. It goes by the host's own line, loop
// and demand. What a guard says of its load never counts: that is public, so visitors who saw it
// mirrored could find the guard.
class Shortage {
 public:
  // That many hellos came to a point, evenly over `span`, which ended `ago`. Those that a stall has
  // bunched must not pass for a burst.
  void offered(Time now, double hellos, Duration ago, Duration span = 0s);
  // Hellos wait or come late. Their visitors then send more, which is not the usual demand.
  void delayed(Time now);
  // The host's line or its loop has held something up.
  void ran_short(Time now) { seen_ = now; }

  bool lacks_room(Time now) const;

 private:
  static constexpr Duration kRecent = 1s;

  Rate recent_{kRecent};
  // By a clock that stands while hellos are delayed.
  Rate usual_{10s};
  Time calm_time_{};
  Time counted_{};
  Time delayed_ = Time::min();
  Time seen_ = Time::min();
};

}  // namespace lh
