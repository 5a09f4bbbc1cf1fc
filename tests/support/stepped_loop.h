#pragma once

#include <thread>

#include "support/run_loop.h"

namespace lh {

// Real sockets, and a clock that moves only between turns in which nothing is left to do. So work
// takes no time, however slow the machine is. The work of other threads is not waited for.
class SteppedLoop final : public SystemLoop {
 public:
  enum class Clock { kStepped, kReal };
  explicit SteppedLoop(Clock clock = Clock::kStepped) : stepped_(clock == Clock::kStepped) {}

  bool is_stepped() const { return stepped_; }
  Time now() const override { return stepped_ ? start_ + elapsed_ : SystemLoop::now(); }
  WallTime wall() const override { return stepped_ ? wall_start_ + elapsed_ : SystemLoop::wall(); }

  void step() {
    run_ready();
    // The kernel may be pacing a packet.
    std::this_thread::sleep_for(100us);
    run_ready();
    elapsed_ += 1ms;
  }

 private:
  const bool stepped_;
  const Time start_ = SystemLoop::now();
  const WallTime wall_start_ = SystemLoop::wall();
  std::chrono::milliseconds elapsed_{};
};

inline bool run_until(SteppedLoop& loop, const std::function<bool()>& done, Duration limit = 30s) {
  if (!loop.is_stepped()) return run_until(static_cast<SystemLoop&>(loop), done, limit);
  for (const Time deadline = loop.now() + limit; !done(); loop.step()) {
    if (loop.now() > deadline) return false;
  }
  return true;
}

inline void run_for(SteppedLoop& loop, Duration span) {
  run_until(
      loop, [] { return false; }, span);
}

}  // namespace lh
