#pragma once

#include <cstddef>
#include <limits>
#include <memory>

#include "base/time.h"

namespace lh {

// How many forks from one origin's link may await their answer. Past the guard nobody can tell a
// flood's circuits from a visitor's, so it is here that a flood must be kept from filling the
// relays' queues. Only a link's own forks move its window, and one visit never fills it.
class ForkWindow {
 public:
  static constexpr double kLeast = 8;
  // Past the quickest round trip to the next relay. It leaves room for one more link, of any
  // length.
  static constexpr Duration kLate = std::chrono::milliseconds(300);

  // A fork that has been passed on. Destroying it makes room for another.
  class Place {
   public:
    Place(std::shared_ptr<ForkWindow> window, Time now);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { --window_->waiting_; }

    void answered(Time now, Duration quickest, bool refused);

   private:
    const std::shared_ptr<ForkWindow> window_;
    const Time sent_;
  };

  bool full() const { return static_cast<double>(waiting_) >= size_; }

 private:
  std::size_t waiting_ = 0;
  double size_ = std::numeric_limits<double>::infinity();
  // Of the answers since the last verdict.
  int answers_ = 0;
  int late_ = 0;
  Time cut_at_ = Time::min();
};

}  // namespace lh
