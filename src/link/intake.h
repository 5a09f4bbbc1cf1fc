#pragma once

#include <list>
#include <vector>

#include "base/scheduler.h"

namespace lh {

// New work that waits for the processor. Only a few tasks start in each turn of the loop, after all
// that the sockets have brought. So work under way is never held up by more than those few, and the
// busier it keeps the loop, the less new work begins. While there is time to spare, nothing waits.
//
// Lane 0 goes first, then lane 1, and so on. But every kSharedEvery-th task comes from the lanes in
// turn, so that filling one cannot shut the others out.
class Intake {
 public:
  static constexpr std::size_t kSharedEvery = 4;

  // A place in a lane. Destroying it gives that up. It must not outlive the Intake.
  class Ticket {
   public:
    enum class Place : std::uint8_t { kLast, kFirst };

    explicit Ticket(Intake& intake) : intake_(intake) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave(); }

    // Replaces any task that is waiting.
    void enter(std::size_t lane, Place place, Task task);
    void leave();
    bool waiting() const { return lane_ != nullptr; }

   private:
    friend class Intake;
    Intake& intake_;
    std::list<Ticket*>* lane_ = nullptr;
    std::list<Ticket*>::iterator place_;
    Task task_;
  };

  Intake(Scheduler& scheduler, std::size_t lanes, std::size_t tasks_in_a_turn);

  std::size_t waiting(std::size_t lane) const { return lanes_.at(lane).size(); }

 private:
  void wake();
  void serve();
  Ticket* next();

  const std::size_t tasks_in_a_turn_;
  std::vector<std::list<Ticket*>> lanes_;
  std::size_t served_ = 0;
  Timer timer_;
};

}  // namespace lh
