#pragma once

#include <list>

#include "base/scheduler.h"

namespace lh {

// Lets only so many jobs be under way at once, so that they start more slowly when they end more
// slowly. It must outlive its turns.
class Turnstile {
 public:
  Turnstile(Scheduler& scheduler, std::function<std::size_t()> most_at_once)
      : most_at_once_(std::move(most_at_once)), admit_(scheduler) {}

  // A place in the queue, and then among those under way, until it is destroyed.
  class Turn {
   public:
    // An urgent one goes ahead of all that wait.
    Turn(Turnstile& turnstile, bool urgent, Task begin);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    friend class Turnstile;
    Turnstile& turnstile_;
    Task begin_;
    std::optional<std::list<Turn*>::iterator> place_;
  };

  std::uint64_t begun() const { return begun_; }

 private:
  void admit_soon();

  const std::function<std::size_t()> most_at_once_;
  std::size_t under_way_ = 0;
  std::uint64_t begun_ = 0;
  std::list<Turn*> waiting_;
  Timer admit_;
};

}  // namespace lh
