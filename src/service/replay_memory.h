#pragma once

#include "crypto/hash.h"

namespace lh {

// Every introduction that one key has accepted. It never forgets, so when it is full the key must
// go. Empty, it takes no memory; full, with the default limit, 512 KiB.
class ReplayMemory {
 public:
  static constexpr std::size_t kDefaultLimit = 3 << 14;

  explicit ReplayMemory(std::size_t limit) : limit_(limit) {}

  enum class Finding { kNew, kSeen, kFull };
  [[nodiscard]] Finding remember(const Digest& fingerprint);
  // The last third is for the time that it takes to publish another key.
  bool nearly_full() const { return 3 * size_ >= 2 * limit_; }
  bool full() const { return size_ >= limit_; }

 private:
  std::uint64_t& place_of(std::uint64_t mark);

  std::size_t limit_;
  std::size_t size_ = 0;
  // Open addressing, with 0 for an empty place: a node-based set would take five times as much.
  std::vector<std::uint64_t> marks_;
};

}  // namespace lh
