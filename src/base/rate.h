#pragma once

#include <cmath>

#include "base/time.h"

namespace lh {

// Events a second, with those of one `memory` ago counting 1/e as much. It needs no timer.
class Rate {
 public:
  explicit Rate(Duration memory) : memory_(in_seconds(memory)) {}

  void count(Time now, double events = 1) {
    per_second_ = per_second(now) + events / memory_;
    updated_ = now;
  }
  double per_second(Time now) const {
    return per_second_ * std::exp(-in_seconds(now - updated_) / memory_);
  }

 private:
  double memory_;
  double per_second_ = 0;
  Time updated_{};
};

}  // namespace lh
