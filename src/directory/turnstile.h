#pragma once

#include <map>

#include "directory/upkeep_gate.h"

namespace lh {

// Lets only so many jobs be under way at once, so that they start more slowly when they end more
// slowly. While jobs wait, each one that ends in a calm network adds a place, as in TCP's slow
// start, and each that ends in a strained one takes a place away. It must outlive its turns.
class Turnstile {
 public:
  struct Places {
    std::size_t fewest;
    std::size_t most;
  };

  // Higher ranks go first, and equal ones in the order in which they came.
  enum class Rank : std::uint8_t {};

  Turnstile(Scheduler& scheduler, Places limits, const UpkeepGate& gate)
      : limits_(limits), gate_(gate), admit_(scheduler) {}

  class Turn;
  using Line = std::multimap<Rank, Turn*, std::greater<>>;

  // A place in the queue, and then among those under way, until it is destroyed.
  class Turn {
   public:
    Turn(Turnstile& turnstile, Rank rank, Task begin);
    Turn(Turnstile& turnstile, bool urgent, Task begin)
        : Turn(turnstile, urgent ? Rank{1} : Rank{0}, std::move(begin)) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    friend class Turnstile;
    Turnstile& turnstile_;
    Task begin_;
    std::optional<Line::iterator> place_;
  };

  std::uint64_t begun() const { return begun_; }

 private:
  bool may_admit() const;
  void admit_soon();
  void leave();

  const Places limits_;
  const UpkeepGate& gate_;
  std::size_t places_ = limits_.fewest;
  std::size_t under_way_ = 0;
  std::uint64_t begun_ = 0;
  Line waiting_;
  Timer admit_;
};

}  // namespace lh
