#include "replica/watch_pace.h"

namespace lh {
namespace {

// A thousand services then follow the first in five steps.
constexpr std::size_t kHurriedByChange = 4;
constexpr Duration kRestFromRenewing = 2min;

}  // namespace

void WatchPace::line_up(const std::shared_ptr<Watcher>& watcher) {
  line_.push_back(watcher);
  plan();
}

void WatchPace::note_change() {
  hurried_ = std::min(hurried_ + kHurriedByChange, line_.size());
  plan();
}

// If more services ask than it can keep fresh, most renewals would run out unused.
bool WatchPace::may_renew_ahead() {
  if (!gate_.is_calm() || scheduler_.now() < renews_ahead_from_) return false;
  if (may_retry_lease()) return true;
  renews_ahead_from_ = scheduler_.now() + kRestFromRenewing;
  return false;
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
