#include "directory/turnstile.h"

#include <algorithm>
#include <utility>

namespace lh {

Turnstile::Turn::Turn(Turnstile& turnstile, bool urgent, Task begin)
    : turnstile_(turnstile),
      line_(urgent ? turnstile.urgent_ : turnstile.waiting_),
      begin_(std::move(begin)),
      place_(line_.insert(line_.end(), this)) {
  turnstile_.admit_soon();
}

Turnstile::Turn::~Turn() {
  if (place_) {
    line_.erase(*place_);
  } else {
    turnstile_.leave();
  }
}

void Turnstile::leave() {
  --under_way_;
  if (urgent_.empty() && waiting_.empty()) {
    // Places that are not in use would let the next burst in all at once.
    places_ = std::min(places_ + 1, limits_.first + 2 * under_way_);
    return;
  }
  places_ = std::clamp(is_calm_() ? places_ + 1 : places_ - 1, limits_.fewest, limits_.most);
  admit_soon();
}

bool Turnstile::may_admit() const {
  if (!urgent_.empty()) return under_way_ < std::max(places_, limits_.first);
  return !waiting_.empty() && under_way_ < places_;
}

void Turnstile::admit_soon() {
  if (!may_admit() || admit_.running()) return;
  admit_.start(0s, [this] {
    if (!may_admit()) return;
    Turn& turn = *(urgent_.empty() ? waiting_ : urgent_).front();
    turn.line_.pop_front();
    turn.place_.reset();
    ++under_way_;
    ++begun_;
    admit_soon();
    std::exchange(turn.begin_, nullptr)();
  });
}

}  // namespace lh
