#include "directory/turnstile.h"

#include <algorithm>
#include <utility>

namespace lh {

Turnstile::Turn::Turn(Turnstile& turnstile, Rank rank, Task begin)
    : turnstile_(turnstile),
      begin_(std::move(begin)),
      place_(turnstile.waiting_.emplace(rank, this)) {
  turnstile_.admit_soon();
}

Turnstile::Turn::~Turn() {
  if (place_) {
    turnstile_.waiting_.erase(*place_);
  } else {
    turnstile_.leave();
  }
}

void Turnstile::leave() {
  --under_way_;
  if (waiting_.empty()) {
    // Places that are not in use would let the next burst in all at once.
    places_ = std::min(places_ + 1, limits_.fewest + 2 * under_way_);
    return;
  }
  places_ = std::clamp(gate_.is_calm() ? places_ + 1 : places_ - 1, limits_.fewest, limits_.most);
  admit_soon();
}

bool Turnstile::may_admit() const { return !waiting_.empty() && under_way_ < places_; }

void Turnstile::admit_soon() {
  if (!may_admit() || admit_.running()) return;
  admit_.start(0s, [this] {
    if (!may_admit()) return;
    Turn& turn = *waiting_.begin()->second;
    waiting_.erase(waiting_.begin());
    turn.place_.reset();
    ++under_way_;
    ++begun_;
    admit_soon();
    std::exchange(turn.begin_, nullptr)();
  });
}

}  // namespace lh
