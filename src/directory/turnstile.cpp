#include "directory/turnstile.h"

#include <algorithm>
#include <utility>

namespace lh {

Turnstile::Turn::Turn(Turnstile& turnstile, bool urgent, Task begin)
    : turnstile_(turnstile),
      begin_(std::move(begin)),
      place_(turnstile.waiting_.insert(
          urgent ? turnstile.waiting_.begin() : turnstile.waiting_.end(), this)) {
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
    places_ = std::min(places_, fewest_ + 2 * under_way_);
    return;
  }
  places_ = std::clamp(is_calm_() ? places_ + 1 : places_ - 1, fewest_, most_);
  admit_soon();
}

void Turnstile::admit_soon() {
  if (waiting_.empty() || under_way_ >= places_ || admit_.running()) return;
  admit_.start(0s, [this] {
    if (waiting_.empty()) return;
    Turn& turn = *waiting_.front();
    waiting_.pop_front();
    turn.place_.reset();
    ++under_way_;
    ++begun_;
    admit_soon();
    std::exchange(turn.begin_, nullptr)();
  });
}

}  // namespace lh
