#pragma once

#include <mutex>

#include "guard/pin_choice.h"
#include "link/links.h"

namespace lh {

// What the loops of one host tell each other of the pins that they share. The first loop alone
// judges a late pin, by the load of all, and the others follow it. Any thread may use this.
class LoopBoard {
 public:
  // Between the posts of each of the other loops.
  static constexpr Duration kPostGap = 250ms;

  using Move = PinChoice::Move;

  // For that many loops besides the first. They are numbered from 0.
  explicit LoopBoard(std::size_t others) : others_(others) {}

  // Returns the moves that this loop has yet to make.
  std::vector<Move> post_loads(std::size_t loop, Time now, std::vector<Links::Load> loads);
  // Of all the other loops' links. Nothing if one of them is too busy to have posted lately.
  std::optional<std::vector<Links::Load>> loads(Time now) const;
  void post_move(const Move& move);

 private:
  struct Other {
    std::optional<Time> posted;
    std::vector<Links::Load> loads;
    // At most one for each pin.
    std::vector<Move> moves;
  };

  mutable std::mutex mutex_;
  std::vector<Other> others_;
};

}  // namespace lh
