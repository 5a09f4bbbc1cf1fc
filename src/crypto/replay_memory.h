#pragma once

#include <deque>
#include <optional>

#include "crypto/hash.h"

namespace lh {

// Requests that must not be taken twice. It never forgets, so when it is full it or its key must
// go. Empty, it takes no memory; then 11 to 14 bytes a request.
class ReplayMemory {
 public:
  static constexpr std::size_t kDefaultLimit = 3 << 14;

  explicit ReplayMemory(std::size_t limit) : limit_(limit) {}

  // Takes at once all the memory that it will need.
  void reserve() { spread_over(most_places()); }

  bool holds(const Digest& fingerprint) const;
  enum class Finding { kNew, kSeen, kFull };
  [[nodiscard]] Finding remember(const Digest& fingerprint);
  std::size_t size() const { return size_; }
  bool full() const { return size_ >= limit_; }

 private:
  std::size_t most_places() const { return limit_ * 4 / 3 + 1; }
  std::size_t places() const { return marks_ ? marks_->size() : 0; }
  void spread_over(std::size_t count);
  std::size_t place_of(std::uint64_t mark) const;

  std::size_t limit_;
  std::size_t size_ = 0;
  // Open addressing, with 0 for an empty place: a node-based set would take five times as much.
  // It is in blocks of one size, so that what one table outgrows fits the next.
  std::optional<std::deque<std::uint64_t>> marks_;
};

}  // namespace lh
