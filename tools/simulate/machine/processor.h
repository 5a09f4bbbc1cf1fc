#pragma once

#include <algorithm>
#include <map>

#include "base/scheduler.h"

namespace lh::sim {

class Machine;
struct Node;

// One thread of a simulated process. It runs a whole piece of work in no time, and is then busy for
// as long as that was charged.
class Thread {
 public:
  // A core's time counts `weight` times against it.
  explicit Thread(Node& node, int weight = 1);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  virtual ~Thread();

  // Asks for `run`, no sooner than that. The earliest request stands.
  void wake_at(Time time);

 protected:
  virtual void run() = 0;

 private:
  friend class Processor;
  // How much it has had of the cores, and what breaks a tie.
  using Standing = std::pair<Duration, std::uint64_t>;

  Node& node_;
  const int weight_;
  Standing standing_{};
  Time busy_until_;
  bool waiting_ = false;
  Timer wake_;
};

// A machine's cores. When threads wait for one, the thread that has had least goes first.
class Processor {
 public:
  Processor(Machine& machine, std::size_t cores, double speed);

  // Each moves the clock of the running thread, and does nothing if there is none.
  void charge(Duration work);
  void block(Duration wait);
  // The kernel's work: the running thread's if there is one, and else taken from all the others.
  void interrupt(Duration work);

 private:
  friend class Thread;
  void enter(Thread& thread);
  void dispatch();
  void run(Thread& thread);
  Time& first_free() { return *std::ranges::min_element(free_at_); }

  Machine& machine_;
  const double slowness_;
  // For each core.
  std::vector<Time> free_at_;
  std::map<Thread::Standing, Thread*> waiting_;
  // No thread counts as having had much less than the last one to run, however long it slept.
  Duration floor_{};
  std::uint64_t entered_ = 0;
  bool running_ = false;
  Duration charged_{};
  Timer dispatch_;
};

}  // namespace lh::sim
