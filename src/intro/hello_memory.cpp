#include "intro/hello_memory.h"

#include <limits>

namespace lh {
namespace {

constexpr Period kForGood{std::numeric_limits<std::uint64_t>::max()};
// More than are ever in use. A visitor could otherwise make a table with each hello.
constexpr std::size_t kMostPeriods = 6;

}  // namespace

void HelloMemory::forget_before(Period oldest) {
  oldest_ = std::max(oldest_, oldest);
  periods_.erase(periods_.begin(), periods_.lower_bound(oldest_));
}

ReplayMemory::Finding HelloMemory::remember(const Digest& fingerprint,
                                            std::optional<Period> period) {
  for (const auto& [any, memory] : periods_) {
    if (memory.holds(fingerprint)) return ReplayMemory::Finding::kSeen;
  }
  Period last = period.value_or(kForGood);
  if (last < oldest_ || full()) return ReplayMemory::Finding::kFull;
  if (periods_.size() >= kMostPeriods) {
    // Keeping a hello for longer is always safe, so it shares a table with a later period.
    if (const auto later = periods_.lower_bound(last); later != periods_.end()) {
      last = later->first;
    } else {
      auto newest = periods_.extract(std::prev(later));
      newest.key() = last;
      periods_.insert(std::move(newest));
    }
  }
  return periods_.try_emplace(last, limit_).first->second.remember(fingerprint);
}

std::size_t HelloMemory::size() const {
  std::size_t sum = 0;
  for (const auto& [period, memory] : periods_) sum += memory.size();
  return sum;
}

}  // namespace lh
