#pragma once

#include <list>
#include <vector>

#include "base/scheduler.h"

namespace lh {

// New work that waits for the processor. Only a few tasks start in each turn of the loop, after all
// that the sockets have brought. So work under way is never held up by more than those few, and the
// busier it keeps the loop, the less new work begins. While there is time to spare, nothing waits.
//
// Lanes that all have work share the turns by their weights, so filling one cannot shut out
// another.
class Intake {
 public:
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

  // A round takes up to its weight from each lane. A turn ends with the round in which
  // `tasks_in_a_turn` have run.
  Intake(Scheduler& scheduler, const std::vector<std::size_t>& weights,
         std::size_t tasks_in_a_turn);

 private:
  struct Lane {
    std::size_t weight;
    std::list<Ticket*> tickets;
  };
  void wake();
  void serve();
  std::size_t run_round();

  const std::size_t tasks_in_a_turn_;
  std::vector<Lane> lanes_;
  Timer timer_;
};

}  // namespace lh
