#include "base/scheduler.h"

#include <algorithm>

namespace lh {

std::optional<Time> Scheduler::next_deadline() const {
  return timers_.empty() ? std::nullopt : std::optional(timers_.front().order.first);
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as the heap.
Time Scheduler::wake_up_before(Time latest, std::size_t place) const {
  if (place >= timers_.size() || timers_[place].order.first >= latest) return latest;
  const Time deadline = timers_[place].order.first;
  if (!is_idle() || !timers_[place].timer->deferrable_) return deadline;
  latest = std::min(latest, deadline + kLongestDeferral);
  return wake_up_before(wake_up_before(latest, 2 * place + 1), 2 * place + 2);
}

void Scheduler::fire_deferred() {
  if (!is_idle()) return;
  const Time time = now();
  while (!timers_.empty() && timers_.front().timer->deferrable_ && fire_one(time)) {
  }
}

bool Scheduler::fire_one(Time time) {
  if (timers_.empty() || timers_.front().order.first > time) return false;
  Timer& timer = *timers_.front().timer;
  const Task task = std::move(timer.task_);
  timer.stop();
  task();
  return true;
}

void Scheduler::add(Timer& timer, Time deadline) {
  timers_.push_back({{deadline, started_++}, &timer});
  settle(timers_.size() - 1, timers_.back());
}

void Scheduler::remove(std::size_t place) {
  const Entry last = timers_.back();
  timers_.pop_back();
  if (place < timers_.size()) settle(place, last);
}

void Scheduler::settle(std::size_t place, Entry entry) {
  const auto fill_from = [&](std::size_t other) {
    timers_[place] = timers_[other];
    timers_[place].timer->place_ = static_cast<std::uint32_t>(place);
    place = other;
  };
  while (place > 0 && entry.order < timers_[(place - 1) / 2].order) fill_from((place - 1) / 2);
  for (std::size_t child = 2 * place + 1; child < timers_.size(); child = 2 * place + 1) {
    if (child + 1 < timers_.size() && timers_[child + 1].order < timers_[child].order) ++child;
    if (entry.order < timers_[child].order) break;
    fill_from(child);
  }
  timers_[place] = entry;
  entry.timer->place_ = static_cast<std::uint32_t>(place);
}

void Timer::start_at(Time deadline, Task task) {
  stop();
  task_ = std::move(task);
  scheduler_.add(*this, deadline);
}

void Timer::stop() {
  if (place_) scheduler_.remove(*place_);
  place_.reset();
  deferrable_ = false;
  task_ = nullptr;
}

}  // namespace lh
