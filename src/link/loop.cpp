#include "link/loop.h"

#include <sys/timerfd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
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
  // Not Asio's timer, which stops during suspend, and when already due is armed with an absolute
  // time that faketime shifts, so that it never fires.
  asio::posix::stream_descriptor alarm{io, timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  std::uint64_t rings = 0;
  // Most timers are stopped early, so the alarm is moved only to an earlier time.
  Time alarm_at = Time::max();
  std::list<asio::signal_set> signals;
};

Loop::Loop() : state_(std::make_unique<State>()) { await_alarm(); }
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
  // Zero would stop it.
  const Duration wait = std::max<Duration>(deadline - now(), 1ns);
  const itimerspec setting{.it_value = {wait / 1s, (wait % 1s) / 1ns}};
  timerfd_settime(state_->alarm.native_handle(), 0, &setting, nullptr);
}

void Loop::await_alarm() {
  const auto rings = asio::buffer(&state_->rings, sizeof state_->rings);
  state_->alarm.async_read_some(rings, [this](std::error_code error, std::size_t /*size*/) {
    if (error) return;
    await_alarm();
    state_->alarm_at = Time::min();
    for (const Time time = now(); fire_one(time);) {
    }
    state_->alarm_at = Time::max();
    if (const auto next = next_deadline()) timer_started(*next);
  });
}

}  // namespace lh
