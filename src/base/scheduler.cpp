#include "base/scheduler.h"

namespace lh {

std::optional<Time> Scheduler::next_deadline() const {
  return timers_.empty() ? std::nullopt : std::optional(timers_.begin()->first);
}

bool Scheduler::fire_one(Time time) {
  if (timers_.empty() || timers_.begin()->first > time) return false;
  Timer& timer = *timers_.begin()->second;
  const Task task = std::move(timer.task_);
  timer.stop();
  task();
  return true;
}

void Timer::start_at(Time deadline, Task task) {
  stop();
  task_ = std::move(task);
  entry_ = scheduler_.timers_.emplace(deadline, this);
}

void Timer::stop() {
  if (entry_) scheduler_.timers_.erase(*entry_);
  entry_.reset();
  task_ = nullptr;
}

}  // namespace lh
