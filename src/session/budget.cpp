#include "session/budget.h"

#include <algorithm>

namespace lh {

SessionBudget::Share::~Share() {
  release(held_);
  budget_.lent_ -= borrowed_;
}

void SessionBudget::Share::hold(std::size_t bytes) {
  if (bytes == 0) return;
  if (held_ == 0) place_ = budget_.holders_.insert(budget_.holders_.end(), this);
  held_ += bytes;
  budget_.held_ += bytes;
  while (budget_.held_ > budget_.limit_) {
    Share& stuck = *budget_.holders_.front();
    stuck.release(stuck.held_);
    stuck.evict_();
  }
}

void SessionBudget::Share::release(std::size_t bytes) {
  if (bytes == 0) return;
  held_ -= bytes;
  budget_.held_ -= bytes;
  if (held_ == 0) {
    budget_.holders_.erase(place_);
  } else {
    budget_.holders_.splice(budget_.holders_.end(), budget_.holders_, place_);
  }
}

void SessionBudget::Share::resize(std::size_t wanted, std::size_t promised) {
  budget_.lent_ -= borrowed_;
  // A quarter of what is left, so that the pool is never empty for the next to ask.
  const std::size_t pool = budget_.limit_ / 4;
  const std::size_t fair = kBaseWindow + (pool - std::min(pool, budget_.lent_)) / 4;
  borrowed_ =
      std::max({std::min({wanted, fair, kMostWindow}), promised, kBaseWindow}) - kBaseWindow;
  budget_.lent_ += borrowed_;
}

}  // namespace lh
