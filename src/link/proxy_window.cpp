#include "link/proxy_window.h"

#include <algorithm>

#include "wire/link.h"

namespace lh {
namespace {

constexpr std::uint64_t kLeast = 16;
constexpr std::uint64_t kMost = 16384;
// Each pong may cost the peer a cell.
constexpr std::uint64_t kLeastBetweenPings = kLeast / 2;
constexpr std::uint64_t kPingsInWindow = 8;
constexpr std::uint32_t kPingNumbers = 1 << 28;
// It grows under the first, and shrinks over the second.
constexpr Duration kShortQueue = 100ms;
constexpr Duration kLongQueue = 200ms;

}  // namespace

std::optional<std::uint32_t> ProxyWindow::send(Time now) {
  if (++sent_ - marked_ < std::max(kLeastBetweenPings, size_ / kPingsInWindow)) return std::nullopt;
  marked_ = sent_;
  marks_.push_back({kFirstPing + 2 * (marks_made_++ % kPingNumbers), sent_, now});
  return marks_.back().ping;
}

bool ProxyWindow::hear(std::uint32_t pong, Time now) {
  const auto found = std::ranges::find_if(
      marks_, [pong](const Mark& mark) { return wire::pong_for(mark.ping) == pong; });
  if (found == marks_.end()) return false;
  const Duration taken = now - found->sent;
  const std::uint64_t step = (found->cells - arrived_) / 2;
  const std::uint64_t in_flight = sent_ - arrived_;
  // A delay that lasts with the least in flight is not this link's doing.
  unloaded_ = size_ == kLeast && in_flight <= kLeast ? taken : std::min(unloaded_, taken);
  if (taken > unloaded_ + kLongQueue) {
    size_ = std::max(kLeast, size_ - std::min(size_, step));
  } else if (taken < unloaded_ + kShortQueue && 2 * in_flight >= size_) {
    size_ = std::min(kMost, size_ + step);
  }
  arrived_ = found->cells;
  marks_.erase(marks_.begin(), std::next(found));
  // A window that has shrunk may be full of cells that no ping follows.
  if (marks_.empty()) size_ = std::max(size_, sent_ - arrived_ + 1);
  return true;
}

}  // namespace lh
