#pragma once

#include <atomic>
#include <condition_variable>
#include <map>

#include "base/scheduler.h"
#include "capi/problem.h"
#include "session/fate.h"
#include "system/descriptors.h"

namespace lh::capi {

// What a handle holds. None is used twice, and 0 is never one.
using Id = std::uintptr_t;

// When a call stops waiting.
class Deadline {
 public:
  explicit Deadline(int timeout_ms);

  // False if the time ran out before `done` held.
  template <class Done>
  bool await(std::condition_variable& changed, std::unique_lock<std::mutex>& lock,
             const Done& done) const {
    if (done()) return true;
    if (time_) return Clock::now() < *time_ && changed.wait_until(lock, *time_, done);
    changed.wait(lock, done);
    return true;
  }

 private:
  using Clock = std::chrono::steady_clock;
  std::optional<Clock::time_point> time_;
};

// The ways between a node's loop and the application's threads: tasks go in, and events come out.
// Any thread may use it, even with another lock held, and it may outlive the loop.
class Hub {
 public:
  // Null once the loop has stopped.
  void set_loop(Scheduler* loop);
  // Without a loop, the task is dropped.
  void post(const Task& task);

  // A handle has at most one event waiting, so a program that takes none wastes no memory.
  void add_event(Id id, const lh_event& event);
  void drop_event(Id id);
  // The handles take turns. Throws once the loop has stopped.
  std::optional<lh_event> take_event(const Deadline& deadline);
  int descriptor() const { return bell_.descriptor(); }

  // Streams that have been closed, and whose peers have not yet confirmed their last bytes.
  std::atomic<std::size_t> undelivered = 0;
  // The worst that has become of any closed stream. Those left as the loop stops are lost.
  void note_fate(Fate fate);
  Fate fate();

 private:
  void erase(std::map<Id, lh_event>::iterator event);

  const Bell bell_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Scheduler* loop_ = nullptr;
  std::map<Id, lh_event> events_;
  Id last_taken_ = 0;
  Fate fate_ = Fate::kRead;
};

}  // namespace lh::capi
