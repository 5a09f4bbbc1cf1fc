#pragma once

#include <deque>
#include <map>

#include "base/allowance.h"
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
  // While there is a price: when there was last none.
  Time free_until() const { return free_until_; }

 private:
  Duration poll_gap() const;
  void await_poll();
  double relief() const;
  void note_word(const PressurePoll::Sample& sample);
  std::size_t words_of_a_queue() const;
  bool may_come_to_ration() const;
  void count(bool full);
  void begin_rationing();
  void adjust();
  double effort_now() const;

  Scheduler& scheduler_;
  const Task poll_;
  Random random_;
  // The last few, in the order of asking.
  std::deque<PressurePoll::Sample> samples_;
  std::uint64_t newest_ = 0;
  Time quick_until_ = Time::min();
  Time alert_until_ = Time::min();
  Time confirmed_until_ = Time::min();
  // Whether each of the newest questions that were answered was told of a queue, by its number.
  std::map<std::uint64_t, bool> words_;
  // Questions up to this one were asked before these polls began.
  std::uint64_t stale_ = 0;
  // Samples that were full less the others, within bounds.
  int evidence_ = 0;
  int calm_in_a_row_ = 0;
  bool rationing_ = false;
  // Of visits, while there is no queue to drain.
  double share_ = 1;
  // For how long this rationing has turned most away, and so its earliest end.
  Duration shortage_{};
  Time lingers_until_ = Time::min();
  // When the share that is stated, which a queue cuts further, was last above its least.
  Time above_least_at_{};
  // The price, or that at which the last rationing ended, and when.
  double effort_ = 0;
  Time ended_at_{};
  Time free_until_{};
  wire::PassSalt salt_ = 0;
  Allowance<> alarms_{1s, 6};
  Timer tick_{scheduler_};
};

}  // namespace lh
