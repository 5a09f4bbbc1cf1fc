#include "system/poller.h"

#include <uv.h>

#include <deque>
#include <list>
#include <unordered_map>
#include <unordered_set>

#include "base/error.h"
#include "system/system_loop.h"
#include "windows/winsock.h"

namespace lh {
namespace {

// libuv tells only a reader of a reset, so the sockets that nobody reads are asked this often.
constexpr Duration kSweepGap = 100ms;

int uv_events(Poller::Kinds kinds) {
  return ((kinds & Watch::bit(Watch::kReadable)) != 0 ? UV_READABLE : 0) |
         ((kinds & Watch::bit(Watch::kWritable)) != 0 ? UV_WRITABLE : 0);
}

Poller::Kinds kinds_of(int events) {
  return ((events & UV_READABLE) != 0 ? Watch::bit(Watch::kReadable) : 0) |
         ((events & UV_WRITABLE) != 0 ? Watch::bit(Watch::kWritable) : 0);
}

template <class Kind>
uv_handle_t* as_handle(Kind* handle) {
  return reinterpret_cast<uv_handle_t*>(handle);
}

}  // namespace

struct Poller::State {
  struct Signal {
    uv_signal_t handle{};
    Task task;
  };

  uv_loop_t uv{};
  uv_async_t bell{};
  uv_timer_t alarm{};
  // libuv frees each, once it has closed it.
  std::unordered_map<Watch*, uv_poll_t*> polls;
  std::unordered_set<Watch*> unread;
  Time next_sweep;
  std::deque<std::pair<Watch*, Kinds>> pending;
  std::list<Signal> signals;
};

Poller::Poller(SystemLoop& loop) : loop_(loop), state_(std::make_unique<State>()) {
  start_winsock();
  if (const int code = uv_loop_init(&state_->uv))
    throw Error(std::string("cannot start the event loop: ") + uv_strerror(code));
  state_->uv.data = state_.get();
  uv_async_init(&state_->uv, &state_->bell, nullptr);
  uv_timer_init(&state_->uv, &state_->alarm);
}

Poller::~Poller() {
  uv_close(as_handle(&state_->bell), nullptr);
  uv_close(as_handle(&state_->alarm), nullptr);
  for (State::Signal& signal : state_->signals) uv_close(as_handle(&signal.handle), nullptr);
  uv_run(&state_->uv, UV_RUN_DEFAULT);
  uv_loop_close(&state_->uv);
}

Time Poller::now() { return Time(Duration(uv_hrtime())); }

// What a stop has left is kept, since libuv reports a failure only once.
bool Poller::look(std::optional<Duration> wait) {
  State& state = *state_;
  if (!state.unread.empty()) wait = std::min(wait.value_or(kSweepGap), kSweepGap);
  if (!state.pending.empty()) wait = 0s;
  if (wait > 0s) {
    uv_update_time(&state.uv);
    const auto rounded =
        std::chrono::ceil<std::chrono::milliseconds>(std::min(*wait, kLongestSleep));
    uv_timer_start(
        &state.alarm, [](uv_timer_t* /*alarm*/) {}, rounded.count(), 0);
  }
  uv_run(&state.uv, wait == 0s ? UV_RUN_NOWAIT : UV_RUN_ONCE);
  uv_timer_stop(&state.alarm);
  if (const Time time = now(); time >= state.next_sweep) {
    state.next_sweep = time + kSweepGap / 2;
    for (Watch* watch : state.unread) {
      if (has_error(watch->descriptor())) state.pending.emplace_back(watch, Watch::kEveryKind);
    }
  }
  return !state.pending.empty();
}

bool Poller::report_one() {
  if (state_->pending.empty()) return false;
  const auto [watch, kinds] = state_->pending.front();
  state_->pending.pop_front();
  watch->ready(kinds);
  return true;
}

void Poller::ring() { uv_async_send(&state_->bell); }

bool Poller::subscribe(Watch& watch, Kinds before, Kinds now) {
  auto place = state_->polls.find(&watch);
  if (place == state_->polls.end()) {
    auto poll = std::make_unique<uv_poll_t>();
    if (uv_poll_init_socket(&state_->uv, poll.get(), watch.descriptor()) != 0) return false;
    poll->data = &watch;
    place = state_->polls.emplace(&watch, poll.release()).first;
  }
  state_->unread.erase(&watch);
  if (now != 0 && (uv_events(now) & UV_READABLE) == 0) state_->unread.insert(&watch);
  if (uv_events(now) == uv_events(before)) return true;
  if (uv_events(now) == 0) return uv_poll_stop(place->second) == 0;
  return uv_poll_start(place->second, uv_events(now), [](uv_poll_t* poll, int status, int events) {
           auto* found = static_cast<Watch*>(poll->data);
           // libuv has stopped watching it.
           if (status < 0) found->subscribe(0);
           static_cast<State*>(poll->loop->data)
               ->pending.emplace_back(found, status < 0 ? Watch::kEveryKind : kinds_of(events));
         }) == 0;
}

void Poller::remove(Watch& watch) {
  std::erase_if(state_->pending, [&](const auto& found) { return found.first == &watch; });
  if (const auto poll = state_->polls.extract(&watch)) {
    uv_close(as_handle(poll.mapped()),
             [](uv_handle_t* closed) { delete reinterpret_cast<uv_poll_t*>(closed); });
  }
  if (watch.descriptor() >= 0) closesocket(watch.descriptor());
}

// libuv calls it SIGHUP when the console is closed, after which a process has a few seconds.
void Poller::on_signal(int number, Task task) {
  if (number != SIGINT && number != SIGTERM) return;
  State::Signal& signal = state_->signals.emplace_back();
  signal.task = [this, task = std::move(task)] { loop_.defer(task); };
  uv_signal_init(&state_->uv, &signal.handle);
  signal.handle.data = &signal;
  uv_signal_start(
      &signal.handle,
      [](uv_signal_t* heard, int) { static_cast<State::Signal*>(heard->data)->task(); },
      number == SIGTERM ? SIGHUP : number);
}

}  // namespace lh
