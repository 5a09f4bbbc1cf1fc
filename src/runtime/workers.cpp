#include "runtime/workers.h"

#include "runtime/loop.h"

namespace lh {
namespace {

// Handing a handshake to a thread and back takes two wake-ups, which cost more than it does. So
// the loop does them itself while they all fit in this share of its time, with bursts of this
// length. Past that it does none, since its own time is then what limits the node.
constexpr int kOwnShare = 4;
constexpr Duration kOwnBurst = 2ms;
constexpr Duration kLoadMemory = 100ms;

}  // namespace

Workers::Workers(Loop& loop, std::size_t threads, Use use)
    : loop_(loop), has_threads_(threads > 0), use_(use), pool_(loop.start_threads(threads, use)) {}

void Workers::run(Task work, Task done) {
  compute(
      [work = std::move(work)]() mutable {
        std::exchange(work, nullptr)();
        return true;
      },
      [done = std::move(done)](bool /*nothing*/) { done(); });
}

void Workers::submit(std::unique_ptr<Job> job) {
  const Time began = loop_.now();
  const bool own =
      !has_threads_ || (use_ == Use::kWhenBusy && paid_until_ < began + kOwnShare * kOwnBurst);
  if (own) {
    job->work();
    cost_ = loop_.now() - began;
  }
  paid_until_ = std::min(std::max(paid_until_, began) + kOwnShare * cost_, began + kLoadMemory);
  if (own) return pool_->finish_later(std::move(job));
  pool_->submit(std::move(job));
}

}  // namespace lh
