#include "guard/loop_board.h"

namespace lh {

std::vector<LoopBoard::Move> LoopBoard::post_loads(std::size_t loop, Time now,
                                                   std::vector<Links::Load> loads) {
  const std::scoped_lock lock(mutex_);
  Other& other = others_.at(loop);
  other.posted = now;
  other.loads = std::move(loads);
  return std::exchange(other.moves, {});
}

std::optional<std::vector<Links::Load>> LoopBoard::loads(Time now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Links::Load> all;
  for (const Other& other : others_) {
    if (!other.posted || now > *other.posted + 2 * kPostGap) return std::nullopt;
    all.insert(all.end(), other.loads.begin(), other.loads.end());
  }
  return all;
}

void LoopBoard::post_move(const Move& move) {
  const std::scoped_lock lock(mutex_);
  for (Other& other : others_) {
    std::erase_if(other.moves, [&](const Move& earlier) { return earlier.pin == move.pin; });
    other.moves.push_back(move);
  }
}

}  // namespace lh
