#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/callback.h"
#include "base/time.h"

namespace lh {

class Timer;

// The clock and timers of one thread. State machines take one of these, so that the same code runs
// on the real event loop (runtime/loop.h) and on a ManualScheduler. It must outlive its timers.
class Scheduler {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  virtual Time now() const = 0;
  // The machine's clock, which may be wrong.
  virtual WallTime wall() const = 0;
  // Runs `task` after the events that are already waiting.
  virtual void defer(Task task) = 0;
  // Runs `work`, which may wait for the disk, after all such work so far, and then `done` on this
  // thread. `work` must own all that it touches. A daemon has a thread for it.
  virtual void on_disk_thread(const Task& work, Task done) {
    work();
    defer(std::move(done));
  }

  // While one exists, a deferrable timer may be up to kLongestDeferral late.
  class Idle {
   public:
    explicit Idle(Scheduler& scheduler) : scheduler_(scheduler) { ++scheduler_.idlers_; }
    Idle(const Idle&) = delete;
    Idle& operator=(const Idle&) = delete;
    ~Idle() { --scheduler_.idlers_; }

   private:
    Scheduler& scheduler_;
  };
  // Longer than a guard rests between its answers with the roster, which wake the thread anyway.
  static constexpr Duration kLongestDeferral = 50s;
  bool is_idle() const { return idlers_ > 0; }

 protected:
  std::optional<Time> next_deadline() const;
  // The same, but for what may be deferred. Time::max() if there is no timer.
  Time next_wake_up() const { return wake_up_before(Time::max(), 0); }
  // Call it first in each turn, so that no event finds a deferred timer's work undone.
  void fire_deferred();
  // Fires the earliest timer if it is due by `time`.
  bool fire_one(Time time);

 private:
  friend class Timer;
  struct Entry {
    // Those with one deadline fire in the order in which they were started.
    std::pair<Time, std::uint64_t> order;
    Timer* timer;
  };

  Time wake_up_before(Time latest, std::size_t place) const;
  void add(Timer& timer, Time deadline);
  void remove(std::size_t place);
  // Puts `entry` where it belongs, starting from the gap at `place`.
  void settle(std::size_t place, Entry entry);

  // A binary heap. Most timers are stopped long before they are due, which costs a heap little.
  std::vector<Entry> timers_;
  std::uint64_t started_ = 0;
  std::size_t idlers_ = 0;
};

// Runs a task once, unless it is restarted, stopped or destroyed first.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { stop(); }

  void start(Duration delay, Task task) { start_at(scheduler_.now() + delay, std::move(task)); }
  void start_at(Time deadline, Task task);
  // It does not wake an idle thread, but runs when something else does. That moment is a peer's to
  // choose, so the task must do nothing that another peer can see.
  void start_deferrable(Duration delay, Task task) {
    start(delay, std::move(task));
    deferrable_ = true;
  }
  void stop();
  bool running() const { return place_.has_value(); }
  // Time::max() unless it is running.
  Time deadline() const { return place_ ? scheduler_.timers_[*place_].order.first : Time::max(); }

 private:
  friend class Scheduler;
  Scheduler& scheduler_;
  std::optional<std::uint32_t> place_;
  bool deferrable_ = false;
  Task task_;
};

}  // namespace lh
