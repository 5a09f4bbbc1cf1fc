#pragma once

#include <array>
#include <cstdint>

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

  // Bulk fills any queue, and TCP makes it give way, so then nothing else need be held back.
  void count_cell(bool bulk) { bulk_lead_ += bulk ? 1 : -1; }
  bool mostly_bulk() const { return bulk_lead_ > 0; }

 private:
  struct Sample {
    Duration excess{};
    Time taken;
  };
  // The newest first.
  std::array<Sample, 4> samples_{};
  Time drawn_;
  std::size_t asks_to_skip_ = 0;
  // Cells in bulk less other cells. It fades with each draw.
  std::int64_t bulk_lead_ = 0;
};

}  // namespace lh
