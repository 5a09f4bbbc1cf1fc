#include "session/inbox.h"

#include <algorithm>

namespace lh::session {
namespace {

constexpr std::size_t kSmallChunk = 4 << 10;
constexpr std::size_t kChunk = 256 << 10;
constexpr std::size_t kLeastGrant = 128 << 10;
// Below this the delays of scheduling matter more than those of the path.
constexpr Duration kShortestRound = 5ms;

}  // namespace

Inbox::Inbox(SessionBudget& budget, Task evicted)
    : share_(budget, [this, evicted = std::move(evicted)] {
        clear();
        evicted();
      }) {}

bool Inbox::add(ByteSpan data) {
  if (data.size() > credit_) return false;
  credit_ -= data.size();
  if (chunks_.empty() || chunks_.back().capacity() - chunks_.back().size() < data.size()) {
    // Chunks grow with what is held, so that unused room is never much more than that.
    const std::size_t wanted = share_.budget().is_short() ? share_.held() / 8 : 4 * share_.held();
    chunks_.emplace_back().reserve(std::clamp(wanted, kSmallChunk, kChunk));
  }
  append(chunks_.back(), data);
  share_.hold(data.size());
  return true;
}

void Inbox::add_in_front(ByteSpan data) {
  if (data.empty()) return;
  chunks_.push_front(copy_of(data));
  local_ += data.size();
  share_.hold(data.size());
}

std::size_t Inbox::consume(std::size_t size) {
  taken_ += size;
  if (taken_ == chunks_.front().size()) {
    chunks_.pop_front();
    taken_ = 0;
  }
  share_.release(size);
  const std::size_t local = std::min(size, local_);
  local_ -= local;
  read_since_grant_ += size - local;
  return size - local;
}

std::size_t Inbox::clear() {
  const std::size_t held = share_.held();
  chunks_.clear();
  taken_ = local_ = 0;
  share_.release(held);
  return held;
}

bool Inbox::starts_holding_back() {
  return share_.budget().is_short() && !std::exchange(held_back_, true);
}

std::uint32_t Inbox::grant(Time now, Duration round_trip, bool at_once) {
  if (read_since_grant_ < (held_back_ ? kLeastGrant / 4 : kLeastGrant)) return 0;
  const Duration round = std::max(round_trip, kShortestRound);
  if (now - round_began_ >= round) {
    read_last_round_ = now - round_began_ < 2 * round ? read_this_round_ : 0;
    read_this_round_ = 0;
    round_began_ = now;
  }
  const std::size_t read = std::exchange(read_since_grant_, 0);
  read_this_round_ += read;

  const std::size_t promised = credit_ + share_.held() - local_;
  const std::size_t wanted = 4 * std::max(read_this_round_, read_last_round_);
  std::size_t window = share_.budget().window(wanted);
  if (held_back_) {
    // It gets no more than its reader has earned, or all slow readers would swell at once.
    const std::size_t earned = share_.budget().is_short() ? 0 : std::min(wanted, window);
    window = std::clamp(kHeldBack + earned, kBaseWindow, kMostWindow);
  }
  // A window shrinks by degrees, or its writer would stand still until the reader had caught up.
  const std::size_t least = at_once || share_.budget().is_short() ? 0 : read / 2;
  const std::size_t more = std::max(window - std::min(window, promised), least);
  credit_ += more;
  return static_cast<std::uint32_t>(more);
}

}  // namespace lh::session
