#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <thread>

#include "base/error.h"
#include "support/run_loop.h"
#include "support/temp_folder.h"
#include "system/system_loop.h"
#include "system/this_process.h"

namespace lh {
namespace {

struct Pair {
  explicit Pair(SystemLoop& loop) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    near = loop.adopt(ends[0]);
    far = loop.adopt(ends[1]);
  }
  std::unique_ptr<Socket> near;
  std::unique_ptr<Socket> far;
};

TEST(LoopStall, IsOneLongTaskAndNeverManyShortOnes) {
  SystemLoop loop;
  loop.count_stalls(time_on_run_queue);
  Time last = loop.now();
  Duration longest{};
  for (int task = 0; task < 20; ++task) {
    loop.defer([&] {
      std::this_thread::sleep_for(Loop::kStall / 16);
      longest = std::max(longest, loop.now() - last);
      last = loop.now();
    });
  }
  loop.run_ready();
  // The machine may really have stalled.
  EXPECT_TRUE(loop.stalled_at() == Time::min() ||
              std::max(longest, loop.now() - last) > Loop::kStall / 2);

  // Time that this thread has waited for a processor is taken off.
  for (int pauses = 0; pauses < 5 && loop.stalled_at() <= last; ++pauses) {
    loop.defer([] { std::this_thread::sleep_for(Loop::kStall * 3 / 2); });
    loop.run_ready();
  }
  EXPECT_GT(loop.stalled_at(), last);
}

TEST(LoopStall, LeavesOutItsOwnWaitForAProcessorAndNoMuchEarlierOne) {
  static Duration queued{};
  SystemLoop loop;
  loop.count_stalls([] { return std::optional(queued); });
  const auto stalls = [&](Duration pause, Duration of_it_queued) {
    Time began;
    Time stalled_at;
    loop.defer([&] {
      began = loop.now();
      std::this_thread::sleep_for(pause);
      queued += of_it_queued;
    });
    loop.defer([&] { stalled_at = loop.stalled_at(); });
    loop.run_ready();
    return stalled_at > began;
  };
  EXPECT_FALSE(stalls(Loop::kStall + 10ms, 1h));
  EXPECT_FALSE(stalls(Loop::kStall / 3, 1h));
  EXPECT_TRUE(stalls(Loop::kStall + 10ms, 0s));
}

// The wait is long enough to need the alarm.
TEST(IdleLoop, PutsOffAChoreUntilATimerWakesIt) {
  SystemLoop loop;
  const Scheduler::Idle idle(loop);
  Timer chore(loop);
  Timer end(loop);
  std::optional<Time> done_at;
  chore.start_deferrable(1s, [&] { done_at = loop.now(); });
  const Time due = loop.now() + 5200ms;
  end.start_at(due, [&] { loop.stop(); });
  loop.run();
  EXPECT_GE(done_at, due);
}

// An empty name would be an abstract socket's, which any user may take.
TEST(Socket, RefusesANameThatDoesNotFit) {
  SystemLoop loop;
  const TempFolder folder;
  const Path path = folder / std::string(120, 'x');
  std::error_code outcome;
  const auto socket = Socket::connect(loop, path, [&](std::error_code error) { outcome = error; });
  loop.run_ready();
  EXPECT_EQ(outcome, std::errc::filename_too_long);
  EXPECT_THROW(Listener(loop, path, [](auto /*accepted*/) {}), Error);
}

// Any user could otherwise send a request, hang up, and have it made with the owner's keys.
TEST(Socket, TakesACallerThatHasHungUpForAnUnknownUser) {
  SystemLoop loop;
  std::unique_ptr<Socket> accepted;
  const Listener listener(loop, any_loopback_port(),
                          [&](auto socket) { accepted = std::move(socket); });
  auto caller = Socket::connect(loop, listener.endpoint(), [](std::error_code /*error*/) {});
  ASSERT_TRUE(run_until(loop, [&] { return accepted != nullptr; }));
  EXPECT_EQ(accepted->user(), own_user());
  caller.reset();
  EXPECT_EQ(accepted->user(), kGoneUser);
}

// `run_ready` would never return if the loop kept reporting what nobody waits for.
TEST(Loop, RestsWhileDataIsUnreadAndReportsItWhenAskedAgain) {
  SystemLoop loop;
  const Pair pair(loop);
  int calls = 0;
  pair.far->write(bytes_of("x"));
  for (const int expected : {1, 2}) {
    pair.near->when_readable([&] { ++calls; });
    loop.run_ready();
    EXPECT_EQ(calls, expected);
  }
}

TEST(Loop, ReadsEveryAnswerThatHasComeBeforeItGivesUpOnAny) {
  SystemLoop loop;
  std::list<Pair> pairs;
  std::list<Timer> limits;
  int given_up = 0;
  for (int i = 0; i < 300; ++i) {
    const Pair& pair = pairs.emplace_back(loop);
    Timer& limit = limits.emplace_back(loop);
    limit.start(0s, [&] { ++given_up; });
    pair.near->when_readable([&] { loop.defer([&] { limit.stop(); }); });
    pair.far->write(bytes_of("x"));
  }
  loop.run_ready();
  EXPECT_EQ(given_up, 0);
}

TEST(Loop, ReportsABrokenSocketOnceAndUnreadDataAsNoBreak) {
  SystemLoop loop;
  Pair pair(loop);
  int calls = 0;
  pair.near->when_broken([&] { ++calls; });
  pair.far->write(bytes_of("x"));
  loop.run_ready();
  EXPECT_EQ(calls, 0);
  pair.far.reset();
  loop.run_ready();
  EXPECT_EQ(calls, 1);
}

TEST(Loop, DropsTheEventOfASocketDestroyedEarlierInTheTurn) {
  SystemLoop loop;
  Pair pair(loop);
  int calls = 0;
  const auto destroy_both = [&] {
    ++calls;
    pair.near.reset();
    pair.far.reset();
  };
  pair.near->when_writable(destroy_both);
  pair.far->when_writable(destroy_both);
  loop.run_ready();
  EXPECT_EQ(calls, 1);
}

TEST(Loop, TakesADescriptorThatCannotBeWatchedAsReady) {
  SystemLoop loop;
  const auto socket = loop.adopt(-1);
  std::optional<Transfer::Status> status;
  socket->when_readable([&] { status = socket->write(bytes_of("x")).status; });
  loop.run_ready();
  EXPECT_EQ(status, Transfer::kFailed);
}

TEST(Loop, ServesSocketsAndTimersBesideAnEndlessChainOfTasks) {
  SystemLoop loop;
  const Pair pair(loop);
  const Task again = [&] { loop.defer(again); };
  again();
  Timer timer(loop);
  const Time began = loop.now();
  timer.start(2ms, [&] { pair.far->write(bytes_of("x")); });
  pair.near->when_readable([&] { loop.stop(); });
  loop.run();
  EXPECT_GE(loop.now() - began, 2ms);
}

TEST(Loop, GetsASignalThatWorkersWereStartedBefore) {
  SystemLoop loop;
  const Workers workers(loop, 2);
  int calls = 0;
  loop.on_signal(SIGUSR1, [&] { ++calls; });
  for (const int expected : {1, 2}) {
    kill(getpid(), SIGUSR1);
    loop.run_ready();
    EXPECT_EQ(calls, expected);
  }
}

// Whether each of several slow jobs ran on the loop's thread.
std::vector<bool> ran_on_loop(Workers::Use use) {
  constexpr std::size_t kJobs = 6;
  SystemLoop loop;
  Workers workers(loop, 1, use);
  std::vector<bool> answers;
  for (std::size_t job = 0; job < kJobs; ++job) {
    workers.compute(
        [own = std::this_thread::get_id()] {
          std::this_thread::sleep_for(20ms);
          return std::this_thread::get_id() == own;
        },
        [&](bool own) {
          answers.push_back(own);
          if (answers.size() == kJobs) loop.stop();
        });
  }
  loop.run();
  return answers;
}

TEST(Workers, LeaveWorkToTheLoopOnlyIfAskedAndUntilItIsBusy) {
  EXPECT_EQ(std::ranges::count(ran_on_loop(Workers::Use::kAlways), true), 0);
  const std::vector<bool> mixed = ran_on_loop(Workers::Use::kWhenBusy);
  EXPECT_TRUE(mixed.front());
  EXPECT_FALSE(mixed.back());
}

// A relay forks just after it starts threads. Under AddressSanitizer, one that is still starting
// can leave the child a locked allocator.
TEST(Workers, HaveStartedWhenTheirConstructorReturns) {
  constexpr int kThreads = 16;
  const auto lowered = [] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
          return getpriority(PRIO_PROCESS, std::stoi(task.path().filename())) == PRIO_MAX - 1;
        });
  };
  SystemLoop loop;
  for (int round = 0; round < 20; ++round) {
    const Workers workers(loop, kThreads, Workers::Use::kBackground);
    ASSERT_GE(lowered(), kThreads);
  }
}

}  // namespace
}  // namespace lh
