#include "link/workers.h"

#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>
#include <vector>

namespace lh {
namespace {

// Handing a handshake to a thread and back takes two wake-ups, which cost more than it does. So
// the loop does them itself up to this share of its time, with bursts of this length.
constexpr int kOwnShare = 4;
constexpr Duration kOwnBurst = 2ms;

}  // namespace

struct Workers::State {
  void serve(const std::stop_token& stop) {
    std::unique_lock lock(mutex);
    while (queued.wait(lock, stop, [this] { return !jobs.empty(); }) && !stop.stop_requested()) {
      auto [work, done] = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
      std::exchange(work, nullptr)();
      loop.defer(std::move(done));
      lock.lock();
    }
  }

  Loop& loop;
  Use use;
  Time own_until;
  Lifetime lifetime;
  std::mutex mutex;
  std::condition_variable_any queued;
  std::deque<std::pair<Task, Task>> jobs;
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
  State& state = *state_;
  Task finish = state.lifetime.guard(std::move(done));
  const Time began = state.loop.now();
  if (state.threads.empty() ||
      (state.use == Use::kWhenBusy && state.own_until < began + kOwnShare * kOwnBurst)) {
    work();
    state.own_until = std::max(state.own_until, began) + kOwnShare * (state.loop.now() - began);
    return state.loop.defer(std::move(finish));
  }
  std::unique_lock lock(state.mutex);
  state.jobs.emplace_back(std::move(work), std::move(finish));
  lock.unlock();
  state.queued.notify_one();
}

}  // namespace lh
