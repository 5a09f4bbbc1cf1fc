#include "capi/hub.h"

#include "base/error.h"

namespace lh::capi {

Deadline::Deadline(int timeout_ms) {
  if (timeout_ms < LH_FOREVER) throw UsageError("timeout_ms must be LH_FOREVER, or 0 or more");
  if (timeout_ms != LH_FOREVER) time_ = Clock::now() + std::chrono::milliseconds(timeout_ms);
}

void Hub::set_loop(Scheduler* loop) {
  const std::lock_guard lock(mutex_);
  loop_ = loop;
  if (loop != nullptr) return;
  if (undelivered > 0) fate_ = Fate::kLost;
  bell_.ring();
  changed_.notify_all();
}

void Hub::note_fate(Fate fate) {
  const std::lock_guard lock(mutex_);
  fate_ = std::max(fate_, fate);
}

Fate Hub::fate() {
  const std::lock_guard lock(mutex_);
  return fate_;
}

void Hub::post(const Task& task) {
  const std::lock_guard lock(mutex_);
  if (loop_ != nullptr) loop_->defer(task);
}

void Hub::add_event(Id id, const lh_event& event) {
  const std::lock_guard lock(mutex_);
  if (!events_.try_emplace(id, event).second) return;
  if (events_.size() == 1) bell_.ring();
  changed_.notify_one();
}

void Hub::drop_event(Id id) {
  const std::lock_guard lock(mutex_);
  if (const auto event = events_.find(id); event != events_.end()) erase(event);
}

std::optional<lh_event> Hub::take_event(const Deadline& deadline) {
  std::unique_lock lock(mutex_);
  if (!deadline.await(changed_, lock, [this] { return !events_.empty() || loop_ == nullptr; }))
    return std::nullopt;
  if (loop_ == nullptr) throw Problem(LH_CLOSED, "the node has stopped");
  auto next = events_.upper_bound(last_taken_);
  if (next == events_.end()) next = events_.begin();
  last_taken_ = next->first;
  const lh_event event = next->second;
  erase(next);
  return event;
}

void Hub::erase(std::map<Id, lh_event>::iterator event) {
  events_.erase(event);
  if (events_.empty() && loop_ != nullptr) bell_.silence();
}

}  // namespace lh::capi
