#include "link/loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <ctime>
#include <list>

namespace lh {
namespace {

void await_signal(asio::signal_set& signals, Task task) {
  signals.async_wait([&signals, task = std::move(task)](std::error_code error, int /*number*/) {
    if (error) return;
    await_signal(signals, task);
    task();
  });
}

}  // namespace

struct Loop::State {
  asio::io_context io{1};
  asio::steady_timer alarm{io};
  // Most timers are stopped early, so the alarm is moved only to an earlier time.
  Time alarm_at = Time::max();
  std::list<asio::signal_set> signals;
};

Loop::Loop() : state_(std::make_unique<State>()) {}
Loop::~Loop() = default;

Time Loop::now() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

WallTime Loop::wall() const {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

void Loop::defer(Task task) { asio::post(state_->io, std::move(task)); }

void Loop::run() {
  const auto keep_running = asio::make_work_guard(state_->io);
  state_->io.restart();
  state_->io.run();
}

void Loop::stop() { state_->io.stop(); }

void Loop::on_signal(int number, Task task) {
  await_signal(state_->signals.emplace_back(state_->io, number), std::move(task));
}

asio::io_context& Loop::context() { return state_->io; }

void Loop::timer_started(Time deadline) {
  if (deadline >= state_->alarm_at) return;
  state_->alarm_at = deadline;
  // The alarm's own clock stops during suspend, so it never sleeps for long.
  state_->alarm.expires_after(std::min<Duration>(deadline - now(), 5s));
  state_->alarm.async_wait([this](std::error_code error) {
    if (error) return;
    state_->alarm_at = Time::min();
    for (const Time time = now(); fire_one(time);) {
    }
    state_->alarm_at = Time::max();
    if (const auto next = next_deadline()) timer_started(*next);
  });
}

}  // namespace lh
