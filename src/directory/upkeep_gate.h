#pragma once

#include <deque>
#include <map>

#include "base/scheduler.h"

namespace lh {

// Paces all that a host does behind one colour's guard and that no visitor is waiting for. It is a
// token bucket of circuits whose rate falls while the network has a queue, and grows back while it
// has none. The rate never reaches zero, since only new circuits show that a queue has gone.
// See journal/upkeep-that-yields.md. It must outlive its tickets.
class UpkeepGate {
 public:
  // Later kinds go first, and jobs of one kind in the order in which they came.
  enum class Job : std::uint8_t { kAudit, kCopy, kPoint, kCheck };

  // `is_strained` is Origin::strained.
  UpkeepGate(Scheduler& scheduler, std::function<bool()> is_strained);

  // Whether the guard says that the network is full, which a thin line alone does not make it do.
  std::function<bool()> is_rationed = [] { return false; };

  // A stem's middle has answered, after that long.
  void note_stem(Duration taken);
  // Nothing queues or is refused at the guard. If it does, a slow step says little of its relays.
  bool is_calm() const { return !is_strained_(); }

  class Ticket;
  using Line = std::multimap<Job, Ticket*, std::greater<>>;

  // A place in the line, for a job that takes that many circuits. Destroying it cancels the job.
  class Ticket {
   public:
    Ticket(UpkeepGate& gate, Job job, std::size_t circuits, Task begin);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

   private:
    friend class UpkeepGate;
    UpkeepGate& gate_;
    const std::size_t circuits_;
    // From then on it no longer yields.
    const Time due_;
    Task begin_;
    std::optional<Line::iterator> place_;
  };

 private:
  struct Sample {
    Time at;
    Duration taken;
  };

  // The least that a running mean has lately been.
  class Baseline {
   public:
    void add(Duration value, Duration since_last);
    Duration value() const { return least_; }

   private:
    int count_ = 0;
    Duration mean_{};
    Duration least_{};
  };

  Duration median() const;
  bool has_queue() const;
  void refill();
  void admit();

  Scheduler& scheduler_;
  const std::function<bool()> is_strained_;
  // The latest few, newest first.
  std::deque<Sample> samples_;
  // With no queue: their median, and how far paths differ from that.
  Baseline usual_;
  Baseline deviation_;
  // Circuits a second, and those that are saved up. A large job leaves a debt.
  double rate_;
  double tokens_;
  Time refilled_;
  // No check's yield ends before this.
  Time checks_due_{};
  Line waiting_;
  Timer admit_;
};

}  // namespace lh
