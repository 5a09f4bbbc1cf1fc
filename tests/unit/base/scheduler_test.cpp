#include "base/scheduler.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

RC_GTEST_PROP(Timer, FiresExactlyWhenAPlainListOfDeadlinesSays, ()) {
  ManualScheduler scheduler;
  std::array<std::optional<Timer>, 40> timers;
  std::array<std::optional<Time>, 40> due;
  const auto pick = [](int bound) { return *rc::gen::resize(100, rc::gen::inRange(0, bound)); };
  for (int step = 0; step < 300; ++step) {
    const int at = pick(40);
    if (!timers[at]) timers[at].emplace(scheduler);
    due[at].reset();
    if (const int action = pick(4); action == 0) {
      timers[at]->stop();
    } else if (action == 1) {
      timers[at].reset();
    } else {
      due[at] = scheduler.now() + 1s * pick(100);
      timers[at]->start_at(*due[at], [&, at] {
        RC_ASSERT(std::exchange(due[at], {}) == std::optional(scheduler.now()));
      });
    }
    scheduler.advance(1s * pick(3));
    for (std::size_t i = 0; i < due.size(); ++i) {
      RC_ASSERT(due[i].value_or(Time::max()) > scheduler.now());
      RC_ASSERT((timers[i] && timers[i]->running()) == due[i].has_value());
      if (timers[i]) RC_ASSERT(timers[i]->deadline() == due[i].value_or(Time::max()));
    }
  }
}

TEST(Timer, ThoseWithOneDeadlineFireInTheOrderOfStarting) {
  ManualScheduler scheduler;
  std::array<std::optional<Timer>, 50> timers;
  std::size_t fired = 0;
  for (std::size_t i = 0; i < timers.size(); ++i) {
    timers[i].emplace(scheduler).start(1s, [&fired, i] { EXPECT_EQ(fired++, i); });
  }
  scheduler.advance(1s);
  EXPECT_EQ(fired, timers.size());
}

TEST(Timer, ATaskMayRestartOrDestroyItsTimerAndCancelAnother) {
  ManualScheduler scheduler;
  auto first = std::make_unique<Timer>(scheduler);
  Timer second(scheduler);
  std::string story;
  first->start(1s, [&] {
    second.stop();
    first->start(1s, [&] {
      first.reset();
      story += "destroyed";
    });
    story += "restarted ";
  });
  second.start(1s, [&] { story += "cancelled "; });
  scheduler.advance(1min);
  EXPECT_EQ(story, "restarted destroyed");
}

TEST(Callback, MayDestroyItselfWhileItRuns) {
  auto callback = std::make_unique<Callback<int>>();
  (*callback)(1);
  std::string seen;
  *callback = [&, captured = std::string(100, 'x')](int length) {
    callback.reset();
    seen = captured.substr(0, length);
  };
  (*callback)(2);
  EXPECT_EQ(seen, "xx");
}

TEST(Lifetime, AGuardedHandlerStopsWithItsOwner) {
  auto owner = std::make_unique<Lifetime>();
  int total = 0;
  auto add = owner->guard([&total](int amount) { total += amount; });
  add(1);
  owner.reset();
  add(10);
  EXPECT_EQ(total, 1);
}

struct Sleeper : ManualScheduler {
  using ManualScheduler::fire_deferred;
  using ManualScheduler::next_wake_up;
};

RC_GTEST_PROP(Timer, OnlyAnIdleThreadSleepsPastADeferrableOne, ()) {
  Sleeper scheduler;
  std::array<std::optional<Timer>, 20> timers;
  Time first = Time::max();
  Time first_if_idle = Time::max();
  for (std::optional<Timer>& timer : timers) {
    const Duration delay = 1s * *rc::gen::resize(100, rc::gen::inRange(0, 200));
    timer.emplace(scheduler).start_deferrable(delay, [] {});
    const bool exact = *rc::gen::resize(100, rc::gen::inRange(0, 8)) == 0;
    if (exact) timer->start(delay, [] {});
    first = std::min(first, timer->deadline());
    first_if_idle =
        std::min(first_if_idle, timer->deadline() + (exact ? 0s : Scheduler::kLongestDeferral));
  }
  std::optional<Scheduler::Idle> idle(std::in_place, scheduler);
  RC_ASSERT(scheduler.next_wake_up() == first_if_idle);
  idle.reset();
  RC_ASSERT(scheduler.next_wake_up() == first);
}

TEST(Timer, ADeferredOneRunsAtTheNextWakeUpButNeverEarly) {
  Sleeper scheduler;
  const Scheduler::Idle idle(scheduler);
  Timer timer(scheduler);
  timer.start_deferrable(5s, [] {});
  scheduler.stall(4s);
  scheduler.fire_deferred();
  EXPECT_TRUE(timer.running());
  scheduler.stall(20s);
  scheduler.fire_deferred();
  EXPECT_FALSE(timer.running());
}

}  // namespace
}  // namespace lh
