#pragma once

#include <memory>

#include "base/scheduler.h"

namespace asio {
class io_context;
}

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
  void stop();
  // Runs `task` on the loop each time the process gets that signal.
  void on_signal(int number, Task task);

  asio::io_context& context();

 private:
  void timer_started(Time deadline) override;
  void await_alarm();

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
