#include "replica/watch_pace.h"

namespace lh {
namespace {

// A thousand services then follow the first in five steps.
constexpr std::size_t kHurriedByChange = 4;

}  // namespace

void WatchPace::line_up(const std::shared_ptr<Watcher>& watcher) {
  line_.push_back(watcher);
  plan();
}

void WatchPace::note_change() {
  hurried_ = std::min(hurried_ + kHurriedByChange, line_.size());
  plan();
}

void WatchPace::plan() {
  if (line_.empty()) return;
  next_.start(hurried_ > 0 ? 0s : turns_.wait(scheduler_.now()), [this] { give_turn(); });
}

void WatchPace::give_turn() {
  const auto watcher = line_.front().lock();
  line_.pop_front();
  const bool hurried = hurried_ > 0;
  if (watcher) hurried ? void(--hurried_) : turns_.spend(scheduler_.now());
  hurried_ = std::min(hurried_, line_.size());
  plan();
  if (watcher) (*watcher)(hurried);
}

}  // namespace lh
