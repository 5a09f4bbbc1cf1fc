#pragma once

#include <memory>

#include "runtime/loop.h"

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
    submit(std::make_unique<JobOf<Work, Done>>(std::move(work), std::move(done)));
  }

 private:
  // One allocation, which the loop both makes and frees.
  struct Job {
    virtual ~Job() = default;
    virtual void work() = 0;
    virtual void finish() = 0;
  };
  template <class Work, class Done>
  class JobOf final : public Job {
   public:
    JobOf(Work work, Done done) : work_(std::move(work)), done_(std::move(done)) {}
    void work() override { result_.emplace(work_()); }
    void finish() override { done_(std::move(*result_)); }

   private:
    Work work_;
    Done done_;
    std::optional<std::invoke_result_t<Work&>> result_;
  };

  void submit(std::unique_ptr<Job> job);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
