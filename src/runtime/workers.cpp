#include "runtime/workers.h"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>
#include <vector>

namespace lh {
namespace {

// Handing a handshake to a thread and back takes two wake-ups, which cost more than it does. So
// the loop does them itself while they all fit in this share of its time, with bursts of this
// length. Past that it does none, since its own time is then what limits the node.
constexpr int kOwnShare = 4;
constexpr Duration kOwnBurst = 2ms;
constexpr Duration kLoadMemory = 100ms;
// Of short jobs, a few are not worth another thread, and many may mean that one has lost its CPU.
constexpr std::size_t kFewJobs = 2;
constexpr std::size_t kManyJobs = 16;

}  // namespace

struct Workers::State {
  void serve(const std::stop_token& stop) {
    std::unique_lock lock(mutex);
    while (queued.wait(lock, stop, [this] { return !jobs.empty(); }) && !stop.stop_requested()) {
      std::unique_ptr<Job> job = std::move(jobs.front());
      jobs.pop_front();
      const bool needs_help = jobs.size() > kFewJobs;
      ++working;
      lock.unlock();
      if (needs_help) queued.notify_one();
      job->work();
      lock.lock();
      --working;
      hand_back(std::move(job), lock);
    }
  }

  // All that end before the loop comes round to them share one task.
  void hand_back(std::unique_ptr<Job> job, std::unique_lock<std::mutex>& lock) {
    ended.push_back(std::move(job));
    if (ended.size() > 1) return;
    lock.unlock();
    loop.defer(lifetime.guard([this] { finish_ended(); }));
    lock.lock();
  }

  void finish_ended() {
    std::unique_lock lock(mutex);
    auto batch = std::exchange(ended, std::move(spare));
    lock.unlock();
    const auto alive = lifetime.watch();
    for (std::unique_ptr<Job>& job : batch) {
      if (!alive.expired()) std::exchange(job, nullptr)->finish();
    }
    if (alive.expired()) return;
    batch.clear();
    spare = std::move(batch);
  }

  Loop& loop;
  Use use;
  // What the last job on the loop took, and when the loop's share would have paid for all jobs.
  Duration cost{};
  Time paid_until;
  Lifetime lifetime;
  std::mutex mutex;
  std::condition_variable_any queued;
  std::deque<std::unique_ptr<Job>> jobs;
  std::vector<std::unique_ptr<Job>> ended;
  // Empty, and the loop's alone. It saves growing `ended` again for each batch.
  std::vector<std::unique_ptr<Job>> spare;
  std::size_t working = 0;
  std::vector<std::jthread> threads;
};

Workers::Workers(Loop& loop, std::size_t threads, Use use) : state_(new State{loop, use}) {
  // Signals are for the loop, and a thread is born with its parent's mask.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  while (state_->threads.size() < threads) {
    state_->threads.emplace_back(
        [state = state_.get()](const std::stop_token& stop) { state->serve(stop); });
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

Workers::~Workers() {
  for (std::jthread& thread : state_->threads) thread.request_stop();
}

void Workers::run(Task work, Task done) {
  compute(
      [work = std::move(work)]() mutable {
        std::exchange(work, nullptr)();
        return true;
      },
      [done = std::move(done)](bool /*nothing*/) { done(); });
}

void Workers::submit(std::unique_ptr<Job> job) {
  State& state = *state_;
  const Time began = state.loop.now();
  const bool own = state.threads.empty() || (state.use == Use::kWhenBusy &&
                                             state.paid_until < began + kOwnShare * kOwnBurst);
  if (own) {
    job->work();
    state.cost = state.loop.now() - began;
  }
  state.paid_until =
      std::min(std::max(state.paid_until, began) + kOwnShare * state.cost, began + kLoadMemory);
  std::unique_lock lock(state.mutex);
  if (own) return state.hand_back(std::move(job), lock);

  // A thread that is at short work will soon see this job, and wakes another if it has to.
  const bool wake = state.use == Use::kAlways || (state.working == 0 && state.jobs.empty()) ||
                    state.jobs.size() == kManyJobs;
  state.jobs.push_back(std::move(job));
  lock.unlock();
  if (wake) state.queued.notify_one();
}

}  // namespace lh
