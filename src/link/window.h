#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace lh {

// The receiving side of a channel's credit, in cells. Cells in flight and cells not yet passed on
// never exceed the window. It doubles each round trip while cells leave as fast as they come, and
// shrinks while they stand in a queue.
class Window {
 public:
  static constexpr std::uint32_t kFirst = 64;
  static constexpr std::uint32_t kLeast = 32;
  static constexpr std::uint32_t kMost = 4096;
  // A sender may go this far past its credit, once, as it closes.
  static constexpr std::uint32_t kOverdraft = 32;

  // False if the peer has no credit for this cell.
  [[nodiscard]] bool admit() {
    if (allowed_ == 0) return false;
    --allowed_;
    return true;
  }

  // Cells come slowly, and the peer can send two more batches with no further credit.
  bool at_ease(Time now) const {
    return now >= granted_at_ + kSlowGrant && allowed_ >= kOverdraft + 2 * batch();
  }

  // `cells` have been passed on and `backlog` still wait. Returns the credit to grant, often 0.
  std::uint32_t release(std::size_t cells, std::size_t backlog, bool memory_is_short, Time now) {
    released_ += static_cast<std::uint32_t>(cells);
    if (released_ < batch()) return 0;
    if (size_ == kMost && released_ < kMost / 4 && now < granted_at_ + kGrantGap) return 0;
    granted_at_ = now;
    std::uint32_t size = size_;
    if (memory_is_short || backlog > size_ / 2) {
      size = std::max(kLeast, size_ - std::min(size_, released_ / 2));
    } else if (backlog < size_ / 4) {
      size = std::min(kMost, size_ + released_);
    }
    const std::uint32_t grant = released_ + size - size_;
    size_ = size;
    released_ = 0;
    allowed_ += grant;
    return grant;
  }

 private:
  // Each grant wakes the peer, so at full speed they are put together.
  static constexpr Duration kGrantGap = 4ms;
  static constexpr Duration kSlowGrant = 1s;

  std::uint32_t batch() const { return std::max(kLeast / 2, size_ / 32); }

  Time granted_at_;
  std::uint32_t size_ = kFirst;
  std::uint32_t allowed_ = kFirst + kOverdraft;
  std::uint32_t released_ = 0;
};

}  // namespace lh
