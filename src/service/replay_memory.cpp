#include "service/replay_memory.h"

#include <utility>

#include "base/hash_map.h"

namespace lh {

ReplayMemory::Finding ReplayMemory::remember(const Digest& fingerprint) {
  // Keyed, so that nobody can aim at a place or at another's mark.
  const std::uint64_t mark = std::max<std::uint64_t>(keyed_hash(fingerprint.bytes), 1);
  if (!marks_.empty() && place_of(mark) == mark) return Finding::kSeen;
  if (full()) return Finding::kFull;

  if (4 * size_ >= 3 * marks_.size()) {
    const std::size_t places = std::max<std::size_t>(2 * marks_.size(), 8);
    for (const std::uint64_t old : std::exchange(marks_, std::vector<std::uint64_t>(places))) {
      if (old != 0) place_of(old) = old;
    }
  }
  place_of(mark) = mark;
  ++size_;
  return Finding::kNew;
}

std::uint64_t& ReplayMemory::place_of(std::uint64_t mark) {
  const std::size_t mask = marks_.size() - 1;
  std::size_t at = mark & mask;
  while (marks_[at] != 0 && marks_[at] != mark) at = (at + 1) & mask;
  return marks_[at];
}

}  // namespace lh
