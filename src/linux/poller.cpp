#include "system/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <list>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "crypto/aead.h"
#include "linux/local_readers.h"
#include "linux/system_socket.h"

namespace lh {
namespace {

// By Watch::Kind.
constexpr std::array<std::uint32_t, 3> kEvents{EPOLLIN, EPOLLOUT, EPOLLERR};

int opened(int descriptor) {
  if (descriptor < 0) {
    throw Error("cannot start the event loop: " + std::generic_category().message(errno));
  }
  return descriptor;
}

// Makes room until one call returns all that is ready, and returns how many that is.
int await_events(int epoll, std::vector<epoll_event>& events, int milliseconds) {
  int count = 0;
  while ((count = epoll_wait(epoll, events.data(), static_cast<int>(events.size()),
                             milliseconds)) == std::ssize(events)) {
    events.resize(2 * events.size());
  }
  return count;
}

// 0 turns it off.
void set_alarm(int alarm, Duration wait) {
  const itimerspec setting{.it_value = {.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()}};
  timerfd_settime(alarm, 0, &setting, nullptr);
}

// For a descriptor that gives a record for each event.
void on_each_record(Watch& watch, std::function<void(const signalfd_siginfo&)> task) {
  watch.when(Watch::kReadable, [&watch, task = std::move(task)] {
    on_each_record(watch, task);
    signalfd_siginfo record{};
    if (read(watch.descriptor(), &record, sizeof record) > 0) task(record);
  });
}

}  // namespace

struct Poller::State {
  FileDescriptor epoll{opened(epoll_create1(EPOLL_CLOEXEC))};
  std::vector<epoll_event> events = std::vector<epoll_event>(128);
  // The events of this turn that are still to be handled.
  std::span<epoll_event> pending;
  // The first is the bell that other threads ring, and the rest are signals and the alarm.
  std::list<Watch> records;
  int bell = -1;
  int alarm = -1;
  bool alarm_set = false;
  bool signal_is_kernels = false;
  std::optional<LocalReaders> readers;
};

Poller::Poller(SystemLoop& loop) : loop_(loop), state_(std::make_unique<State>()) {
  // A file is sure to be free now, and may not be when a stream first needs this cipher.
  close(opened(eventfd(0, EFD_CLOEXEC)));
  aead::start_ocb_x86();
  state_->bell = opened(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  on_each_record(state_->records.emplace_back(loop, state_->bell), [](const auto& /*count*/) {});
  state_->readers.emplace(loop, open_diagnostics);
}

Poller::~Poller() {
  state_->readers.reset();
  state_->records.clear();
}

Time Poller::now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

bool Poller::look(std::optional<Duration> wait) {
  State& state = *state_;
  if (wait != 0s) {
    if (loop_.is_idle() && state.alarm < 0) {
      state.alarm = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK);
      if (state.alarm >= 0)
        on_each_record(state.records.emplace_back(loop_, state.alarm), [](const auto&) {});
    }
    const bool by_alarm = state.alarm >= 0 && wait > kLongestSleep;
    if (by_alarm) set_alarm(state.alarm, *std::exchange(wait, std::nullopt));
    if (std::exchange(state.alarm_set, by_alarm) && !by_alarm) set_alarm(state.alarm, 0s);
  }
  const auto milliseconds =
      wait ? std::chrono::ceil<std::chrono::milliseconds>(std::min(*wait, kLongestSleep)) : -1ms;
  const int count =
      await_events(state.epoll.get(), state.events, static_cast<int>(milliseconds.count()));
  state.pending = std::span(state.events).first(std::max(count, 0));
  return count > 0;
}

bool Poller::report_one() {
  if (state_->pending.empty()) return false;
  const epoll_event event = state_->pending.front();
  state_->pending = state_->pending.subspan(1);
  Kinds kinds = (event.events & (EPOLLERR | EPOLLHUP)) != 0 ? Watch::kEveryKind : 0;
  for (std::size_t kind = 0; kind < kEvents.size(); ++kind) {
    if ((event.events & kEvents[kind]) != 0) kinds |= Watch::bit(kind);
  }
  if (event.data.ptr != nullptr) static_cast<Watch*>(event.data.ptr)->ready(kinds);
  return true;
}

void Poller::ring() { eventfd_write(state_->bell, 1); }

bool Poller::subscribe(Watch& watch, Kinds before, Kinds now) {
  epoll_event event{.events = 0, .data = {.ptr = &watch}};
  for (std::size_t kind = 0; kind < kEvents.size(); ++kind) {
    if ((now & Watch::bit(kind)) != 0) event.events |= kEvents[kind];
  }
  const int change = before == 0 ? EPOLL_CTL_ADD : now == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  return epoll_ctl(state_->epoll.get(), change, watch.descriptor(), &event) == 0;
}

void Poller::remove(Watch& watch) {
  for (epoll_event& event : state_->pending) {
    if (event.data.ptr == &watch) event.data.ptr = nullptr;
  }
  if (watch.descriptor() >= 0) close(watch.descriptor());
}

void Poller::on_signal(int number, Task task) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, number);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  const int descriptor = opened(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK));
  on_each_record(state_->records.emplace_back(loop_, descriptor),
                 [this, task = std::move(task)](const signalfd_siginfo& record) {
                   state_->signal_is_kernels = record.ssi_code == SI_KERNEL;
                   task();
                 });
}

bool Poller::signal_is_kernels() const { return state_->signal_is_kernels; }

LocalReaders& Poller::local_readers() { return *state_->readers; }

}  // namespace lh
