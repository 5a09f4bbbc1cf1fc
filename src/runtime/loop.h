#pragma once

#include <array>
#include <memory>

#include "base/scheduler.h"
#include "runtime/intake.h"

namespace lh {

// The event loop of one thread. It must outlive all that uses it.
class Loop final : public Scheduler {
 public:
  Loop();
  ~Loop() override;

  Time now() const override;
  WallTime wall() const override;
  // Any thread may call this.
  void defer(Task task) override;

  // Returns after `stop`, and may then be called again.
  void run();
  // Does all that can be done without waiting.
  void run_ready();
  void stop();
  // Runs `task` on the loop each time the process gets that signal. Call it once for a signal, and
  // before starting any thread but those of Workers. The signal stays blocked for good.
  void on_signal(int number, Task task);

  // For what the origins on this thread would begin: one of each in a turn.
  enum Lane : std::uint8_t { kResumes, kVisits, kSpareStems };
  Intake& intake() { return intake_; }

 private:
  friend class Watch;
  // False if there was nothing to do.
  bool turn(bool may_sleep);
  int sleep_milliseconds();
  void run_deferred();

  struct State;
  std::unique_ptr<State> state_;
  Intake intake_{*this, {1, 1, 1}, 1};
};

// Owns a descriptor, and runs a task once when it is ready. The kernel is told only when the kinds
// of task change, so reading and then waiting again takes no further system call.
class Watch {
 public:
  enum Kind { kReadable, kWritable, kBroken };

  Watch(Loop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  int descriptor() const { return descriptor_; }
  const Lifetime& lifetime() const { return lifetime_; }
  // Replaces the task of that kind. A descriptor that is broken, or cannot be watched, is ready.
  void when(Kind kind, Task task);

 private:
  friend class Loop;
  void ready(std::uint32_t events);
  std::uint32_t wanted() const;
  void subscribe(std::uint32_t events);

  Loop& loop_;
  int descriptor_;
  std::uint32_t subscribed_ = 0;
  std::array<Task, 3> tasks_;
  Lifetime lifetime_;
};

}  // namespace lh
