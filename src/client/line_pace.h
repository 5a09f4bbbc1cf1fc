#pragma once

#include <list>

#include "base/scheduler.h"

namespace lh {

// Begins a client's visits, behind its guard of one colour, no faster than its line carries them.
// Hundreds that begin at once would share a thin line evenly, and all run out of time. They go in
// batches, and while more wait, the guard's echo behind each batch sizes the next. Only the guard
// has a say, so no service can hold up the visits to another. It must outlive its turns.
class LinePace {
 public:
  // Sends an echo behind all that is queued for the guard, and may call back with how long it
  // stood in queues. False if no guard answers.
  using Echo = std::function<bool(std::function<void(Duration)>)>;

  // A guard that is full keeps its queue short by refusing, so no echo shows that. New visits wait
  // while `has_backlog`: see ForkPacer.
  LinePace(Scheduler& scheduler, Echo echo, std::function<bool()> has_backlog)
      : scheduler_(scheduler), echo_(std::move(echo)), has_backlog_(std::move(has_backlog)) {}

  // In order of precedence. A session's streams go on without its lookup, but not without a resume.
  enum class Work : std::uint8_t { kResume, kLookup, kVisit };

  // A place in the queue. Destroying it gives that up.
  class Turn {
   public:
    explicit Turn(LinePace& pace) : pace_(pace) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() { leave(); }

    // `begin` may run at once. Of new visits the newest goes first, and of other work the oldest.
    void await(Work work, Task begin);

   private:
    friend class LinePace;
    void leave();

    LinePace& pace_;
    std::list<Turn*>* queue_ = nullptr;
    std::list<Turn*>::iterator place_;
    Task begin_;
  };

 private:
  static constexpr std::size_t kFirstBatch = 8;

  bool sessions_wait() const { return !resumes_.empty() || !lookups_.empty(); }
  bool has_waiters() const { return sessions_wait() || !visits_.empty(); }
  void renew_batch();
  void begin_first_of(std::list<Turn*>& queue);
  void ask();
  void hear(Duration queued);

  Scheduler& scheduler_;
  const Echo echo_;
  const std::function<bool()> has_backlog_;
  std::list<Turn*> resumes_;
  std::list<Turn*> lookups_;
  std::list<Turn*> visits_;
  std::size_t batch_ = kFirstBatch;
  std::size_t begun_ = 0;
  Time batch_began_ = Time::min();
  // The queue that was last left with one visit at a time, which is therefore other traffic's.
  Duration standing_{};
  // It runs from when a visit has to wait until an echo comes.
  Timer ask_{scheduler_};
  // Of the echoes behind this batch.
  Lifetime echoes_;
};

}  // namespace lh
