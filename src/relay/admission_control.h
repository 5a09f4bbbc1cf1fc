#pragma once

#include <deque>

#include "base/random.h"
#include "relay/pressure_poll.h"
#include "wire/pass.h"

namespace lh {

// The terms on which a guard lets new work into the network. They follow from the queues of relays
// that it draws at random, and from nothing that its users ask for. So none of them can change what
// it tells another, or when it polls. See journal/passes.md.
class AdmissionControl {
 public:
  // `poll` asks one more relay, whose answer is for `hear`.
  AdmissionControl(Scheduler& scheduler, Task poll);

  // A relay has said, unasked, that it is full. Anyone listed can, so this only starts the polls.
  void alarm();
  void hear(const PressurePoll::Sample& sample);
  wire::Terms terms() const;

 private:
  Duration poll_gap() const;
  void await_poll();
  double relief() const;
  void count(bool full);
  void adjust();

  Scheduler& scheduler_;
  const Task poll_;
  Random random_;
  // The last few, in the order of their first reports.
  std::deque<PressurePoll::Sample> samples_;
  // The highest number that has left them.
  std::uint64_t forgotten_ = 0;
  Time quick_until_ = Time::min();
  Time alert_until_ = Time::min();
  // Samples that were full less the others, within bounds.
  int evidence_ = 0;
  int calm_in_a_row_ = 0;
  bool rationing_ = false;
  // Of visits, while there is no queue to drain.
  double share_ = 1;
  // When the price of the last rationing has fallen to nothing.
  Time free_from_ = Time::min();
  Timer tick_{scheduler_};
};

}  // namespace lh
