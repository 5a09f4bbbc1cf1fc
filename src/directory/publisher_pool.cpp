#include "directory/publisher_pool.h"

#include <utility>

namespace lh {

PublisherPool::Turn::Turn(PublisherPool& pool, bool urgent, Task begin)
    : pool_(pool),
      begin_(std::move(begin)),
      place_(pool.waiting_.insert(urgent ? pool.waiting_.begin() : pool.waiting_.end(), this)) {
  pool_.admit_soon();
}

PublisherPool::Turn::~Turn() {
  if (place_) {
    pool_.waiting_.erase(*place_);
  } else {
    --pool_.under_way_;
    pool_.admit_soon();
  }
}

void PublisherPool::admit_soon() {
  if (waiting_.empty() || under_way_ >= most_at_once_ || admit_.running()) return;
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
