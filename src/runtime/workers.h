#pragma once

#include <memory>
#include <optional>

#include "base/callback.h"
#include "base/time.h"

namespace lh {

class Loop;

// Threads for slow work: disks, puzzles and, in a busy host, handshakes. One thread keeps the
// order; with none, the work is done on the loop. Destruction waits for the work that has begun.
class Workers {
 public:
  // kWhenBusy is for short work in any order, which the loop does itself while it has time to
  // spare. kBackground is at the lowest priority, so that it never holds up the rest of the
  // machine.
  enum class Use { kAlways, kWhenBusy, kBackground };

  // One allocation, which the loop both makes and frees.
  struct Job {
    virtual ~Job() = default;
    virtual void work() = 0;
    virtual void finish() = 0;
  };
  // The threads themselves, which each kind of Loop provides.
  class Pool {
   public:
    virtual ~Pool() = default;
    // Has a thread work on the job, and then the loop finish it.
    virtual void submit(std::unique_ptr<Job> job) = 0;
    // For a job that the loop has worked on itself.
    virtual void finish_later(std::unique_ptr<Job> job) = 0;
  };

  Workers(Loop& loop, std::size_t threads, Use use = Use::kAlways);

  // Runs `work` on a thread and then `done` on the loop. `work` must own all that it touches.
  void run(Task work, Task done);

  // The same, handing the result of `work` to `done`.
  template <class Work, class Done>
  void compute(Work work, Done done) {
    submit(std::make_unique<JobOf<Work, Done>>(std::move(work), std::move(done)));
  }

 private:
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

  Loop& loop_;
  const bool has_threads_;
  const Use use_;
  // What the last job on the loop took, and when the loop's share would have paid for all jobs.
  Duration cost_{};
  Time paid_until_;
  std::unique_ptr<Pool> pool_;
};

}  // namespace lh
