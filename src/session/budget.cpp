#include "session/budget.h"

#include <algorithm>

namespace lh {

SessionBudget::SessionBudget(SessionBudget* parent)
    : parent_(parent),
      whole_(parent->whole_),
      place_(parent->parts_.insert(parent->parts_.end(), this)),
      limit_(parent->limit_) {}

SessionBudget::~SessionBudget() {
  if (parent_ != nullptr) parent_->parts_.erase(place_);
}

SessionBudget::Share& SessionBudget::victim() {
  if (!holders_.empty()) return *holders_.front();
  return (*std::ranges::max_element(parts_, {}, &SessionBudget::held_))->victim();
}

void SessionBudget::evict_excess() {
  while (whole_.held_ > limit_) {
    Share& stuck = whole_.victim();
    stuck.release(stuck.held_);
    stuck.evict_();
  }
}

std::size_t SessionBudget::window(std::size_t wanted) const {
  const std::size_t half = limit_ / 2;
  const std::size_t fair = (half - std::min(half, whole_.held_)) / 4;
  return std::clamp(std::min(wanted, fair), kBaseWindow, kMostWindow);
}

// Each takes its share of the moment, and keeps it until it is acknowledged. A sixteenth leaves
// room for the sum of those shares when thousands begin one after another.
std::size_t SessionBudget::room_for_sender() const {
  if (!is_short()) return kMostWindow;
  return std::max<std::size_t>(limit_ / 16 / (whole_.senders_ + 1), 1);
}

void SessionBudget::Share::hold(std::size_t bytes) {
  if (bytes == 0) return;
  if (held_ == 0) {
    place_ = budget_.holders_.insert(budget_.holders_.end(), this);
    old_ = bytes;
    if (use_ == Use::kSending) ++budget_.whole_.senders_;
  }
  held_ += bytes;
  for (SessionBudget* part = &budget_; part != nullptr; part = part->parent_) part->held_ += bytes;
}

void SessionBudget::Share::release(std::size_t bytes) {
  if (bytes == 0) return;
  held_ -= bytes;
  for (SessionBudget* part = &budget_; part != nullptr; part = part->parent_) part->held_ -= bytes;
  old_ -= std::min(old_, bytes);
  if (held_ == 0) {
    budget_.holders_.erase(place_);
    if (use_ == Use::kSending) --budget_.whole_.senders_;
  } else if (old_ == 0) {
    old_ = held_;
    budget_.holders_.splice(budget_.holders_.end(), budget_.holders_, place_);
  }
}

}  // namespace lh
