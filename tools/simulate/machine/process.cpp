#include "machine/process.h"

#include "machine/costs.h"

namespace lh::sim {

Process::Source::~Source() {
  if (place_ != 0) process_.ready_[place_ - process_.first_ready_] = nullptr;
}

void Process::Source::be_ready() {
  if (place_ != 0) return;
  place_ = process_.first_ready_ + process_.ready_.size();
  process_.ready_.push_back(this);
  process_.wake();
}

Process::~Process() {
  disk_.reset();
  // What a task holds may use the loop as it is destroyed.
  while (!deferred_.empty()) std::exchange(deferred_, {});
}

void Process::defer(Task task) {
  deferred_.push_back(std::move(task));
  wake();
}

void Process::on_disk_thread(const Task& work, Task done) {
  if (!disk_) disk_.emplace(*this, 1);
  disk_->run(work, std::move(done));
}

void Process::freeze(bool frozen) {
  if (frozen && !frozen_) frozen_at_ = now();
  if (frozen_ && !frozen) note_pause(std::clamp(next_wake_up(), frozen_at_, now()), now());
  frozen_ = frozen;
  wake();
}

void Process::wake() {
  if (!in_turn_ && !frozen_) wake_at(now());
}

void Process::run() {
  if (frozen_) return;
  // Its timer has been put off since this turn was planned.
  if (is_idle() && ready_.empty() && deferred_.empty() && next_wake_up() > now())
    return wake_at(next_wake_up());
  Processor& processor = node_.machine.processor();
  in_turn_ = true;
  processor.charge(cost::kTurn);
  if (std::exchange(slept_, false)) ++node_.machine.usage().wake_ups;
  const Time looked = now();
  fire_deferred();
  for (std::size_t count = ready_.size(); count > 0; --count) {
    Source* source = ready_.front();
    ready_.pop_front();
    ++first_ready_;
    if (source == nullptr) continue;
    source->place_ = 0;
    processor.charge(cost::kTask);
    source->serve();
  }
  const Time time = std::min(now(), looked + kFreshLook);
  if (next_deadline().value_or(Time::max()) <= time) run_deferred();
  while (next_deadline().value_or(Time::max()) <= time) {
    processor.charge(cost::kTask);
    fire_one(time);
  }
  run_deferred();
  in_turn_ = false;

  slept_ = ready_.empty() && deferred_.empty();
  if (!slept_) {
    wake();
  } else if (next_deadline()) {
    // epoll sleeps for whole milliseconds.
    const Duration wait = std::clamp<Duration>(next_wake_up() - now(), 0s, 1h);
    wake_at(now() + std::chrono::ceil<std::chrono::milliseconds>(wait));
  }
}

void Process::run_deferred() {
  for (int round = 0; round < kDeferredRounds; ++round) {
    for (std::size_t count = deferred_.size(); count > 0; --count) {
      const Task task = std::move(deferred_.front());
      deferred_.pop_front();
      node_.machine.processor().charge(cost::kTask);
      task();
    }
  }
}

}  // namespace lh::sim
