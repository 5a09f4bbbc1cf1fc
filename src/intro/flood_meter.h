#pragma once

#include "base/rate.h"

namespace lh {

// Whether far more hellos come to one service than did before any were delayed. Each service has
// its own: a point can claim any number, and must not see that in another service's answers.
class FloodMeter {
 public:
  // That many hellos came to a point, evenly over `span`, which ended `ago`. Those that a stall has
  // bunched must not pass for a burst.
  void offered(Time now, double hellos, Duration ago, Duration span = 0s);
  // Hellos wait or come late. Their visitors then send more, which is not the usual demand.
  void delayed(Time now);

  bool is_flooded(Time now) const;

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
