#pragma once

#include <memory>

#include "link/loop.h"

namespace lh {

// Threads for slow work: disks, puzzles and, in a busy host, handshakes. One thread keeps the
// order; with none, the work is done on the loop. Destruction waits for the work that has begun.
class Workers {
 public:
  // kWhenBusy is for short work in any order, which the loop does itself while it has time to
  // spare.
  enum class Use { kAlways, kWhenBusy };

  Workers(Loop& loop, std::size_t threads, Use use = Use::kAlways);
  ~Workers();

  // Runs `work` on a thread and then `done` on the loop. `work` must own all that it touches.
  void run(Task work, Task done);

  // The same, handing the result of `work` to `done`.
  template <class Work, class Done>
  void compute(Work work, Done done) {
    auto result = std::make_shared<std::optional<decltype(work())>>();
    run([result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
