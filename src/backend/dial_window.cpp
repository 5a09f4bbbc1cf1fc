#include "backend/dial_window.h"

namespace lh {
namespace {

// That of Python's servers and of socat. Most others have 100 or more.
constexpr std::size_t kSmallBacklog = 5;
constexpr std::size_t kWidestLocal = 64;
// Callers that overflowed a backlog try again after 1 s and 3 s, and must then find room.
constexpr Duration kShutAfterLoss = 4s;
constexpr Duration kLongQueue = 2s;

std::size_t widest(const DialWindow::Terms& terms) {
  return terms.limit.value_or(terms.is_distant ? kSmallBacklog : kWidestLocal);
}

}  // namespace

DialWindow::Turn::Turn(std::shared_ptr<DialWindow> window, Scheduler& loop, const Terms& terms,
                       std::function<void(Time)> on_turn)
    : window_(std::move(window)),
      loop_(loop),
      terms_(terms),
      on_turn_(lifetime_.guard(std::move(on_turn))) {
  const std::scoped_lock lock(window_->mutex_);
  std::list<Turn*>& lane = window_->lanes_[terms_.session];
  in_lane_ = lane.insert(lane.end(), this);
  if (lane.size() == 1) in_queue_ = window_->queue_.insert(window_->queue_.end(), this);
  window_->grant();
}

DialWindow::Turn::~Turn() {
  const std::scoped_lock lock(window_->mutex_);
  leave_lane();
  if (in_queue_) window_->queue_.erase(*in_queue_);
  if (granted_) --window_->granted_;
  window_->grant();
}

void DialWindow::Turn::leave_lane() {
  if (!in_lane_) return;
  const auto lane = window_->lanes_.find(terms_.session);
  lane->second.erase(*std::exchange(in_lane_, std::nullopt));
  if (lane->second.empty()) {
    window_->lanes_.erase(lane);
  } else if (Turn* next = lane->second.front(); !next->in_queue_) {
    next->in_queue_ = window_->queue_.insert(window_->queue_.end(), next);
    next->queued_ = loop_.now();
  }
}

void DialWindow::Turn::note_success(Duration round_trip) {
  const std::scoped_lock lock(window_->mutex_);
  window_->round_trip_ = round_trip;
  std::size_t& owed = window_->owed_;
  owed = terms_.is_distant ? owed - 1 : 0;
  const bool is_shut = terms_.is_distant && loop_.now() < window_->shut_until_;
  if (is_shut || window_->queue_.size() == window_->granted_) owed = kRunForStep;
  if (owed > 0) return;
  owed = kRunForStep;
  if (window_->width_ < widest(terms_)) ++window_->width_;
}

void DialWindow::Turn::requeue() {
  const std::scoped_lock lock(window_->mutex_);
  granted_ = false;
  --window_->granted_;
  window_->grant();
}

void DialWindow::note_loss(Time now) {
  const std::scoped_lock lock(mutex_);
  width_ = 1;
  owed_ = kRunForStep;
  shut_until_ = now + kShutAfterLoss;
}

void DialWindow::note_taken(Time now) {
  const std::scoped_lock lock(mutex_);
  last_taken_ = std::max(last_taken_, now);
}

Time DialWindow::last_taken() const {
  const std::scoped_lock lock(mutex_);
  return last_taken_;
}

std::shared_ptr<void> DialWindow::hold(const std::shared_ptr<DialWindow>& window) {
  const std::scoped_lock lock(window->mutex_);
  ++window->holds_;
  return {window.get(), [window](void* /*same*/) {
            const std::scoped_lock releasing(window->mutex_);
            --window->holds_;
            window->grant();
          }};
}

bool DialWindow::is_clear(bool is_distant) const {
  const std::scoped_lock lock(mutex_);
  return holds_ == 0 && queue_.size() <= (is_distant ? width_ : 0);
}

bool DialWindow::backed_up(Time now) const {
  const std::scoped_lock lock(mutex_);
  return !queue_.empty() && now - queue_.front()->queued_ >= kLongQueue;
}

void DialWindow::grant() {
  for (Turn* turn : queue_) {
    if (turn->granted_) continue;
    const std::size_t width = std::min(width_, widest(turn->terms_));
    if (holds_ > 0 || granted_ >= width) return;
    turn->granted_ = true;
    ++granted_;
    turn->leave_lane();
    // Turns that are given up must not put off the rest without end.
    const Time now = turn->loop_.now();
    last_dial_ =
        std::clamp(last_dial_ + (round_trip_ / static_cast<int>(width)), now, now + round_trip_);
    turn->loop_.defer([on_turn = turn->on_turn_, at = last_dial_] { on_turn(at); });
  }
}

}  // namespace lh
