#pragma once

#include "base/time.h"

namespace lh {

// A link's round trip with no queue on the way. It is the least that has been seen, until the route
// becomes longer. A queue grows and shrinks, so only a delay that holds steady is taken for that.
class MinRtt {
 public:
  Duration get() const { return value_; }
  void lower_to(Duration sample);
  void watch(Duration sample, Time now);

 private:
  // The latest samples, for as long as they have been late and alike.
  struct Run {
    Time began;
    Duration least{};
    Duration most{};
    int samples = 0;
  };

  Duration value_ = Duration::max();
  Run run_;
};

}  // namespace lh
