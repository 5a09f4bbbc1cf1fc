#include "circuit/sieve.h"

#include <algorithm>

namespace lh {
namespace {

constexpr std::size_t kRemembered = 32;
constexpr std::size_t kLeastKnown = 5;

}  // namespace

bool Sieve::keeps(Duration delay, bool spare) {
  const bool drop = spare && credit_ >= kKeptForEach && is_slow(delay);
  if (recent_.size() == kRemembered) recent_.erase(recent_.begin());
  recent_.push_back(delay);
  credit_ = drop ? credit_ - kKeptForEach : std::min(credit_ + 1, kMostSaved * kKeptForEach);
  ++(drop ? dropped_ : kept_);
  return !drop;
}

// Among the slowest that the credit can pay for, and well behind the median.
bool Sieve::is_slow(Duration delay) const {
  std::size_t slower = 0;
  std::size_t quicker = 0;
  for (const Duration other : recent_) {
    if (other >= delay) ++slower;
    if (other + kNegligibleDelay < delay) ++quicker;
  }
  return recent_.size() >= kLeastKnown && slower * (kKeptForEach + 1) < recent_.size() &&
         2 * quicker >= recent_.size();
}

}  // namespace lh
