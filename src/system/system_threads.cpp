// The kernel's threads.
#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "system/system_loop.h"
#include "system/this_process.h"

namespace lh {
namespace {

// Of short jobs, a few are not worth another thread, and many may mean that one has lost its CPU.
constexpr std::size_t kFewJobs = 2;
constexpr std::size_t kManyJobs = 16;

// It uses no std::latch or std::stop_token, whose waits can miss their wake-up in GCC 12 on
// Windows.
class SystemPool final : public Workers::Pool {
 public:
  using Job = Workers::Job;

  SystemPool(SystemLoop& loop, std::size_t count, Workers::Use use) : loop_(loop), use_(use) {
    try {
      without_signals([&] {
        while (threads_.size() < count) threads_.emplace_back([this] { serve(); });
      });
    } catch (const std::system_error&) {
      stop();
      throw;
    }
    // The caller may fork next, and a starting thread takes locks of AddressSanitizer's allocator.
    std::unique_lock lock(mutex_);
    one_started_.wait(lock, [&] { return started_ == count; });
  }
  ~SystemPool() override { stop(); }

  void submit(std::unique_ptr<Job> job) override {
    std::unique_lock lock(mutex_);
    // A thread that is at short work will soon see this job, and wakes another if it has to.
    const bool wake = use_ != Workers::Use::kWhenBusy || (working_ == 0 && jobs_.empty()) ||
                      jobs_.size() == kManyJobs;
    jobs_.push_back(std::move(job));
    lock.unlock();
    if (wake) queued_.notify_one();
  }

  void finish_later(std::unique_ptr<Job> job) override {
    std::unique_lock lock(mutex_);
    hand_back(std::move(job), lock);
  }

 private:
  void stop() {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    lock.unlock();
    queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void serve() {
    if (use_ == Workers::Use::kBackground) lower_thread_priority();
    std::unique_lock lock(mutex_);
    ++started_;
    one_started_.notify_one();
    while (true) {
      queued_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
      if (stopping_) return;
      std::unique_ptr<Job> job = std::move(jobs_.front());
      jobs_.pop_front();
      const bool needs_help = jobs_.size() > kFewJobs;
      ++working_;
      lock.unlock();
      if (needs_help) queued_.notify_one();
      job->work();
      lock.lock();
      --working_;
      hand_back(std::move(job), lock);
    }
  }

  // All that end before the loop comes round to them share one task.
  void hand_back(std::unique_ptr<Job> job, std::unique_lock<std::mutex>& lock) {
    ended_.push_back(std::move(job));
    if (ended_.size() > 1) return;
    lock.unlock();
    loop_.defer(lifetime_.guard([this] { finish_ended(); }));
    lock.lock();
  }

  void finish_ended() {
    std::unique_lock lock(mutex_);
    auto batch = std::exchange(ended_, std::move(spare_));
    lock.unlock();
    const auto alive = lifetime_.watch();
    for (std::unique_ptr<Job>& job : batch) {
      if (!alive.expired()) std::exchange(job, nullptr)->finish();
    }
    if (alive.expired()) return;
    batch.clear();
    spare_ = std::move(batch);
  }

  SystemLoop& loop_;
  const Workers::Use use_;
  Lifetime lifetime_;
  std::mutex mutex_;
  std::condition_variable one_started_;
  std::condition_variable queued_;
  std::deque<std::unique_ptr<Job>> jobs_;
  std::vector<std::unique_ptr<Job>> ended_;
  // Empty, and the loop's alone. It saves growing `ended_` again for each batch.
  std::vector<std::unique_ptr<Job>> spare_;
  std::size_t working_ = 0;
  std::size_t started_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace

std::unique_ptr<Workers::Pool> SystemLoop::start_threads(std::size_t count, Workers::Use use) {
  return std::make_unique<SystemPool>(*this, count, use);
}

}  // namespace lh
