#include "system/system_loop.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <utility>
#include <vector>

#include "system/this_process.h"

namespace lh {

struct SystemLoop::State {
  std::size_t loops = 1;
  std::atomic<bool> stopped = false;
  std::atomic<Time> clock_stopped_at = Time::max();
  std::deque<Task> round;
  Time task_began;
  TimeQueued read_queued = nullptr;
  // The last reading, and when the next is due.
  Duration queued{};
  Time next_reading{};
  std::optional<Workers> disk;
  std::optional<std::vector<std::pair<Task, Task>>> held_disk_work;

  std::mutex mutex;
  std::deque<Task> deferred;
  bool sleeping = false;
};

SystemLoop::SystemLoop() : state_(std::make_unique<State>()) {}

SystemLoop::~SystemLoop() {
  state_->disk.reset();
  if (is_disk_held()) state_->held_disk_work->clear();
  // What a task holds may use the loop as it is destroyed.
  state_->round.clear();
  while (!state_->deferred.empty()) std::exchange(state_->deferred, {});
}

Time SystemLoop::now() const {
  return std::min(Poller::now(), state_->clock_stopped_at.load(std::memory_order_relaxed));
}

void SystemLoop::stop_clock(bool stopped) {
  state_->clock_stopped_at = stopped ? now() : Time::max();
}

WallTime SystemLoop::wall() const {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

void SystemLoop::defer(Task task) {
  std::unique_lock lock(state_->mutex);
  state_->deferred.push_back(std::move(task));
  if (!std::exchange(state_->sleeping, false)) return;
  lock.unlock();
  poller_.ring();
}

void SystemLoop::on_disk_thread(const Task& work, Task done) {
  if (is_disk_held()) return void(state_->held_disk_work->emplace_back(work, std::move(done)));
  if (!state_->disk) state_->disk.emplace(*this, 1);
  state_->disk->run(work, std::move(done));
}

bool SystemLoop::is_disk_held() const { return state_->held_disk_work.has_value(); }

void SystemLoop::hold_disk(bool held) {
  if (held == is_disk_held()) return;
  if (held) return void(state_->held_disk_work.emplace());
  const auto waiting = *std::exchange(state_->held_disk_work, std::nullopt);
  for (const auto& [work, done] : waiting) on_disk_thread(work, done);
}

std::size_t SystemLoop::open_file_limit() const { return most_open_files() / state_->loops; }

void SystemLoop::share_files_among(std::size_t loops) { state_->loops = loops; }

void SystemLoop::run() {
  state_->stopped = false;
  while (!state_->stopped) turn(true);
}

void SystemLoop::run_ready() {
  state_->stopped = false;
  while (turn(false) && !state_->stopped) {
  }
}

void SystemLoop::stop() {
  state_->stopped = true;
  defer([] {});
}

std::optional<Duration> SystemLoop::begin_sleep() {
  const Duration wait = std::max(next_wake_up() - now(), 0ns);
  const std::lock_guard lock(state_->mutex);
  state_->sleeping = state_->deferred.empty() && state_->round.empty();
  if (!state_->sleeping) return 0s;
  if (wait > 0ns && state_->clock_stopped_at.load() != Time::max()) return std::nullopt;
  return wait;
}

bool SystemLoop::turn(bool may_sleep) {
  State& state = *state_;
  const Time began = now();
  const std::optional<Duration> sleep = may_sleep ? begin_sleep() : 0s;
  bool busy = poller_.look(sleep);
  const Time looked = now();
  state.task_began = sleep && looked - began > *sleep ? began + *sleep : looked;
  end_task();
  std::unique_lock lock(state.mutex);
  state.sleeping = false;
  busy |= !state.deferred.empty();
  lock.unlock();

  if (!state.stopped) fire_deferred();
  while (!state.stopped && poller_.report_one()) end_task();
  const Time time = std::min(now(), looked + kFreshLook);
  // An answer may take a deferred task to stop its timer.
  if (next_deadline().value_or(Time::max()) <= time) run_deferred();
  while (!state.stopped && fire_one(time)) {
    busy = true;
    end_task();
  }
  run_deferred();
  return busy;
}

void SystemLoop::run_deferred() {
  std::deque<Task>& round = state_->round;
  for (int count = 0; count < kDeferredRounds; ++count) {
    if (round.empty()) {
      const std::lock_guard lock(state_->mutex);
      if (state_->deferred.empty()) return;
      round.swap(state_->deferred);
    }
    while (!round.empty() && !state_->stopped) {
      const Task task = std::move(round.front());
      round.pop_front();
      task();
      end_task();
    }
  }
}

void SystemLoop::count_stalls(TimeQueued queued) { state_->read_queued = queued; }

// A thread of low priority waits for a processor the longer the more it works, so that wait is no
// stall. It is too dear to read after each task, so the waits just before a pause come off it too.
void SystemLoop::end_task() {
  State& state = *state_;
  if (state.read_queued == nullptr) return;
  const Time ended = now();
  const Time began = std::exchange(state.task_began, ended);
  if (ended < state.next_reading) return;
  state.next_reading = ended + kStall / 4;
  if (const auto queued = state.read_queued())
    note_pause(began + *queued - std::exchange(state.queued, *queued), ended);
  // A wait during that look is in the count already, and must not pass for the next task's.
  state.task_began = now();
}

Watch::~Watch() {
  subscribe(0);  // Closing is not enough if the descriptor has a copy.
  loop_.poller_.remove(*this);
}

void Watch::when(Kind kind, Task task) {
  tasks_.at(kind) = std::move(task);
  subscribe(subscribed_ | bit(kind));
}

Poller::Kinds Watch::wanted() const {
  Poller::Kinds kinds = 0;
  for (std::size_t kind = 0; kind < tasks_.size(); ++kind) {
    if (tasks_[kind]) kinds |= bit(kind);
  }
  return kinds;
}

void Watch::ready(Poller::Kinds kinds) {
  const Poller::Kinds awaited = kinds & wanted();
  const auto alive = lifetime_.watch();
  for (std::size_t kind = 0; kind < tasks_.size(); ++kind) {
    if ((awaited & bit(kind)) == 0) continue;
    if (const Task task = std::exchange(tasks_[kind], nullptr)) task();
    if (alive.expired()) return;
  }
  // A reader nearly always comes back before the next turn, so it is dropped only if it has not.
  subscribe(wanted() | (subscribed_ & bit(kReadable) & (awaited | ~kinds)));
}

void Watch::subscribe(Poller::Kinds kinds) {
  if (kinds == subscribed_) return;
  if (loop_.poller_.subscribe(*this, subscribed_, kinds) || kinds == 0) {
    subscribed_ = kinds;
  } else {
    loop_.defer(lifetime_.guard([this] { ready(kEveryKind); }));
  }
}

}  // namespace lh
