#include "client/line_pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "circuit/pace.h"

namespace lh {
namespace {

// Longer than most modems' queues, which a transfer keeps full whatever visits do. And shorter than
// the silence at which a session looks for another circuit.
constexpr Duration kMostQueue = 400ms;
// A batch that nobody waits behind needs no echo, and ends after this.
constexpr Duration kBatchLasts = 1s;
constexpr std::size_t kMostBatch = 1 << 16;
// The guard may have changed.
constexpr Duration kAskAgain = 1s;

}  // namespace

void LinePace::Turn::await(Work work, Task begin) {
  const bool for_session = work != Work::kVisit;
  leave();
  if (!pace_.has_waiters() && (for_session || !pace_.has_backlog_())) {
    pace_.renew_batch();
    if (pace_.begun_ < pace_.batch_) {
      ++pace_.begun_;
      return begin();
    }
  }
  begin_ = std::move(begin);
  queue_ = work == Work::kResume ? &pace_.resumes_ : for_session ? &pace_.lookups_ : &pace_.visits_;
  place_ = queue_->insert(for_session ? queue_->end() : queue_->begin(), this);
  if (!pace_.ask_.running()) pace_.ask_.start(0s, [&pace = pace_] { pace.ask(); });
}

void LinePace::Turn::leave() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->erase(place_);
}

// Room that was not used would let the next burst in all at once.
void LinePace::renew_batch() {
  const Time now = scheduler_.now();
  if (now < batch_began_ + kBatchLasts) return;
  batch_ = std::min(batch_, std::max(kFirstBatch, 2 * begun_));
  if (now >= batch_began_ + Pace::kLagLasts) {
    batch_ = kFirstBatch;
    standing_ = {};
  }
  begun_ = 0;
  batch_began_ = now;
}

void LinePace::begin_first_of(std::list<Turn*>& queue) {
  Turn& turn = *queue.front();
  turn.leave();
  ++begun_;
  std::exchange(turn.begin_, nullptr)();
}

void LinePace::ask() {
  if (!has_waiters()) return;
  if (!sessions_wait() && has_backlog_()) {
    // Or all that have waited would begin at once.
    batch_ = 1;
    return ask_.start(kRoomPoll, [this] { ask(); });
  }
  ask_.start(kAskAgain, [this] { ask(); });
  if (echo_(echoes_.guard([this](Duration queued) { hear(queued); }))) return;
  // The line is dead and not full, and a new visit must find that out, to say so.
  while (!visits_.empty()) begin_first_of(visits_);
}

void LinePace::hear(Duration queued) {
  echoes_.renew();
  standing_ = batch_ == 1 ? queued : std::min(queued, standing_);
  const Duration own = queued - standing_;
  const double growth = in_seconds(kMostQueue) / in_seconds(std::max(own, kMostQueue / 2));
  batch_ =
      std::clamp<std::size_t>(std::lround(static_cast<double>(batch_) * growth), 1, kMostBatch);
  begun_ = 0;
  batch_began_ = scheduler_.now();
  ask_.start(0s, [this] { ask(); });
  for (std::list<Turn*>* queue : {&resumes_, &lookups_}) {
    while (begun_ < batch_ && !queue->empty()) begin_first_of(*queue);
  }
  while (begun_ < batch_ && !visits_.empty() && !has_backlog_()) begin_first_of(visits_);
}

}  // namespace lh
