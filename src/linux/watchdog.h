#pragma once

#include <ctime>

#include "base/time.h"

namespace lh {

// Has the kernel kill this process unless it is fed in time, or destroyed. That ends even one that
// is stopped, so nothing that it has begun can go on later. A machine's sleep does not count.
class Watchdog {
 public:
  // Throws Error.
  explicit Watchdog(Duration limit);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog() { timer_delete(timer_); }

  void feed(Duration limit);

 private:
  timer_t timer_{};
};

}  // namespace lh
