#pragma once

#include <algorithm>
#include <deque>

#include "base/scheduler.h"

namespace lh {

// Time that moves only when a test says so, jumping from one deadline to the next.
template <class SomeScheduler>
class ManualTime : public SomeScheduler {
 public:
  Time now() const override { return now_; }
  WallTime wall() const override {
    return wall_at_start + std::chrono::floor<std::chrono::milliseconds>(now_ - kStart);
  }
  void defer(Task task) override { deferred_.push_back(std::move(task)); }

  void advance(Duration span) {
    const Time end = now_ + span;
    for (;;) {
      while (!deferred_.empty()) {
        const Task task = std::move(deferred_.front());
        deferred_.pop_front();
        task();
      }
      const auto next = this->next_deadline();
      if (!next || *next > end) break;
      now_ = std::max(now_, *next);
      this->fire_one(now_);
    }
    now_ = end;
  }

  // Time passes and nothing runs, as in a process that gets no CPU.
  void stall(Duration span) { now_ += span; }

  WallTime wall_at_start{1'800'000'000s};

 private:
  static constexpr Time kStart{1000h};
  Time now_ = kStart;
  std::deque<Task> deferred_;
};

using ManualScheduler = ManualTime<Scheduler>;

}  // namespace lh
