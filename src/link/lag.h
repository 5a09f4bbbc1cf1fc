#pragma once

#include <array>

#include "base/time.h"

namespace lh {

// How long packets queue on this node's own way into the network. TCP backs off on each link alone,
// and a relay has thousands that are nearly idle, so nothing else sees that their sum is too much.
// It is the least delay among the last few links that were drawn, since one late neighbour says
// nothing about this node.
class Lag {
 public:
  // Whether to ping another link now.
  [[nodiscard]] bool draws(Time now);
  // A pong came that much later than that link's quickest.
  void record(Duration excess, Time now);
  Duration at(Time now) const;

 private:
  struct Sample {
    Duration excess{};
    Time taken;
  };
  // The newest first.
  std::array<Sample, 4> samples_{};
  Time drawn_;
};

}  // namespace lh
