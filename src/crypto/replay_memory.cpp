#include "crypto/replay_memory.h"

#include <utility>

#include "base/hash_map.h"

namespace lh {
namespace {

// Keyed, so that nobody can aim at a place or at another's mark.
std::uint64_t mark_of(const Digest& fingerprint) {
  return std::max<std::uint64_t>(keyed_hash(fingerprint.bytes), 1);
}

}  // namespace

bool ReplayMemory::holds(const Digest& fingerprint) const {
  return marks_ && (*marks_)[place_of(mark_of(fingerprint))] != 0;
}

ReplayMemory::Finding ReplayMemory::remember(const Digest& fingerprint) {
  if (holds(fingerprint)) return Finding::kSeen;
  if (full()) return Finding::kFull;
  if (4 * size_ >= 3 * places()) {
    // In small steps, since a host has thousands of these and keeps each for hours.
    spread_over(std::min(places() + places() / 4 + 8, most_places()));
  }
  const std::uint64_t mark = mark_of(fingerprint);
  (*marks_)[place_of(mark)] = mark;
  ++size_;
  return Finding::kNew;
}

void ReplayMemory::spread_over(std::size_t count) {
  const auto before = std::exchange(marks_, std::deque<std::uint64_t>(count));
  if (!before) return;
  for (const std::uint64_t old : *before) {
    if (old != 0) (*marks_)[place_of(old)] = old;
  }
}

std::size_t ReplayMemory::place_of(std::uint64_t mark) const {
  std::size_t at = mark % places();
  while ((*marks_)[at] != 0 && (*marks_)[at] != mark) at = at + 1 == places() ? 0 : at + 1;
  return at;
}

}  // namespace lh
